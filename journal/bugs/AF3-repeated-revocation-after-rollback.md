# AF3: a rollback loses a new key, and the camera, which shows as revoked, is revoked again

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** The restore brings back the lost key.
- **Cause:** Revoking a revoked record writes only after a restore.
- **Fix:** A revocation raises the revision of the key to the last resume marker, with which every rollback begins. The merge applies
  a revocation with such a revision to the lost key.
- **Rejected:** Storing the time of each request. Clients repeat a pending revocation, and each repetition would be written and audited.
- **Cost:** The first repeated revocation after a voter's restart is written and audited. Its time is not stored, so the merge counts the lost key as revoked
  from its rotation. A node of an earlier release still writes nothing.
- **Tests:** `TestRepeatedRevocationAfterARollbackOverridesALostKey`, `TestRepeatedRevocationWritesOnceAfterAResume`.
