# A position beside a deleted picture hid its gap

- **Symptom:** Footage expired around two holds that left one picture between them. Replays omitted that picture and reported no gap. It was seen once.
- **Wrong guess:** That the gap of 1 µs, which a span has after a cut at one frame, was dropped somewhere. It is reported in every layout of holds and holders that was tried.
- **Cause, as far as it was reproduced:** A margin of a span that holds only a position, and is too short for a picture, counted as saved. Beside missing sequences, that position can be
  older or newer than the missing picture, whose time then lies in the margin. The original run was not repeated.
- **Fix:** Beside missing sequences, such a margin belongs to the gap.
- **Cost:** Those gaps can be longer by up to two frame intervals.
- **Test:** `TestPositionBesideADeletedPictureDoesNotHideItsGap`
