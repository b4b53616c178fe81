# AM5: an interrupted revocation of recovered cameras was audited but not made

- **Found by** the tester of the restore's fixes.
- **Symptom:** After `camera revoke` of 3,000 such cameras had timed out, hundreds had the audit event, and none was revoked.
- **Cause:** AI2's fix created each record in a commit with that event, and revoked the keys after the last.
- **Fix:** For a revocation, each record is created revoked.
- **Cost:** None. It still takes a commit for each camera, about 30 s for 3,000 on two shared cores, and can record an event twice.
- **Test:** `TestInterruptedRevocationOfRecoveredCamerasAuditsOnlyRevokedKeys`
