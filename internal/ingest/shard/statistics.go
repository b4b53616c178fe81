package shard

import (
	"time"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/ownership/replication"
)

// DropReason says why a datagram was dropped.
type DropReason uint8

// The reasons for a drop.
const (
	DropMalformed DropReason = iota
	DropUnauthenticated
	DropUnknownSession
	DropReplayed
	DropStaleToken
	DropRateLimited
	DropNoOwner
	DropQueueFull
	DropSendError
	// DropReasonCount is the number of reasons.
	DropReasonCount
)

func (r DropReason) String() string {
	return [DropReasonCount]string{
		"malformed", "unauthenticated", "unknown_session", "replayed", "stale_token",
		"rate_limited", "no_owner", "queue_full", "send_error",
	}[r]
}

// CountDrops adds count to the result of Drops.
func (g *Group) CountDrops(reason DropReason, count int) { g.drops[reason].Add(uint64(count)) }

// Drops returns the number of datagrams that were dropped for reason.
func (g *Group) Drops(reason DropReason) uint64 { return g.drops[reason].Load() }

// ReorderBudget returns the reorder memory, which the shards share.
func (g *Group) ReorderBudget() *receiver.Budget { return g.reorderBudget }

// Statistics holds one shard's counters and gauges.
type Statistics struct {
	Replication replication.Statistics

	ReceivedDatagrams uint64
	// ForwardedDatagrams counts those that an edge with an outdated record sent here.
	ForwardedDatagrams uint64
	// QueueDelay is the total time that the HandledDatagrams waited in the cluster.
	HandledDatagrams uint64
	QueueDelay       time.Duration

	StartedSessions, RefusedHandshakes uint64
	// The agent sends RefusedFrames again, and not InvalidFrames.
	RefusedFrames, InvalidFrames uint64
	ConnectedCameras             int
}

// Statistics returns the current counters.
func (s *Shard) Statistics() Statistics {
	statistics := s.statistics
	statistics.Replication = s.replicator.Statistics()
	for _, c := range s.cameras {
		if c.isConnected {
			statistics.ConnectedCameras++
		}
	}
	return statistics
}
