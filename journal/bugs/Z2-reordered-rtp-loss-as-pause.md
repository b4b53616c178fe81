# Z2: lost RTSP video with B-frames read as never captured

- **Found by** the tester of the source and client fixes.
- **Symptom:** With `-bf 2`, 3 of 5 outages of 2.4 s were `never_captured` in the manifest.
- **Cause:** RTP has no decoding times. The derived ones put the step on a later picture than the one that follows the loss, so it was a pause.
- **Fix:** The decode clock restarts at the presentation time of a picture that follows a loss.
- **Test:** `TestDecodeTimeStepOfReorderedRTPPicturesIsAtTheLoss`.
- **Cost:** From a loss to the next IDR picture, decoding times are estimated. A loss's bounds may be off by the reordering depth.
  Presentation times do not change.
