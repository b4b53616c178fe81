# Modem totals stayed old, or unavailable, for 10 minutes

**Found.** The clients tester paused a node while a camera streamed and stopped, and the node then reported 0 bytes. The operations tester
damaged a node's modem history, and it answered 503 after the repair.

**Cause.** A node fetched its peers' totals only at its start and every 10 minutes.

**Fix.** Each second it fetches them from every peer whose link has changed, and from all after the database was reopened. An absence too
short to change the link is covered by pushing the missed rows once more.

**Tests.** `TestRunningNodeFetchesTheBytesThatItMissed`, `TestBytesThatABrieflyUnreachablePeerMissedArePushedAgain`.

**Cost and limits.** Each reconnection transfers about 1 kB per camera.
