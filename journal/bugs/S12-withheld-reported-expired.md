# S12: footage that was still on the camera read `expired`

- **Found by** the storage tester.
- **Symptom:** a timeline and a new hold called footage that awaited approval expired.
- **Cause:** deleted times were subtracted from every backlog report.
- **Fix:** that applies only to a report from before the deleted footage expired. What an older report lists may have been
  uploaded and deleted, or may still be on the camera, so it reads `unknown`.
- **Cost:** none.
- **Test:** `TestBacklogThatIsReportedAfterADeletionIsNotExpired`, `TestBacklogOfACameraThatIsOfflineSinceADeletionIsNotExpired`.
