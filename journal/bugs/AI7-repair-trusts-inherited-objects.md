# AI7: before a take-over, repair lets earlier objects replace local copies

- **Found by** the operator tester.
- **Symptom:** After a restore with no take-over, both holders' disks were replaced in turn. Only the bucket then had 31 frames, although
  docs/archive.md says that earlier objects replace no local copy.
- **Cause:** `updateArchive` counts every archived span, whatever its generation.
- **Open:** no fix was built. The archive's inventory does not name generations. Counting no object until the take-over would make repair copy
  what eviction deletes.
- **Test:** `TestKnownIssueRepairCopiesInheritedFootageBeforeATakeOver`.
