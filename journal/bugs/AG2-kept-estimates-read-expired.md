# AG2: estimated footage within its period was reported as expired

- **Found by** the tester of the client record.
- **Symptom:** An offline run was uploaded after its stated times had expired, and was kept from its arrival. A hold on it warned that it
  had expired. With both copies destroyed, it reads `expired`, not `lost`.
- **Cause:** `setIntactTimes` and the catalog judge footage by its stated times.
- **Fix:** A new hold counts unexpired estimated video on the nodes as intact. A hold that extends beyond that video still warns,
  since other footage may have expired there.
- **Cost:** If a wrong device clock dated that video within other, expired footage, the hold does not warn for those times.
- **Open:** Only the holders store the arrival time. Reporting `lost` needs it in the catalog, which changes a stored and exchanged
  format. Video that only the archive has still gets the warning.
- **Tests:** `TestHoldOnKeptEstimatedFootageReportsNoExpiry`, `TestKnownIssueDestroyedEstimatedFootageWithinItsPeriodIsLost`.
