# With a node absent, a copy or a rollback was not noticed

Found by the tester of the archive's fixes. A file-level rollback reused a camera ID, and a copy wrote objects under the original's prefix.

**Cause.** An unconfirmed node skipped the search for a later manifest, and withheld only manifests.

**Fix.** It searches first, and sends no PUT.

**Test.** `TestUnconfirmedCopyWritesNothingAndStillDetectsARollback`.
