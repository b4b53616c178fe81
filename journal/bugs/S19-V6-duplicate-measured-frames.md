# S19, V6: a repeated upload with measured times was replayed twice

- **Found by** the storage and vehicle testers.
- **Symptom:** replays and signed exports had frames twice.
- **Cause:** only frames with estimated times were compared.
- **Fix:** where incarnations overlap in time, a frame with the run, payload and time (within 4 to 8 ms) of an earlier
  incarnation's is left out. The time keeps the identical frames of a still scene.
- **Cost:** memory for such replays, within the existing limit of frames.
- **Test:** `TestRunUploadedAgainWithMeasuredTimesIsReplayedOnce`.
