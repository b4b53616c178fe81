# One lost RTP datagram held the following 64

**Found.** The connectors tester dropped one packet of an RTSP stream of 10 packets a second over UDP. The session timed out, and 5 s
of intact video were discarded.

**Cause.** gortsplib's reorder buffer skips a gap only when it is full. Version 5.8.0 does the same.

**Fix.** After 200 ms the socket returns an empty placeholder for the missing packet. That releases the buffer, and the track sees the
loss. With SRTP, the socket authenticates its placeholders with the track's key. It also decrypts each packet, to follow the
rollover counter and to ignore forged packets.

**Tests.** `TestLostUDPPacketDoesNotHoldTheFollowingPictures`, `TestLostSRTPPacketDoesNotHoldTheFollowingPictures`.

**Cost and limits.** A packet that is reordered by over 200 ms counts as lost. Receiver reports count a placeholder as received. Each SRTP
packet over UDP is decrypted twice.
