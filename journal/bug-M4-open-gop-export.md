# M4: Chromium does not play an export that starts within an open GOP (open)

- **Found by** reconstructing public bug reports.
- **Symptom:** `PIPELINE_ERROR_DECODE` for x264 with `-bf 2` and `open-gop=1:b-adapt=0`.
- **Cause:** the first pictures release reference pictures of the previous GOP. ffmpeg reports `mmco: unref short failure` and goes
  on, and fails with `-err_detect explode`. That Chromium stops at this error is inferred.
- **Not attempted yet:** the recorded bytes must not change, so the file needs placeholder references before its first picture, hidden
  by the edit list. The live player does that in `web/player/h264-primer.js`.
- **Test:** `TestKnownIssueExportFromInsideAnOpenGOPDecodesWithoutAnError`.
