# A slow node with prompt heartbeats stayed in service

**Found.** The dataplane tester limited a node's port to 10 Mbit/s with a queue of 10 ms. It counted as healthy in most samples, while
viewers had gaps. Slow shards were a known limit.

**Cause.** Only heartbeats were timed. A short queue drops packets and does not delay them, and heartbeats pass through no shard.

**Fix.** A peer's round trip is the longest of three: the heartbeat's, the time from a byte's entry into a video lane to its TCP
acknowledgement, and the peer's time between shard polls, which it reports. The bulk lane counts during the load probe. The comparison with
the other peers is unchanged.

**Tests.** `TestPeerWithPromptHeartbeatsIsSlowIfItsVideoWaits`, `TestPollDelayGrowsWhileAShardIsBlocked`.

**Cost and limits.** Three system calls per peer and heartbeat. The load probe does not load the shards, so a node that is slow only under
ingest load returns after 5 s and is degraded again (`TestKnownIssueNodeThatIsSlowOnlyUnderIngestLoadFailsTheLoadProbe`).
A port that is slow only outbound looks to its node like slow peers.

**The load probe.** In the tester's case the node got no camera back, and pictures stayed under 0.9 s old. But it passed one load probe and
counted as healthy for 14 s, and one camera had a gap of 100 ms at the onset. A probe of 2 s was run only on an overloaded machine, and
was not kept.
At a port just below the load, the probe's backlog grew too slowly to count within its second. The probe now goes on while its lane is slower than
the heartbeats and than three times the other peers (`TestPortSlightlyBelowTheLoadFailsTheLoadProbe`).

The tester's case then passed 3 of 3 times on an idle machine, with no gap. In two further runs the node read healthy in 1 of 10 samples each, but got no
camera, and there was no gap. That remainder is open, and no test shows it every time. It failed once at a load average of about 150 on 8 cores, where round trips reached 13 s and the whole cluster stalled.
