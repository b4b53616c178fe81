# L2-empty-mount-point

Found by the leads tester. Nodes acknowledged onto an empty mount point, and the mount then hid the footage.

- Cause: The store created any missing directory.
- Fix: `mounts/` in the state directory records each data directory's path within its file system. A directory whose disk is absent counts as failed. It gets no copy of the control state, and its disk's copy is merged once it is mounted.
- Test: `TestDirectoryWithoutItsDiskIsRefused`, `TestDirectoryWithoutItsDiskGetsNoCopyAndIsMergedOnceMounted`.
- Cost: The first start after an upgrade has no record yet. A node with no mounted disk does not start.
