package controller

import (
	"math"
	"slices"
	"time"
)

const (
	// Each of these shows a shortage. They exceed what backfill causes in a camera's own modem queues.
	uplinkDelayThreshold = 30 * time.Millisecond
	feedDelayThreshold   = 80 * time.Millisecond
	lossThreshold        = 0.02
	// Limits start only beyond these, which watched video absorbs. harmlessLoss applies to loss with no queue.
	harmlessDelay = 90 * time.Millisecond
	harmlessLoss  = 0.1
	spreadFactor  = 2
	// minQueueDelay is the uplink delay that shows a queue behind a loss.
	minQueueDelay = 15 * time.Millisecond
	// MinShardWait is several times the longest poll of a shard that has a CPU.
	MinShardWait = 20 * time.Millisecond
	// A shared queue delays every frame, and a weak radio link only its own. The delay of a scope is
	// therefore the one that all but 1/delayRankDivisor of its samples reach.
	delayRankDivisor = 5
	// minSampleCount keeps a few cameras on weak links from looking like a shared queue.
	minSampleCount = 8
	// minStartSampleCount is the least number of paths, and of cameras, whose delay starts limits with no loss.
	minStartSampleCount = 16
	// maxSampleCount limits the delays of each kind that one node reports for one scope.
	maxSampleCount = 128
)

// delaySamples holds standing delays in milliseconds.
type delaySamples []uint16

func (d *delaySamples) addDelay(delay time.Duration) {
	if len(*d) < maxSampleCount {
		*d = append(*d, uint16(min(max(delay.Milliseconds(), 0), math.MaxUint16)))
	}
}

func (d delaySamples) findSharedDelay(minCount int) time.Duration {
	if len(d) < minCount {
		return 0
	}
	slices.Sort(d)
	return time.Duration(d[len(d)/delayRankDivisor]) * time.Millisecond
}

// findMedian returns the lower of two middle samples.
func (d delaySamples) findMedian() time.Duration {
	if len(d) == 0 {
		return 0
	}
	slices.Sort(d)
	return time.Duration(d[(len(d)-1)/2]) * time.Millisecond
}

// computeSpread estimates the part of a shared delay that is due to separate queues. One queue delays all paths
// equally, whereas the modem queues of a fleet on weak links or in a crowded cell differ widely.
// The link between two sites has only one queue.
func (d delaySamples) computeSpread(scope Scope) time.Duration {
	if len(d) == 0 || scope.Kind == KindSiteLink {
		return 0
	}
	slices.Sort(d)
	return spreadFactor * time.Duration(d[len(d)/2]-d[len(d)/minStartSampleCount]) * time.Millisecond
}

// evidence is the delay and loss in one scope during one Interval.
type evidence struct {
	// UplinkDelays has a sample for each path up to its edge, or for round trips over a KindSiteLink.
	// FeedDelays has one for each feed up to a node's fan-out.
	UplinkDelays delaySamples `cbor:"1,keyasint,omitempty"`
	FeedDelays   delaySamples `cbor:"2,keyasint,omitempty"`
	PathCount    uint32       `cbor:"3,keyasint,omitempty"`
	// LossyPathCount is the number of paths with a gap.
	LossyPathCount uint32 `cbor:"4,keyasint,omitempty"`
	PacketCount    uint32 `cbor:"5,keyasint,omitempty"`
	// GapCount counts runs of lost packets, so an outage counts once. ExpectedGapCount is the radio links' usual part.
	GapCount         uint32 `cbor:"6,keyasint,omitempty"`
	ExpectedGapCount uint32 `cbor:"7,keyasint,omitempty"`
	// ShardWaits has a sample for each node: the shardWait of its update.
	ShardWaits delaySamples `cbor:"8,keyasint,omitempty"`
	// HasBacklog says that video waits to cross a KindSiteLink, which stays full after the cameras have slowed down.
	HasBacklog bool `cbor:"9,keyasint,omitempty"`
	// PortDelays has a sample for each node: its Topology.PortDelay.
	PortDelays delaySamples `cbor:"10,keyasint,omitempty"`
	// SpreadRises has a sample of a spreadMeter for each node that has enough paths.
	SpreadRises delaySamples `cbor:"24,keyasint,omitempty"`
}

func (e *evidence) addPath(path *Path, maxGapCount int) {
	e.PathCount++
	e.LossyPathCount += uint32(min(path.GapCount, 1))
	e.PacketCount += uint32(path.PacketCount)
	e.GapCount += uint32(min(path.GapCount, maxGapCount))
	if path.HasDelay {
		e.UplinkDelays.addDelay(path.Delay)
	}
}

