package egress

import (
	"time"

	"example.com/fieldcam/internal/media"
)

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
	// pauseDuration is how long after a pause of this process its round trips are void.
	pauseDuration = 300 * time.Millisecond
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
	// Demand and LowRateDemand are from the last Division.
	Demand, LowRateDemand float64
	// ViewerDelay is the queueing delay that nine in ten of ViewerCount connections have at least.
	ViewerDelay time.Duration
	ViewerCount int
	// PeerDelay is the least queueing delay of a round trip with another node.
	PeerDelay time.Duration
	// PeerLoss is the least share of recent segments to another node that were retransmissions. A short queue drops, and hardly delays.
	PeerLoss float64
	// HasRecentLoss is set if any segment to another node has lately been retransmitted.
	HasRecentLoss bool
	// HasMeshBacklog is set while video waits on the way to every peer. A fair queue delays no heartbeat and no small flow, so its
	// congestion shows only here.
	HasMeshBacklog bool
	// WasPaused is set if this process has not run for a part of the interval.
	WasPaused bool
}

// signal tells a standing queue from a burst. Each instant is the start of a sign that lasts, or zero.
type signal struct {
	meshSince, viewersSince media.Instant
	voidUntil               media.Instant
}

// classifySample reports whether sample has any sign of a queue, and whether one has lasted.
func (s *signal) classifySample(now media.Instant, sample *Sample) (isDelayed, isCongested bool) {
	if sample.WasPaused {
		s.voidUntil = now.Add(pauseDuration)
	}
	// The round trip with a peer includes the peer's queue. The viewers show whether some of it is this node's. A queue that
	// overflows is a sign however short it is.
	isValid := now >= s.voidUntil
	delaysPeers := sample.ViewerDelay > minDelay && (sample.PeerDelay > delayThreshold || sample.PeerDelay > minDelay && sample.HasRecentLoss)
	meshDuration := trackSign(now, &s.meshSince, isValid && (sample.HasMeshBacklog || sample.PeerLoss > lossThreshold || delaysPeers))
	viewerDuration := trackSign(now, &s.viewersSince, isValid && sample.ViewerDelay > delayThreshold && sample.ViewerCount >= minViewerCount)
	return s.meshSince != 0 || s.viewersSince != 0, meshDuration >= meshSignDuration || viewerDuration >= viewerSignDuration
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
