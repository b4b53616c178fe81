# AL1: a returning disk deleted a placeholder camera's new footage

- **Found by** the tester of the core's fixes.
- **Symptom:** A `recovered camera ID` got a key and recorded in its recovery group. A disk with its row returned, and the original group's shorter period deleted that footage without a pause.
- **Cause:** A merge dates the departure from a recovery group at the take-over. AI2's fix let a camera record there afterward.
- **Fix:** Such a camera gets no key until it has been moved. Dating the departure at the merge was rejected: a merge has no clock.
- **Cost:** One more command for each placeholder.
- **Test:** `TestPlaceholderGetsNoKeyBeforeItIsMoved`
