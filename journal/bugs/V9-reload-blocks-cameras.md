# A reload on a slow disk froze the other cameras

**Found.** The vehicle tester delayed each fsync by 800 ms and rotated one key. Another camera lost 172 frames.

**Cause.** A reload closed the camera's core, spool, sources and sockets and opened new ones, all on the event loop.

**Fix.** A camera that stays is reconfigured in place. Spools of added and removed cameras open and close on the reload's goroutine, with a
budget of their own meanwhile.

**Test.** `TestVehicleFileChanges/blocked spool delays no other camera`.

**Cost and limits.** None.
