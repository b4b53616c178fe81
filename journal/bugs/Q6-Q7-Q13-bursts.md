# Bursts without a live edge were misdated

**Found.** The clients tester wrote a clip to a pipe at ten times real time, which was compressed to that time; sent an RTSP backlog at
twice real time, which was dated 20 s late as measured; and started a live encoder behind two clips, which stayed 13 s late with no
extra age.

**Cause.** The speed of a transfer was taken for the rate of the source's clock. A pipe was paced with no extra age although it had not
ended.

**Fix.** A burst that ends in silence keeps its intervals. A network source that has been faster than real time from its start is
estimated and has an extra age until it slows down. So has a paced pipe that is still open.

**Test.** `TestClipThatIsWrittenSlowlyKeepsItsIntervals`, `TestNetworkBacklogThatArrivesSlowlyIsNeitherLiveNorMeasured`,
`TestLiveVideoBehindClipsOnAPipeIsNotLive`.

**Cost and limits.** A camera whose clock is over 5% fast looks the same as such a backlog, so it stays estimated and degraded. The
extra age is not a bound of the error.
