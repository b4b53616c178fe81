# J7: a flipped bit in a Pebble manifest dropped audit events for good

**Found by** the operations tester.

**How it showed.** One node listed 1 of 11 alerts with status 200, and the peers did not refill it.

**Cause.** Pebble takes a damaged last record for a torn write and drops its table, while the newer log keeps the counts.

**Fix.** `pebblemonitor` reads the manifest before it opens any database, and reports a damaged record as corruption.

**Test.** `TestDamagedLastManifestRecordLosesNoEvent`.

**Cost.** A record that a power loss has really torn now also causes a rebuild of that database.
