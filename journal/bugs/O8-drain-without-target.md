# O8: a drain with one of three nodes dead neither ended nor failed

- **Found by** the second operator tester.
- **Symptom:** "72 kB left to copy." for ever.
- **Cause:** footage without a target for its second copy counted as a repair in progress.
- **Fix:** the drain fails once fewer than two nodes are present or expected back.
- **Cost:** it still waits for `repair_delay`.
- **Test:** `TestDrainWithOnlyOneRemainingNodeIsStuck`.
