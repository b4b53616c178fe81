# A key reload dropped piped video

**Found.** The vehicle tester rotated the key during a recording on standard input: 188 of 300 frames were missing. A file was recorded
twice.

**Cause.** A reload closed the camera's core, spool, sources and sockets and opened new ones, all on the event loop.

**Fix.** Only a source whose own settings changed is restarted. The frames that this costs are reported as a loss.

**Test.** `TestVehicleFileChanges/reloads do not interrupt a file`.

**Cost and limits.** None.
