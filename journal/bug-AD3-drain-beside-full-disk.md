# AD3: a drain still waits beside a full disk

- **Found by** the tester of the storage fixes, in the fix of [U7](bug-U7-drain-without-writable-target.md).
- **Symptom:** It neither ends nor fails if the drained node's own disk has failed, or if the archive is down.
- **Cause:** The check looks only at frames that the node lists, and is skipped where an upload could end the drain.
- **Open:** no fix was attempted.
- **Test:** `TestKnownIssueDrainOfAFailedDiskBesideAFullOneIsNotStuck`.
