# S7-B14-S18-disk-without-free-block

Found by the storage tester. A disk with no free block lost its index and freed nothing.

- Cause: Deletion wrote before it freed, ENOSPC caused a rebuild, and a failed commit kept its bytes.
- Fix: Holes are punched first, the index stays readable after ENOSPC, a reserve file is released, and a failed commit is truncated. Queries fail during a rebuild.
- Test: `TestDiskWithNoFreeBlockKeepsItsIndexAndFreesExpiredFootage`.
- Cost: Up to 16 MiB for each disk.

Its test failed once on a busy machine. By reading, a compaction in the background had found the disk full, and that still counted
as damage, whose rebuild needs space. The index now reopens read-only then too (`TestIndexOutlastsACompactionOnAFullDisk`).
