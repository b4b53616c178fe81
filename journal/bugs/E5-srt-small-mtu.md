# An SRT handshake with an MTU under 44 allocated 4 GiB

**Found.** The reports tester sent an MTU of 20 to an agent with 2 GiB of address space, which crashed.

**Cause.** An unsigned subtraction in gosrt 0.14.0 underflowed.

**Fix.** gosrt 0.19.0 checks the MTU first, as a listener and as a caller.

**Test.** `TestSRTHandshakeWithATinyMTUIsRefused`.

**Cost and limits.** None.
