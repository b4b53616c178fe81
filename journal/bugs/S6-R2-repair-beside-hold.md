# S6, R2: repair never finished beside a hold

- **Found by** the storage and record testers.
- **Symptom:** a few audio packets were left to copy for ever.
- **Cause:** repair skipped expired frames one by one, but the deficit was judged by a span whose end is the time of the next,
  held frame.
- **Fix:** a node reports the frames that it has skipped, for as long as they are expired, and they are no deficit. The catalog
  also allows for the ends of a cut span.
- **Cost:** one more field in the inventory response.
- **Test:** `TestExpiredFramesBesideAHoldAreNeitherADeficitNorMissing`.
