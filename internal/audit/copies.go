package audit

import "context"

// WaitForSecondCopy reports whether the events recorded so far reach the disks of two nodes before ctx
// ends. With no reachable peer it does not wait.
func (l *Log) WaitForSecondCopy(ctx context.Context) bool {
	start, _ := l.getProgress()
	hasTwoCopies := func(p progress) bool {
		return p.replicatedTwice >= start.queued || min(p.synced, p.replicated) >= start.queued && (p.released == 0 || p.synced > p.released)
	}
	return hasTwoCopies(start) || (len(l.listReachablePeers()) > 0 && l.waitForProgress(ctx, hasTwoCopies))
}
