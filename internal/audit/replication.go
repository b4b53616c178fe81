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

// runRelayRound sends peer what it lacks of every origin, and this process's new events for
// relayInterval. New events go first, since no other node has them.
func (l *Log) runRelayRound(ctx context.Context, peer mesh.NodeID) error {
	peerCounts, err := l.pushBatch(ctx, peer, eventBatch{})
	if err != nil {
		return err
	}
	localCounts, err := l.database.readCounts()
	if err != nil {
		return err
	}
	round, cancel := context.WithTimeout(ctx, relayInterval)
	defer cancel()
	for round.Err() == nil {
		current, _ := l.getProgress()
		localCounts[l.origin] = current.written
		origin, isBehind := findMissingOrigin(l.origin, localCounts, peerCounts)
		if !isBehind {
			l.waitForProgress(round, func(p progress) bool { return p.written > current.written })
			continue
		}
		batch, err := l.database.readBatch(origin, peerCounts[origin], min(localCounts[origin], peerCounts[origin]+maxEventsPerPush))
		if err != nil {
			return err
		}
		counts, err := l.pushBatch(ctx, peer, batch)
		if err != nil {
			return err
		}
		peerCounts[origin] = counts[origin]
		l.updateProgress(func(p *progress) { p.replicated = max(p.replicated, counts[l.origin]) })
		if len(batch.Events) < maxEventsPerPush {
			_ = wait.Sleep(ctx, coalescingInterval)
		}
	}
	return nil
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
		return l.database.readCounts()
	}
	count, err := l.database.insertBatch(batch)
	if err != nil {
		return nil, err
	}
	return map[originID]uint64{batch.Origin: count}, l.database.sync()
}
