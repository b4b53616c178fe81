# An RTSP session expired after a keepalive with a stale nonce

**Found.** The connectors tester used a camera whose Digest nonce expires sooner than its session. 6 s of every 20 s were not recorded.

**Cause.** gortsplib sends one keepalive 5 s before the timeout, and ignores the response.

**Fix.** A keepalive that gets 401 is repeated once, with the new challenge. More frequent keepalives would fail for a nonce that
expires sooner still.

**Test.** `TestKeepaliveWithAStaleNonceIsRepeatedAtOnce`.

**Cost and limits.** None.
