# A key that an abandoned restore revoked and replaced stayed valid

Found by the tester of the fixes. The stolen key recorded after the merge.

**Cause.** The rotation cleared `Revoked`, and the merge drops the new key.

**Fix.** A withheld range that begins after the current key was issued counts as its revocation.

**Test.** `TestAbandonedRestoreRevokesStreamKeysAndReplacesNone`.

**Cost.** That camera needs a new key after the merge.
