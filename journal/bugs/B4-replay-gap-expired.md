# B4: a store error during an export of held footage read `expired`

- **Found by** the archive tester.
- **Symptom:** the signed manifest listed held footage as expired.
- **Cause:** replay had its own rule for frames that became unreadable.
- **Fix:** it calls `buildTimeline`.
- **Cost:** none.
- **Test:** `TestHeldFramesThatBecomeUnreadableDuringAReplayAreUnavailable`.
