# The successor of a cut-off voter waited for it

Found when `TestCutOffNodeBlocksACameraDeletionAndNeedsAConfirmedRemoval` failed in 1 of 48 runs. `node remove` said that the quorum needed the vote.

**Cause.** The learner was added first. A starting etcd member asks the listed members in turn for the member list, their versions and the downgrade
state, with timeouts of 10 s, 5.45 s and 5.45 s.

**Fix.** A voter that is to be replaced and does not answer is removed first.

**Test.** `TestSilentVoterIsRemovedBeforeItsSuccessorStarts`.

**Cost.** A draining voter that misses one probe loses its vote before its successor has one.
