package audit

import (
	"context"

	"example.com/fieldcam/internal/cluster/mesh"
)

// progress counts this process's events at each stage.
type progress struct {
	queued, written, synced uint64
	// replicated events are on the disk of at least one peer.
	replicated uint64
	// replicatedTwice events are on the disks of two peers, of which newestPeer has all replicated ones.
	replicatedTwice uint64
	newestPeer      mesh.NodeID
	// released events have left the queue without a local sync, and count as synced.
	released uint64
	// relayCount changes when every peer must be compared before the end of relayInterval.
	relayCount uint64
}

func (p *progress) addPeerCount(peer mesh.NodeID, count uint64) {
	if peer != p.newestPeer {
		p.replicatedTwice = max(p.replicatedTwice, min(count, p.replicated))
	}
	if count > p.replicated {
		p.replicated, p.newestPeer = count, peer
	}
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
