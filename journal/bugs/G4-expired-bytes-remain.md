# G4: expired pictures stayed on the disks beside held footage

- **Found by** the core tester.
- **Symptom:** 63 of 201 expired pictures under 4 KiB were whole in the segment files.
- **Cause:** each hole was rounded inward to whole blocks.
- **Fix:** the exact range is punched, which zeroes partial blocks.
- **Cost:** up to two block writes for each hole. Remains in a segment that an earlier release reduced go with its next reduction if their
  range has a whole block, and otherwise with the segment.
- **Test:** `TestExpiredFramesLeaveNoBytesBesideHeldOnes`.
