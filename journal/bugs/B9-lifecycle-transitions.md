# A Glacier transition was accepted if another followed it

Found by the archive tester. Footage was evicted to a bucket that would take it offline.

**Cause.** minio-go keeps only the last transition of a rule.

**Fix.** The transitions are parsed from the response itself.

**Tests.** `TestCheckRefusesLifecycleRulesThatRemoveObjects`.

**Cost.** None.
