# Multicast that arrived on two interfaces gave no usable video

**Found.** The connectors tester had two interfaces on the camera's network. 1 of 100 pictures was exported.

**Cause.** The socket received each datagram twice, and a repetition counted as a loss.

**Fix.** A sender's multicast is read only from the interface on which it arrives first. Repeated RTP sequence numbers are dropped.

**Test.** `TestMulticastThatArrivesOnTwoInterfacesIsNotDamaged`, `TestRepeatedRTPDatagramIsNoLoss`.

**Cost and limits.** If that interface fails, the other takes over after the 5 s timeout.
