# `--upload-only --config` succeeded although a removed camera had a backlog

**Found.** The clients tester removed a camera from the vehicle file, and uploaded the device's spool. The agent exited with 0 and no warning.

**Cause.** Only a run that captures looked for other cameras' spools.

**Fix.** Every run that finishes logs them, and an upload with a vehicle file fails.

**Test.** `TestUploadOfAVehicleFailsWhileARemovedCameraHasABacklog`.

**Cost.** None.
