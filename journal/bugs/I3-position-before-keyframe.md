# I3: a replay and an export lacked positions that had overtaken their keyframe

- **Found by** the third record tester.
- **Symptom:** With a period that began just after a late keyframe, the replay and the GPX file lacked one or two fixes, with no gap.
- **Cause:** While video is over 500 ms late, a fix gets the present time. It then precedes, in sequence, pictures with earlier times. Reading began at the keyframe.
- **Fix:** The seek continues past the keyframe through the extent tables, until 2 s of them have no position from the requested start on. The replay reads those positions first.
- **Cost:** A seek near the start of a segment or archive object also reads the table of the previous one. The seek response has one more field, which earlier releases ignore.
- **Test:** `TestReplayHasThePositionsThatOvertookItsKeyframe`.
