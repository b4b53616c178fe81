# A new key discarded the backlog in memory

**Found.** The vehicle tester installed a rotated key while the spool was read-only or full. 15 s of video were gone.

**Cause.** A reload closed the camera's core, spool, sources and sockets and opened new ones, all on the event loop.

**Fix.** `Core.Reconfigure` changes the key, modems, budget and bitrates within the run. The spool records when a run changed its key, so
footage from a revocation to the installation is still withheld, and the live queues are emptied so that none of it is sent live.

**Test.** `TestReconfigurationKeepsTheFramesInMemory`, `TestFootageOfARunIsWithheldUntilItGetsItsNewKey`, `TestVehicleFileChanges/reloads do
not interrupt a file`.

**Cost and limits.** The spool's state has a new optional field. A reload no longer moves a command-line agent to another camera.