func (e *evidence) addEvidence(other *evidence) {
	e.UplinkDelays = append(e.UplinkDelays, other.UplinkDelays...)
	e.FeedDelays = append(e.FeedDelays, other.FeedDelays...)
	e.ShardWaits = append(e.ShardWaits, other.ShardWaits...)
	e.PortDelays = append(e.PortDelays, other.PortDelays...)
	e.SpreadRises = append(e.SpreadRises, other.SpreadRises...)
	e.HasBacklog = e.HasBacklog || other.HasBacklog
	e.PathCount += other.PathCount
	e.LossyPathCount += other.LossyPathCount
	e.PacketCount += other.PacketCount
	e.GapCount += other.GapCount
	e.ExpectedGapCount += other.ExpectedGapCount
}

func (e *evidence) computeExcessLoss() float64 {
	return (float64(e.GapCount) - float64(e.ExpectedGapCount)) / float64(max(e.PacketCount, 1))
}

// hasLossOnlyIn reports whether the paths outside part, which is included in e, are many and have no part in the excess loss.
func (e *evidence) hasLossOnlyIn(part *evidence) bool {
	if part.PathCount == 0 || part.PathCount > e.PathCount || delayRankDivisor*(e.PathCount-part.PathCount) < e.PathCount {
		return false
	}
	otherExcess := float64(e.GapCount) - float64(e.ExpectedGapCount) - float64(part.GapCount) + float64(part.ExpectedGapCount)
	return unaffectedDivisor*otherExcess/max(float64(e.PacketCount)-float64(part.PacketCount), 1) < e.computeExcessLoss()
}

// signal holds a scope's uplink delay, loss, feed delay, shard wait, port delay and rise of the spread, each as a multiple of its threshold.
type signal [6]float64

// The indexes of a signal.
const (
	uplinkDelayIndex = iota
	lossIndex
	feedDelayIndex
	shardWaitIndex
	portDelayIndex
	spreadRiseIndex
)

// computeSignal leaves out each part that has fewer than minCount samples.
func (e *evidence) computeSignal(minCount int) (s signal) {
	s[uplinkDelayIndex] = float64(e.UplinkDelays.findSharedDelay(minCount)) / float64(uplinkDelayThreshold)
	s[feedDelayIndex] = float64(e.FeedDelays.findSharedDelay(minCount)) / float64(feedDelayThreshold)
	s[shardWaitIndex] = float64(e.ShardWaits.findSharedDelay(1)) / float64(feedDelayThreshold)
	s[portDelayIndex] = float64(e.findPortDelay()) / float64(portDelayThreshold)
	s[spreadRiseIndex] = float64(e.SpreadRises.findMedian()) / float64(spreadRiseThreshold)
	if int(e.LossyPathCount) >= minCount {
		// Independent gaps are a Poisson process, whose variance equals its mean.
		expected := float64(e.ExpectedGapCount)
		excess := float64(e.GapCount) - expected - 3*math.Sqrt(expected)
		s[lossIndex] = max(excess, 0) / float64(max(e.PacketCount, 1)) / lossThreshold
	}
	return s
}

// computeStartSignal is the part of the signal that can start limits. Within a known shortage all of it counts.
func (e *evidence) computeStartSignal(minCount int, spread time.Duration) signal {
	s := e.computeSignal(minCount)
	if !e.hasQueue(minCount) {
		s[lossIndex] -= harmlessLoss / lossThreshold
	}
	s[uplinkDelayIndex] -= float64(max(harmlessDelay, spread)) / float64(uplinkDelayThreshold)
	if !e.lacksCPU() {
		spread = max(harmlessDelay, spread)
	}
	s[feedDelayIndex] -= float64(spread) / float64(feedDelayThreshold)
	s[spreadRiseIndex] -= float64(harmlessSpreadRise) / float64(spreadRiseThreshold)
	s[shardWaitIndex] -= float64(harmlessDelay) / float64(feedDelayThreshold)
	return s
}

// isSuspect reports whether a part of the evidence shows congestion in at least minCount samples.
func (e *evidence) isSuspect(scope Scope, minCount int, tolerated signal) bool {
	return e.computeStartSignal(minCount, e.UplinkDelays.computeSpread(scope)).computeLevel(tolerated) > 1
}

// computeLevel returns the largest excess over tolerated. A scope is congested above 1.
func (s signal) computeLevel(tolerated signal) (level float64) {
	for index := range s {
		level = max(level, s[index]-tolerated[index])
	}
	return level
}

// hasQueue tells the loss of a queue that overflows from radio loss.
func (e *evidence) hasQueue(minCount int) bool {
	return e.UplinkDelays.findSharedDelay(minCount) >= minQueueDelay || e.lacksCPU() || e.hasPortQueue()
}

func (e *evidence) lacksCPU() bool { return e.ShardWaits.findSharedDelay(1) >= MinShardWait }
