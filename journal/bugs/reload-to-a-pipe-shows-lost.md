# The wait for a new pipe's encoder read `lost`

**Found.** The client record showed it in 2 of 18 runs on a busy host, where the encoder stalled during a reload.

**Cause.** A reload that interrupted an active track took any gap of up to 6 s for a loss. That is right for a network camera, which goes on sending while the agent reconnects.
A pipe or a file drops nothing before it is read, so the gap there is the encoder's own.

**Fix.** After a reload to a pipe or a file the gap reads `unknown`. It is not `never_captured`, because the former pipe's buffer may have held pictures.

**Test.** `TestWaitForTheEncoderOfANewPipeIsNotLost`.
