# M4: Chromium did not play an export that starts within an open GOP (open for seeks)

- **Found by** reconstructing public bug reports.
- **Symptom:** `PIPELINE_ERROR_DECODE` for x264 with `-bf 2` and `open-gop=1:b-adapt=0`. Of nine forms, four failed at a file's start, and five after a gap.
- **Cause:** the first pictures release reference pictures of the previous GOP. ffmpeg reports `mmco: unref short failure` and goes
  on, but Chromium stops.
- **Fix:** the recorded bytes must not change, so such a file starts with gray placeholder references, like those of the live player.
  They have a PPS of their own, and the edit list omits them. After a gap, such a GOP starts a new file. Chromium then played all nine forms.
- **Tests:** `TestExportFromEachKeyframeOfOpenGOPsDecodesWithoutAnError`, `TestOpenGOPAfterAGapDecodesWithoutAnError`.
- **Cost:** a program that ignores edit lists sees the placeholders for under 1 ms, and Firefox counts them as frames. Such a stream has one file for each gap.
- **Still open:** Chromium fails in the same way after a seek to such a keyframe, as it does with the encoder's own MP4 file. Without these
  keyframes in the sync sample table, every player would decode up to 1 GiB for a seek. `TestKnownIssueSeekIntoAnOpenGOPDecodesWithoutAnError` shows it.
