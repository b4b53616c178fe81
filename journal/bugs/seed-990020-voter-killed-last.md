# The checker overlooked a voter that was killed last

- **Found by** `test/promises`, seed 990020 at `-scale 0.25`: `replay_failed` for five replays, while three of four nodes waited for node3.
- **Cause.** The checker was wrong. All four nodes are killed, and the replays start 32 ms before node3, a voter, is due to restart. After a power failure the cluster
  needs 3 of 3 voters, since one of two may have an old disk (`docs/deployment.md`). `findRecoveryStart` allows for that, but it considered only the nodes that
  were absent at the first matching fault. The seed kills node3 15 ms after node1, so node3 was left out.
- **Fix.** It takes the latest return over all instants of the kill at which a majority is absent.
- **Cost.** A history does not name the voters, so the wait is also excused if the last of four nodes has no vote. That was already so for other orders of the kills.
- **Tests.** In `TestChecksFindExactlyTheExpectedViolations`, "replay fails before the return of a voter that was killed after a majority" fails without the fix.
  A failure after the return remains a violation. `TestTwoOfThreeReturningVotersWaitForTheThird` already asserts the nodes' behavior, and
  `TestRolledBackVoterDoesNotFormAQuorumWithALaggingOne` shows why it is needed.
