# The checker required a frame whose last copy was on a stopped node

- **Found by** `test/promises`, seed 990017 at `-scale 0.25`, in 3 of 4 runs: `replay_incomplete` for 14 to 38 frames that a replay reported as `unavailable`.
- **Cause.** The checker was wrong. All five nodes are killed at about 20.8 s. node1 returns with its disk from 5 s, and node2 is down until 27.8 s. The replay is
  at 26.0 s. In the examined history it lacks exactly the frames acknowledged between the snapshot and the end of that camera's first epoch, and the final replay has them.
  One copy was destroyed while the other's node was down, so repair had no source. `docs/storage.md` specifies `unavailable` for that.
  A history did not record the disk, so the checker counted node1 as healthy from 3 s after its restart.
- **Fix.** The `fault` line has `disk`. `replay_incomplete` excuses a frame only if a lost disk can have held it, and another node has been absent since that restart.
  The frame must still read `unavailable` and be in the final replay, and the replay must succeed.
- **Cost.** A history does not name a frame's holders, so during that absence the excuse also covers other pairs' frames of the same period.
- **Tests.** `TestReplayMayLackOnlyAFrameWhoseLastCopyCanBeOnAnAbsentNode`, whose two excused cases fail without the fix. Its other eight remain violations.
  `TestFootageOfAbsentHoldersIsUnavailableNotMissing` already asserts the nodes' behavior.
- **Control.** One run at `--scale 0.1` with added replays of 18 cameras lacked 257 frames while node2 was down, and none 3.4 s after its restart. With node1's disk kept, none was missing at either time.
