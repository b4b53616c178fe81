# A replay that started within a pause lacked its keyframe if the camera had GPS

**Found.** The tester of the request record saw a replay start at a P picture, and an export omit 16 stored pictures as undecodable.
The tester of the archive fixes saw the same after an input stall of 4.5 s (AA1).

**Cause.** The last picture before a pause follows the pause's positions in sequence. Its span ends before the period, which ended the
search for the first requested picture. The positions were then yielded first, and suppressed the earlier frames of the GOP.

**Fix.** The search passes over spans outside the period. Passing only those before it left the case of a stall, whose
positions can be after the period.

**Tests.** `TestReplayWithinAPauseWithPositionsStartsAtTheKeyframe`, `TestReplayWithinAnInputStallWithPositionsStartsAtTheKeyframe`.

**Cost.** None.
