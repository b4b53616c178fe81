# AH5: the sound just before a file's first picture did not play

- **Found by** the clients tester.
- **Symptom:** An audio-only file ended 0.5 s before the first picture. That sound was in the video file, but no player played it, and no gap listed it.
- **Cause:** A video file took the sound from 0.5 s before its keyframe, and its edit list starts at the first picture. The same happened at each split of a long file.
- **Fix:** Sound that continues the open file's stays in that file up to the presentation of the next keyframe.
- **Still open:** sound that starts under 0.5 s before a file's first keyframe has no earlier file, and is skipped up to that picture. An audio-only file for it would be added to nearly every export with B-frames, and an earlier start of the movie would shift every picture's position against `first_capture_time`. Neither was tried.
- **Cost:** None.
- **Test:** `TestSoundBeforeTheFirstPictureOfAFilePlaysInThePreviousFile`, and for the rest `TestKnownIssueShortAudioLeadIsPlayed`
