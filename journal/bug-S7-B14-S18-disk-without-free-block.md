# S7-B14-S18-disk-without-free-block

Found by the storage tester. A disk with no free block lost its index and freed nothing.

- Cause: Deletion wrote before it freed, ENOSPC caused a rebuild, and a failed commit kept its bytes.
- Fix: Holes are punched first, the index stays readable after ENOSPC, a reserve file is released, and a failed commit is truncated. Queries fail during a rebuild.
- Test: `TestDiskWithNoFreeBlockKeepsItsIndexAndFreesExpiredFootage`.
- Cost: Up to 16 MiB for each disk.
