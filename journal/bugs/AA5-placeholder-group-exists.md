# AA5: placeholders expired by the period of an existing group

- **Found by** the third tester of the archive's fixes.
- **Symptom:** In a cluster with a group `recovered`, that group's period deleted the footage of the cameras that a take-over had added.
- **Cause:** The placeholders' group had a fixed name that was not reserved.
- **Fix:** The name includes the time of the take-over, as in `recovered-20270109-105500`.
- **Test:** `TestEachTakeOverHasItsOwnPlaceholderGroup`.
