# A second restore reused epochs

Found by the operator tester. New frames got the sequences of stored ones and did not replay.

**Cause.** `MergeSurviving` ignored a copy that differed only by its epoch, and `GrantSession` accepted an equal epoch from
another process.

**Fix.** The merge passes the epoch of each copy. An owner that has granted no session in its epoch asks for the next one if
the agent already has it.

**Tests.** `TestMergeAfterARestorePassesTheEpochOfEveryCopyOnce`, `TestEpochThatTheAgentHasFromAnotherProcessIsNotGranted`.

**Cost.** A returning disk can end each epoch once.

**What remains.** A new spool that records before any disk of the earlier restore returns has no witness, so its epoch can
repeat.
`TestKnownIssueSecondRestoreSkipsTheEpochsOfTheFirst` shows the overlap of epochs, if the first restore has used more than one in each 10 s.
