package audit

import "context"

// WaitForSecondCopy reports whether the events recorded so far reach the disks of this node and of a peer before ctx
// ends. With no reachable peer it does not wait.
func (l *Log) WaitForSecondCopy(ctx context.Context) bool {
	start, _ := l.getProgress()
	hasTwoCopies := func(p progress) bool { return min(p.synced, p.replicated) >= start.queued }
	return hasTwoCopies(start) || (len(l.listReachablePeers()) > 0 && l.waitForProgress(ctx, hasTwoCopies))
}
