# `--upload-only` missed a vehicle's spool

**Found.** The vehicle tester ran it with a key and the vehicle's spool directory. It exited 0, uploaded nothing, and left an empty spool
that the vehicle then preferred.

**Cause.** A camera without a name never looked in `camera-ID`.

**Fix.** It uses an existing `camera-ID` spool. `--upload-only` fails if the camera has no spool, and a run that finishes fails if the
camera has a second spool with a backlog, as the bug left behind.

**Test.** `TestUploadOnlySucceedsOnlyIfTheBacklogIsSaved`.

**Cost and limits.** `--upload-only` on a directory without a spool now exits 1.
