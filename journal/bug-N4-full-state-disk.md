# A full state disk ended the process

Found by the record tester. The node exited.

**Cause.** etcd ends the process when a write fails.

**Partial fix.** The database has 8 MiB preallocated. The member stops below 8 MiB of free space, and a node with under 40
MiB offers no new one.

**Cost.** 8 MiB for each voter.

**What remains.** An I/O error still ends the process. No automated test fills the disk.
