# A refused camera deletion could revoke the key

- **Found by** reading the fix of [R10](F9-R10-S15c-camera-deletion.md).
- **Symptom:** A deletion revoked a key and was then refused, because the revocation was pending or a device had just connected with that key.
- **Cause:** For a camera with an unsealed epoch and no enrolled device, the deletion revoked the key in a commit of its own.
- **Fix:** Such a deletion is refused with "revoke its key first". A deletion now revokes a valid key only in its own commit.
- **Cost:** A camera whose rotation is pending must be revoked before it is deleted.
- **Test:** `TestRefusedDeletionOfACameraWithAnUnsealedEpochRevokesNoKey`.
