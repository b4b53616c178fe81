# A rollback of all nodes reused sequences and camera IDs

Found by the archive tester. Old and new footage vanished from replay, and a new camera replaced one from the bucket. Its frames
were evicted without an upload.

**Cause.** The rollback only ended the generation, at the next write, and advanced no counter. A frame counted as archived by
its sequence alone.

**Fix.** Every node looks for a manifest beyond the head at its start and at each probe. Ending the generation first advances
epochs and camera IDs, and pauses deletion. Eviction, repair and replay also compare capture times, which protects frames that
have already collided.

**Tests.** `TestRollbackAdvancesTheCountersAndPausesDeletionBeforeAnyWrite`,
`TestFramesThatReuseArchivedSequencesAreNotEvicted`, `TestFootageThatReusesArchivedSequencesKeepsTwoCopiesAndBothReplay`.

**Cost.** One more request for each node and probe. A rollback ends every epoch, and needs `retention confirm`.

**What remains.** While the store is down, nothing shows the rollback. A new spool can then reuse sequences, whose frames stay
on the nodes, and a new camera can get an archived camera's ID. Waiting for the store would stop recording at each restart
during an outage.
`TestKnownIssueRangeWithTwoRecordingsOfOneSequenceReplaysBoth` shows the effect on replay.
