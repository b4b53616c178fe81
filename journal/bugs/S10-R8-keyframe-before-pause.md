# S10, R8: a replay after a pause started without its keyframe

- **Found by** the storage and record testers.
- **Symptom:** an export left out decodable pictures.
- **Cause:** the previous span was searched only across a new incarnation.
- **Fix:** the search goes back through all spans with consecutive sequences.
- **Cost:** one seek per such span.
- **Test:** `TestReplayAfterAPauseWithinAGOPStartsAtItsKeyframe`.
