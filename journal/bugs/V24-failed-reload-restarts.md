# A failed reload restarted the camera

**Found.** The vehicle tester reloaded with a bad `control_socket`. The RTMP encoder was disconnected.

**Cause.** Cameras were stopped before the new spools and sockets were known to open.

**Fix.** A reload opens them first, and touches running cameras only afterwards.

**Test.** `TestVehicleFileChanges/reloads do not interrupt a file`.

**Cost and limits.** None.
