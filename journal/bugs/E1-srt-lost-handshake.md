# One lost SRT handshake datagram blocked a listener for up to 106 s

**Found.** The reports tester dropped the listener's conclusion response once.

**Cause.** Handshakes were handled only between connections. The repeated requests were later accepted one by one, each as a silent
connection of 5 s.

**Fix.** A goroutine handles handshakes all the time, and gosrt 0.19.0 repeats its response. Only the latest authenticated caller
waits, and it replaces a connection that has carried no data.

**Test.** `TestSRTListenerRepeatsALostHandshakeResponse`, `TestSRTCallerReplacesAConnectionWithoutData`.

**Cost and limits.** None.
