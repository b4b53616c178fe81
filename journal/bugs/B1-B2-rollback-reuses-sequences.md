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

Two fixes of that were checked against the code, and not built:

- Replaying the two recordings in turn repeats sequences, which must strictly increase. A resumed replay of the Go client would drop
  frames silently (`replayProgress.trimItem`), where it now gets an `unavailable` gap whose own range replays.
- Skipping epochs at each restart of all nodes takes 1,024 and one for every 10 s since the last skip, of 4 million. That exhausts them
  in 16 months. Skipping only while the store is down races with the first connections.
