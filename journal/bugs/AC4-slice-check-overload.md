# The check of P and B slices made a fast plain UDP source lose video

**Found.** The tester of the source fixes sent 36 Mbit/s on loopback. As few as 75 of 600 pictures were intact.

**Cause.** The goroutine that reads the socket parsed every slice however far it lagged, so the socket's buffer overflowed.

**Fix.** P and B slices are not parsed while the current datagram is over 50 ms old.

**Test.** `TestInterSlicesAreNotParsedWhileTheReaderLags`.

**Cost.** During such a lag, a loss of a multiple of 16 packets within one P or B picture is not detected.
