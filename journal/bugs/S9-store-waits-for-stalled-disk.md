# S9-store-waits-for-stalled-disk

Found by the storage tester. One stalled disk stopped a node's retention, repair and start.

- Cause: Only commits were timed, and callers waited for every disk.
- Fix: Each I/O is timed, and `runUntilStalled` abandons a call and cancels its context.
- Test: `TestNothingWaitsForAStalledDisk`.
- Cost: A goroutine for each read; not measured.

A rerun showed a second cause for the start. Pebble's file lock holds a mutex of the whole process while it creates the file, so the
stalled disk kept the audit log from opening on the working one. `diskcall.DefaultFS` locks each file by itself
(`TestLockDoesNotWaitForTheLockOfAStalledDisk`).
