# C21: an export had only the keyframes of low-rate video

**Found by** the clients tester.

**How it showed.** The low-rate file had 6 of 275 pictures, and the manifest called the rest undecodable.

**Cause.** `Marker.MarkFrame` treated only the main track as video, so each low-rate frame counted as a jump. The existing test had only keyframes.

**Fix.** It follows both video tracks. The other comparisons with `TrackVideo` in the export do mean the main track.

**Test.** `TestLowRateFileHasThePicturesBetweenKeyframes`.

**Cost.** None.
