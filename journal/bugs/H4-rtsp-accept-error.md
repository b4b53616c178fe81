# H4: an accept error on the RTSP port ended the node

**Found by** the connectors tester.

**How it showed.** A node that lacked file descriptors for 1 s exited.

**Cause.** gortsplib ends at any accept error.

**Fix.** The listener of package `preauth` retries while descriptors or memory are lacking, on every port that uses it.

**Test.** `TestAcceptOutlastsALackOfFileDescriptors`.

**Cost.** None.
