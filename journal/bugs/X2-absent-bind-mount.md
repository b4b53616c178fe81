# X2: nodes acknowledged onto the empty mount point of a bind mount

- **Found by** the tester of the core's fixes, in that of [L2](L2-empty-mount-point.md).
- **Symptom:** with `/mnt/disk/data` bound to `/data`, the later mount hid 430 of 430 acknowledged frames.
- **Cause:** the path within the file system was `/data` with and without the disk.
- **Fix:** the record also has the mount point at which the directory's device begins. An empty directory is refused if that has moved up.
- **Cost:** none.
- **Test:** `TestAbsentBindMountWithThePathOfItsMountPointIsRefused`.
