# K9: no deletion pause after all nodes were suspended

- **Found by** the second record tester, in the fix of [S13](S13-quorum-outage-pause.md).
- **Symptom:** after 630 s of SIGSTOP, footage that had expired while no hold could be placed was deleted at once.
- **Cause:** a running node checked the age of the checkpoint only after a failed call, and a suspended one makes none.
- **Fix:** it always checks the age. A goroutine of its own renews the checkpoint, so that a long retention pass causes no pause.
- **Cost:** the tests' virtual clock now lets the nodes save checkpoints while time elapses.
- **Test:** `TestDoubtPausesDeletionUntilItIsConfirmed/suspension_of_all_nodes`.
