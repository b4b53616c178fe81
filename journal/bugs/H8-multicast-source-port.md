# RTSP multicast needed the camera's source port to equal the group's

**Found.** The connectors tester used a multicast-only camera that sends from an ephemeral port. No frame was recorded.

**Cause.** For multicast, gortsplib ignores `AnyPortEnable` and `ListenPacket`, also in version 5.8.0.

**Fix.** gortsplib always sets up unicast. The agent translates the Transport headers, and supplies sockets that have joined the group.
So multicast also has the reorder timeout.

**Test.** `TestNonconformingRTSPCameraGivesEveryPicture`.

**Cost and limits.** None.
