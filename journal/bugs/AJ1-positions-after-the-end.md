# AJ1: a replay and an export had positions from after their end

- **Found by** the tester of the storage fixes.
- **Symptom:** Around a stall or pause of the source, they had positions up to 2 s after `end`, which a period excludes.
- **Cause:** A position can precede earlier pictures in sequence, so a read continues past it. Nothing then removed it. Events have the same margin.
- **Fix:** The replay stream and the GPX file omit such frames. The next picture has the flag "continuous" for the jump in sequence, and
  `fieldcam replay` honors that flag. Omitting them in the reader was rejected: the jump would look like a missing picture.
- **Cost:** `fieldcam replay` of 997b6b5 judges the jump by `frame_num` and the frame interval. At an irregular interval it can report the
  period's last pictures, up to 2 s, as undecodable.
- **Tests:** `TestPositionAtTheEndIsOmittedAndHidesNoMissingFrame`, `TestEventIsSelectedIfItDescribesTimeBeforeTheEnd`,
  `TestGPXTrackExcludesTheEndOfThePeriod`, `TestPictureFilterTrustsTheContinuousFlagOnlyInMarkedInput`.
