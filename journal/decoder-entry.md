# Starting Chromium's decoder without an IDR picture

## Problem

Streams with intra refresh or open GOPs have one IDR picture, at their start. A viewer who joined later got no picture
in Chromium. Clips of 2 s in a loop had hidden this.

## Options

Each was run in Chromium 156 from five keyframes of seven x264 forms, and compared with ffmpeg's pictures by hash.

| option | entries that decode, of 35 |
| --- | --- |
| Rewrite the recovery point to `recovery_frame_cnt` 0 | 7 |
| First decode a synthetic gray IDR picture, and copies of it with the preceding frame numbers | 15 |
| The same, and drop the B-frames that are shown before the keyframe | 30 |
| The same, and keep exactly the frame numbers that the next reference picture releases | 35 |

The first option passes Chromium's keyframe check, and then succeeds or fails with the keyframe's `frame_num`. The
remaining failures were reference marking: with a B-pyramid, the references are not the last few frame numbers, and
the decoder fails when a picture releases one that it lacks. That is why the player parses slice headers.

The last option also passed from over 30 keyframes of each of nine forms. `test/browser/h264-entry.test.js` runs a part of them.

## Consequences

Pictures of an intra refresh are hidden until `recovery_frame_cnt` references have passed, and replay reads one GOP more.
Such entries use the software decoder, because no hardware decoder was available to test.
