# S8, F7: the drain of a dead node hung after the others had restarted

- **Found by** the storage and operator testers.
- **Symptom:** no return and no output, and all gaps read `unavailable`.
- **Cause:** evacuation needed an inventory of that node, which was only in memory.
- **Fix:** it follows from the catalogs, which now say which nodes they have included and which footage was lost while all disks
  were readable.
- **Cost:** two more fields in the catalog file. A node that no catalog has included needs `remove --force`.
- **Test:** `TestDeadNodeIsEvacuatedAfterTheOthersRestartDespiteAnEarlierLoss`.
