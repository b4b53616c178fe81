package audit

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/wait"
)

const (
	pushPath    = "/audit/v1/push"
	pushTimeout = 10 * time.Second
	// coalescingInterval is the least time between two syncs or pushes, so that a flash crowd costs
	// at most 50 of each per second.
	coalescingInterval = 20 * time.Millisecond
	// relayInterval is the time between comparisons of all origins with one peer.
	relayInterval     = 10 * time.Second
	peerCheckInterval = 250 * time.Millisecond
	maxEventsPerPush  = 1000
	maxPushSize       = 16 << 20
)

// pushResponse gives the receiver's event count for the pushed origin, or for every origin if the
// batch was empty. The pushed events are on its disk.
type pushResponse struct {
	Counts map[originID]uint64 `json:"counts"`
}

// replicateEvents keeps one goroutine running for each reachable peer process.
func (l *Log) replicateEvents(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	running := map[mesh.Member]context.CancelFunc{}
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, peerCheckInterval) {
		peers := l.listReachablePeers()
		for peer, stop := range running {
			if !slices.Contains(peers, peer) {
				stop()
				delete(running, peer)
			}
		}
		for _, peer := range peers {
			if running[peer] == nil {
				peerContext, stop := context.WithCancel(ctx)
				running[peer] = stop
				senders.Go(func() { l.replicateToPeer(peerContext, peer.Node) })
			}
		}
	}
}

func (l *Log) listReachablePeers() []mesh.Member {
	var members []mesh.Member
	for _, peer := range l.config.Mesh.Peers() {
		if peer.Reachable {
			members = append(members, peer.Member)
		}
	}
	return members
}

func (l *Log) replicateToPeer(ctx context.Context, peer mesh.NodeID) {
	for ctx.Err() == nil {
		if err := l.runRelayRound(ctx, peer); err != nil {
			l.config.Logger.Debug("cannot replicate the audit log", "peer", peer, "error", err)
			_ = wait.Sleep(ctx, peerCheckInterval)
		}
	}
}

// runRelayRound sends peer what it lacks of every origin, and this process's new events for relayInterval
// or until requestRelay. New events go first, since no other node has them, and need no local disk.
func (l *Log) runRelayRound(ctx context.Context, peer mesh.NodeID) error {
	start, _ := l.getProgress()
	peerCounts, err := l.pushBatch(ctx, peer, eventBatch{})
	if err != nil {
		return err
	}
	l.updateProgress(func(p *progress) { p.addPeerCount(peer, peerCounts[l.origin]) })
	localCounts, _ := l.database.readCounts() // A failed database has nothing to relay.
	round, cancel := context.WithTimeout(ctx, relayInterval)
	defer cancel()
	for round.Err() == nil {
		current, _ := l.getProgress()
		localCounts[l.origin] = current.queued
		origin, isBehind := findMissingOrigin(l.origin, localCounts, peerCounts)
		if !isBehind && current.relayCount != start.relayCount {
			return wait.Sleep(ctx, coalescingInterval)
		} else if !isBehind {
			l.waitForProgress(round, func(p progress) bool { return p.queued > current.queued || p.relayCount != start.relayCount })
			continue
		}
		batch, err := l.readBatch(origin, peerCounts[origin], min(localCounts[origin], peerCounts[origin]+maxEventsPerPush))
		if err != nil {
			return err
		}
		counts, err := l.pushBatch(ctx, peer, batch)
		if err != nil {
			return err
		}
		peerCounts[origin] = counts[origin]
		l.updateProgress(func(p *progress) { p.addPeerCount(peer, counts[l.origin]) })
		if len(batch.Events) < maxEventsPerPush {
			_ = wait.Sleep(ctx, coalescingInterval)
		}
	}
	return nil
}

// readBatch reads from the queue if that has the events, and else from the database.
func (l *Log) readBatch(origin originID, firstIndex, endIndex uint64) (eventBatch, error) {
	l.mutex.Lock()
	queue, queueStart := l.queue, l.progress.synced
	l.mutex.Unlock()
	if origin != l.origin || firstIndex < queueStart {
		return l.database.readBatch(origin, firstIndex, endIndex)
	}
	return eventBatch{Origin: origin, FirstIndex: firstIndex, Events: queue[firstIndex-queueStart : endIndex-queueStart]}, nil
}

// requestRelay serves the peers that cannot reach the origin of an event.
func (l *Log) requestRelay() { l.updateProgress(func(p *progress) { p.relayCount++ }) }

// addQueuedCount raises counts to include the events that this process has not yet written.
func (l *Log) addQueuedCount(counts map[originID]uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.progress.queued > 0 {
		counts[l.origin] = l.progress.queued
	}
}

func findMissingOrigin(preferred originID, localCounts, peerCounts map[originID]uint64) (originID, bool) {
	if peerCounts[preferred] < localCounts[preferred] {
		return preferred, true
	}
	for origin, count := range localCounts {
		if peerCounts[origin] < count {
			return origin, true
		}
	}
	return 0, false
}

var pushMethod = rpc.Method[eventBatch, pushResponse]{Path: pushPath, MaxRequestBytes: maxPushSize, UsesJSON: true}

func (l *Log) pushBatch(ctx context.Context, peer mesh.NodeID, batch eventBatch) (map[originID]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	response, err := pushMethod.Send(ctx, rpc.BindNode(l.config.Mesh.SendRequest, peer), batch)
	if response.Counts == nil {
		response.Counts = map[originID]uint64{}
	}
	return response.Counts, err
}

func (l *Log) handlePush(_ context.Context, batch eventBatch) (pushResponse, error) {
	counts, err := l.acceptBatch(batch)
	return pushResponse{counts}, err
}

func (l *Log) acceptBatch(batch eventBatch) (map[originID]uint64, error) {
	if len(batch.Events) == 0 {
		if batch.RequestsRelay {
			l.requestRelay()
		}
		counts, err := l.database.readCounts()
		l.addQueuedCount(counts)
		return counts, err
	}
	count, err := l.database.insertBatch(batch)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(batch.Events, func(event Event) bool { return event.Marker != MarkerReference{} }) {
		l.requestRelay()
	}
	return map[originID]uint64{batch.Origin: count}, l.database.sync()
}
