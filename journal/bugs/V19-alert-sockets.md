# `agent alert` missed a camera, or always failed

**Found.** The vehicle tester gave one camera a `control_socket`, and renamed one after a crash.

**Cause.** The command posts to the sockets in the spool directory. The first camera had none there, and the second left a dead one.

**Fix.** Every camera also listens on its default socket. The agent removes dead sockets at its start.

**Test.** `TestVehicleFileChanges/alert reaches every camera`.

**Cost and limits.** None.
