package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wait"
)

// catchUpTimeout bounds the wait for the peers' event counts, and then the wait for their events.
const catchUpTimeout = time.Second

const catchUpPollInterval = coalescingInterval / 4

// WaitUntilCaughtUp precedes a search. It waits until this node's copy has every event that any peer had at
// the call, and fails if that takes too long, as it does while an empty or old disk is refilled. It returns
// the peers that did not answer: the copy may still lack events that only they have. It adds this node while
// events exist only in the unreadable part of a damaged copy.
func (l *Log) WaitUntilCaughtUp(ctx context.Context) (unreachable []mesh.NodeID, err error) {
	requiredCounts, unreachable := l.fetchPeerCounts(ctx)
	l.addQueuedCount(requiredCounts)
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for needsRelay := len(unreachable) > 0; ; needsRelay = false {
		localCounts, err := l.database.readCounts()
		if err != nil {
			return nil, fmt.Errorf("search the audit log: %w", err)
		}
		var missingCount uint64
		for origin, count := range requiredCounts {
			missingCount += count - min(count, localCounts[origin])
		}
		hasMergedCopies := l.hasMergedCopies.Load()
		if missingCount == 0 && hasMergedCopies {
			if l.hasUnreadableEvents.Load() {
				unreachable = append(unreachable, l.config.Mesh.Self().Node)
			}
			return unreachable, nil
		}
		if needsRelay {
			for _, peer := range l.listReachablePeers() {
				requests.Go(func() { _, _ = l.pushBatch(ctx, peer.Node, eventBatch{RequestsRelay: true}) })
			}
		}
		if wait.Sleep(ctx, catchUpPollInterval) != nil {
			if !hasMergedCopies {
				return nil, errors.New("search the audit log: this node is still moving its copy to a data directory")
			}
			return nil, fmt.Errorf("search the audit log: this node has yet to receive %d events from the other nodes", missingCount)
		}
	}
}

// fetchPeerCounts returns the highest event count of each origin among the peers.
func (l *Log) fetchPeerCounts(ctx context.Context) (highestCounts map[originID]uint64, unreachable []mesh.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	peers := l.config.Mesh.Peers()
	countsByPeer, errs := make([]map[originID]uint64, len(peers)), make([]error, len(peers))
	var requests sync.WaitGroup
	for index, peer := range peers {
		if peer.Reachable {
			requests.Go(func() { countsByPeer[index], errs[index] = l.fetchCountsWhileReachable(ctx, peer.Member) })
		}
	}
	requests.Wait()
	highestCounts = map[originID]uint64{}
	for index, peer := range peers {
		if !peer.Reachable || errs[index] != nil {
			unreachable = append(unreachable, peer.Member.Node)
		}
		for origin, count := range countsByPeer[index] {
			highestCounts[origin] = max(highestCounts[origin], count)
		}
	}
	return highestCounts, unreachable
}

// fetchCountsWhileReachable cancels its request when the failure detector suspects peer.
func (l *Log) fetchCountsWhileReachable(ctx context.Context, peer mesh.Member) (map[originID]uint64, error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		for wait.Sleep(ctx, catchUpPollInterval) == nil {
			if !slices.Contains(l.listReachablePeers(), peer) {
				cancel()
			}
		}
	})
	return l.pushBatch(ctx, peer.Node, eventBatch{})
}
