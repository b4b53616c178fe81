# S15a-long-backfill-run

Found by the storage tester. Backfill stayed until its whole run had expired.

- Cause: Only the end of a run selected its segment.
- Fix: A run is also selected once a minute of it has expired.
- Test: `TestLongRunExpiresBeforeItsEnd`.
- Cost: A long run is reduced about once a minute.
