# AA2: a disk image of hosts with bonded adapters deleted the original's archive

- **Found by** the third tester of the archive's fixes, with a mock `/sys/class/net`.
- **Symptom:** An image with other hardware addresses raised no alarm, and its shorter period deleted every object.
- **Cause:** The installation ID counted only permanent addresses, and the bonding driver assigns those of its members.
- **Fix:** A member counts with `bonding_slave/perm_hwaddr`. A host that shows no permanent address counts its assigned ones. No real bond was tested.
- **Cost:** Hosts whose only addresses, or those of their bond members, change at each boot need a take-over after they all restart together.
- **What remains:** Only the superuser reads the firmware UUID, so the ID of a packaged node lacks it. See [B5](B5-clone-deletes.md).
- **Test:** `TestInstallationIDIncludesAdaptersWithAssignedAddresses`.
