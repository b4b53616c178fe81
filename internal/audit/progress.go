package audit

import (
	"context"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
)

// copyCheckInterval is the time within which a wait for copies follows a change of the reachable nodes.
const copyCheckInterval = 50 * time.Millisecond

// progress counts this process's events at each stage, across all of its origins.
type progress struct {
	queued, written, synced uint64
	// replicated events are on the disk of at least one other node.
	replicated uint64
	// released events have left the queue without a local sync, and count as synced.
	released uint64
	// originStart events precede the first one of the present origin.
	originStart uint64
}

func (l *Log) getProgress() (progress, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.progress, l.advanced
}

func (l *Log) updateProgress(update func(*progress)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&l.progress)
	close(l.advanced)
	l.advanced = make(chan struct{})
}

// startOrigin numbers the events from start on under a new origin. The caller holds the mutex.
func (l *Log) startOrigin(start uint64) {
	l.origin, l.progress.originStart = index.NewOrigin(), start
	l.stream.Publish(l.origin, l.progress.queued-start)
}

// addCopy notes that node has synced cursor events of origin.
func (l *Log) addCopy(node mesh.NodeID, origin index.Origin, cursor uint64) {
	l.updateProgress(func(p *progress) {
		if origin == l.origin {
			l.copies[node] = p.originStart + cursor
			p.replicated = max(p.replicated, l.copies[node])
		}
	})
}

// waitForProgress returns true when isReached holds, and false when ctx has ended.
func (l *Log) waitForProgress(ctx context.Context, isReached func(progress) bool) bool {
	for ctx.Err() == nil {
		current, advanced := l.getProgress()
		if isReached(current) {
			return true
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
	return false
}

// listHolders returns the nodes that have synced the first count events.
func (l *Log) listHolders(count uint64) (holders []mesh.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p := l.progress; p.synced >= count && (p.released == 0 || p.synced > p.released) {
		holders = append(holders, l.config.Index.Self())
	}
	for node, copied := range l.copies {
		if copied >= count {
			holders = append(holders, node)
		}
	}
	return holders
}

// WaitForSecondCopy reports whether the events recorded so far reach the disks of two nodes before ctx ends, in two
// failure domains while two are reachable. With no reachable node it does not wait.
func (l *Log) WaitForSecondCopy(ctx context.Context) bool {
	start, advanced := l.getProgress()
	for start.queued > 0 && !l.config.Index.HasEnoughCopies(l.listHolders(start.queued)) {
		if ctx.Err() != nil || l.config.Index.IsIsolated() {
			return false
		}
		select {
		case <-advanced:
		case <-time.After(copyCheckInterval):
		case <-ctx.Done():
		}
		_, advanced = l.getProgress()
	}
	return true
}
