# AD4: recovered footage was deleted when its camera returned

- **Found by** the tester of the storage fixes, in the fix of AA4.
- **Symptom:** After a lost policy and a take-over, an old disk returned. Formerly held footage expired within seconds, with no confirmation.
- **Cause:** The real row replaced the placeholder, and with it a group that has no period.
- **Fix:** The placeholder's group becomes a former group, so the recovered footage stays until that group has a period.
- **Cost:** An administrator must set that period.
- **Test:** `TestCameraOnAReturningDiskReplacesOnlyAnUneditedPlaceholder`.
