# AE1: a rollback's merge dropped a withheld range

- **Found by** the tester of the merge fixes.
- **Symptom:** The time of a revocation was no longer withheld, although nobody had approved it.
- **Cause:** Only the side with the later rotation kept its ranges.
- **Fix:** The merge adds the ranges that neither side has approved.
- **Cost:** A range that a node of 997b6b5 approved can need a second approval.
- **Test:** `TestMergeAfterARollbackKeepsAnUnapprovedWithheldRange`.
