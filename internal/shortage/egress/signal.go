package egress

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// BusyPollDelay is the wait for a CPU from which a node's own work delays acks and lanes by unknown times.
const BusyPollDelay = 20 * time.Millisecond

const (
	// delayThreshold is the queueing delay that counts as a sign of congestion.
	delayThreshold = 40 * time.Millisecond
	// minDelay exceeds the waits for the ticks of two event loops.
	minDelay = 10 * time.Millisecond
	// lossThreshold is the same for the share of lost packets.
	lossThreshold = 0.02
	// meshSignDuration is how long a sign that peers confirm must last. It is below the time in which they find a node degraded.
	meshSignDuration = 150 * time.Millisecond
	// Viewers alone show a congestion, as on a port of their own, if minViewerCount of them have a sign for viewerSignDuration.
	// That covers three of their acks, so it excludes the burst of one keyframe.
	minViewerCount     = 16
	viewerSignDuration = 750 * time.Millisecond
	// toleranceMemory is the time constant with which a tolerated delay follows lower ones.
	toleranceMemory = 20 * time.Second
	// pollDelayLifetime is how long a Sample.PollDelay counts. Acks can be that old.
	pollDelayLifetime = time.Second
)

// Delivery is what the acks of a node's viewers show.
type Delivery struct {
	// BytesPerSecond is what the viewers have read between their last two acks.
	BytesPerSecond float64
	// Delay is the queueing delay that nine in ten connections have at least, which no minority of slow viewers can raise.
	Delay           time.Duration
	ConnectionCount int
}

// Sample is what a node has measured of its outgoing traffic. Rates are in bytes per second.
type Sample struct {
	// ViewerRate is what the viewers receive, and MeshRate what goes to other nodes.
	ViewerRate, MeshRate float64
	// SentRate is what the viewers are sent. Unlike ViewerRate it is smooth, and late. UrgentRate is the watched video in MeshRate.
	SentRate, UrgentRate float64
	Feeds                FeedCounts
	// These are from the last Division.
	Demand, LowRateDemand, Load float64
	// ViewerDelay is the queueing delay that nine in ten of ViewerCount connections have at least.
	ViewerDelay time.Duration
	ViewerCount int
	// PeerDelay is the least queueing delay of a round trip with another node, without that node's wait for a CPU.
	PeerDelay time.Duration
	// PeerLoss is the least share of recent segments to another node that were retransmissions. A short queue drops, and hardly delays.
	PeerLoss float64
	// HasRecentLoss is set if any segment to another node has lately been retransmitted.
	HasRecentLoss bool
	// HasMeshBacklog is set while video waits on the way to every peer. A fair queue delays no heartbeat and no small flow, so its
	// congestion shows only here.
	HasMeshBacklog bool
	// PollDelay is how long this process's work has waited for a CPU, or for the end of a pause.
	PollDelay time.Duration
}

// signal tells a standing queue from a burst. Each instant is the start of a sign that lasts, or zero.
type signal struct {
	meshSince, viewersSince media.Instant
	// pollDelay is the highest recent Sample.PollDelay, which is from pollDelayAt.
	pollDelay   time.Duration
	pollDelayAt media.Instant
	// toleratedDelay is the part of the round trips that cuts have not removed, as that of a longer route. peakDelay is the
	// highest of the current congestion.
	toleratedDelay, peakDelay time.Duration
}

// classifySample reports whether sample has any sign of a queue, and whether one has lasted.
func (s *signal) classifySample(now media.Instant, sample *Sample) (isDelayed, isCongested bool) {
	if sample.PollDelay >= s.pollDelay || now.Sub(s.pollDelayAt) > pollDelayLifetime {
		s.pollDelay, s.pollDelayAt = sample.PollDelay, now
	}
	delay := max(sample.PeerDelay, sample.ViewerDelay)
	if s.peakDelay = max(s.peakDelay, delay); delay < s.toleratedDelay {
		s.toleratedDelay -= time.Duration(float64(s.toleratedDelay-delay) * float64(Interval) / float64(toleranceMemory))
	}
	// The round trip with a peer includes the peer's queue. The viewers show whether some of it is this node's. A queue that
	// overflows is a sign however short it is.
	peerDelay := s.getPortDelay(sample.PeerDelay)
	delaysPeers := s.getPortDelay(sample.ViewerDelay) > minDelay && (peerDelay > delayThreshold || peerDelay > minDelay && sample.HasRecentLoss)
	isBusy := s.pollDelay >= BusyPollDelay
	meshDuration := trackSign(now, &s.meshSince, delaysPeers || (sample.PeerLoss > lossThreshold || sample.HasMeshBacklog) && !isBusy)
	viewerDuration := trackSign(now, &s.viewersSince, s.getPortDelay(sample.ViewerDelay) > delayThreshold && sample.ViewerCount >= minViewerCount && !isBusy)
	return s.meshSince != 0 || s.viewersSince != 0, meshDuration >= meshSignDuration || viewerDuration >= viewerSignDuration
}

// getPortDelay removes from the delay of a round trip what is tolerated, and what a busy process may add to its sending and to its receiving.
func (s *signal) getPortDelay(delay time.Duration) time.Duration {
	if delay -= s.toleratedDelay; s.pollDelay < BusyPollDelay {
		return delay
	}
	return delay - 2*s.pollDelay
}

// trackSign returns for how long a sign has been present.
func trackSign(now media.Instant, since *media.Instant, isPresent bool) time.Duration {
	if !isPresent {
		*since = 0
		return 0
	}
	if *since == 0 {
		*since = now
	}
	return now.Sub(*since)
}
