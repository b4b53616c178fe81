# K6: footage that a former group kept was reported as expired

- **Found by** the second record tester.
- **Symptom:** a hold, a position track and the time between two agent runs read `expired`, although all footage replayed.
- **Cause:** each compared with the newest deleted time, and excepted only holds.
- **Fix:** all use `listKeptTimes`, which adds what the former groups have always kept. It leaves out what a shorter period, or an
  earlier group, may have deleted.
- **Cost:** a period that an earlier release lengthened is not recorded, so a moved camera's footage that it had deleted reads `unknown`.
- **Test:** `TestFootageThatAFormerGroupKeepsIsNotExpired`.
