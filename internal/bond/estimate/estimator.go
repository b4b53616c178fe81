package estimate

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

const (
	initialJitter = 5 * time.Millisecond
	// toleratedJitter is the jitter above which the rate averages over proportionally more samples.
	toleratedJitter = 15 * time.Millisecond
	maxJitter       = 400 * time.Millisecond
	// MinIdleGap is the arrival gap before a probe which shows that it did not wait in the queue.
	MinIdleGap = 10 * time.Millisecond
	// baseProbeCount is the number of such probes after which the base delay may rise.
	baseProbeCount = 3
	// With cross traffic it takes steadyBaseProbeCount probes of equal delay, or else crossBaseProbeCount.
	steadyBaseProbeCount = 5
	crossBaseProbeCount  = 100
	// minDelayStep is the rise in a probe's delay, beyond jitter, that suggests a new base delay.
	minDelayStep = 15 * time.Millisecond
)

// Estimator derives a path's capacity and base delay from packet arrival times.
//
// It models the path as a FIFO queue followed by a fixed delay. A packet's service time is its
// departure minus the later of its sending and the previous departure, and capacity is bytes over
// service time. This needs no saturation, and loss does not affect it.
//
// With cross traffic, only the packets within a train measure capacity. The wait behind the other
// flows is then CrossDelay, and the modeled queue holds only the vehicle's own packets.
type Estimator struct {
	crossDetector
	bulkDetector
	tuning *Tuning
	// Rate and its slow average MeanRate come from TrainRate with cross traffic, and else from serviceRate.
	Rate, MeanRate         float64
	serviceRate, TrainRate rateFilter
	CrossDelay             time.Duration
	// NeededShare is the part of the link that live data needs. The sender sets it.
	NeededShare float64

	// DepartureOrigin plus an arrival's session time is when the packet left the queue, on the
	// sender's clock. It combines the base delay with the offset between the clocks.
	DepartureOrigin media.Instant
	HasBase         bool
	// MeasuredOrigin is the DepartureOrigin that the packets of this session imply. It is used until IsBaseConfirmed.
	MeasuredOrigin media.Instant
	// IsBaseConfirmed says that a probe of this session has found the link idle.
	IsBaseConfirmed bool
	lastArrival     time.Duration
	lastProbeOrigin media.Instant
	LastSentAt      media.Instant
	Jitter          time.Duration

	// candidateOrigin is the DepartureOrigin implied by the packets since idleProbeCount was zero.
	candidateOrigin media.Instant
	idleProbeCount  int
	// steadyProbeCount is the number of consecutive idle probes with the delay that steadyOrigin implies.
	steadyOrigin     media.Instant
	steadyProbeCount int
}

// NewEstimator returns an Estimator that assumes InitialRate.
func NewEstimator(tuning *Tuning) Estimator {
	return Estimator{
		tuning:      tuning,
		Rate:        InitialRate,
		MeanRate:    InitialRate,
		serviceRate: newRateFilter(),
		TrainRate:   newRateFilter(),
		Jitter:      initialJitter,
	}
}

// PredictServiceTime returns how long the link takes to send size bytes.
func (e *Estimator) PredictServiceTime(size int) time.Duration {
	return time.Duration(float64(size) * float64(time.Second) / e.Rate)
}

// LastDeparture returns when the newest sampled packet left the queue, or DistantPast.
func (e *Estimator) LastDeparture() media.Instant {
	if !e.HasBase {
		return DistantPast
	}
	return e.DepartureOrigin.Add(e.lastArrival - e.CrossDelay)
}

// SuspectsDelayStep reports whether more probes would confirm or refute a higher base delay.
func (e *Estimator) SuspectsDelayStep() bool {
	return !e.HasCrossTraffic && e.idleProbeCount > 0 && e.DepartureOrigin.Sub(e.candidateOrigin) > e.Jitter+minDelayStep
}

// ObserveArrival takes a packet that arrived in order. between are the packets that the modem sent since the
// previous such packet, and isConsecutive says that none of this path's among them is taken for lost.
func (e *Estimator) ObserveArrival(packet *Packet, arrivedAt time.Duration, isConsecutive bool, between []LoggedPacket) {
	origin := packet.SentAt.Add(-arrivedAt)
	if !e.HasBase {
		e.DepartureOrigin, e.HasBase, e.idleProbeCount, isConsecutive = origin, true, 0, false
		e.lastArrival, e.CrossDelay = arrivedAt, 0
		e.IsBaseConfirmed, e.MeasuredOrigin = false, origin
	}
	e.MeasuredOrigin = max(e.MeasuredOrigin, origin)
	e.DepartureOrigin, e.candidateOrigin = max(e.DepartureOrigin, origin), max(e.candidateOrigin, origin)
	if packet.IsProbe && packet.QueuedBytes == 0 {
		e.sampleJitter(origin)
	}
	departure := e.DepartureOrigin.Add(arrivedAt)
	start, size := e.findBusyPeriod(e.LastDeparture(), packet, between)
	ownDeparture := start.Add(e.PredictServiceTime(size))
	switch {
	case !isConsecutive:
	case !packet.IsProbe:
		e.sampleServiceTime(packet, departure, between)
	case size == int(packet.Size) && e.wasLinkIdle(arrivedAt-e.lastArrival, between):
		e.observeIdleProbe(origin)
	}
	e.lastArrival, e.LastSentAt = arrivedAt, packet.SentAt
	e.Rate, e.MeanRate, e.CrossDelay = e.serviceRate.current, e.serviceRate.mean, 0
	if e.HasCrossTraffic {
		e.CrossDelay = max(e.LastDeparture().Sub(ownDeparture), 0)
		e.observeQueue(packet, e.CrossDelay)
		share := e.computeLiveShare(e.CrossDelay, e.NeededShare, e.tuning)
		e.Rate, e.MeanRate = max(e.TrainRate.current*share, MinRate), e.TrainRate.mean
	}
}

// wasLinkIdle reports whether the arrival gap before a probe is longer than the packets between explain.
// Unlike the queue model, this does not depend on the base delay.
func (e *Estimator) wasLinkIdle(gap time.Duration, between []LoggedPacket) bool {
	for _, other := range between {
		gap -= e.PredictServiceTime(int(other.Size)) * 9 / 8
	}
	return gap >= max(MinIdleGap, e.Jitter, 3*e.PredictServiceTime(codec.ProbeSize))
}

// findBusyPeriod returns the start and the size of the run of logged packets that ends with packet, and that
// the modem is predicted to send without a pause. The packet before between left at origin.
func (e *Estimator) findBusyPeriod(origin media.Instant, packet *Packet, between []LoggedPacket) (start media.Instant, size int) {
	start = origin
	addPacket := func(sentAt media.Instant, packetSize int32) {
		if sentAt > start.Add(e.PredictServiceTime(size)) {
			start, size = sentAt, 0
		}
		size += int(packetSize)
	}
	for _, other := range between {
		addPacket(other.SentAt, other.Size)
	}
	addPacket(packet.SentAt, packet.Size)
	return start, size
}

// sampleJitter estimates the width of the delay's distribution, which for a uniform one is three
// times the mean difference between two probes. The cap keeps one step in delay from counting much.
func (e *Estimator) sampleJitter(origin media.Instant) {
	difference := min(origin.Sub(e.lastProbeOrigin).Abs(), e.Jitter+initialJitter)
	e.Jitter = min(e.Jitter+(3*difference+codec.TimeUnit-e.Jitter)/8, maxJitter)
	e.lastProbeOrigin = origin
}

// observeIdleProbe lets the base delay rise. Only a probe that found the queue empty can tell a
// longer path from a longer queue.
func (e *Estimator) observeIdleProbe(origin media.Instant) {
	if !e.IsBaseConfirmed {
		e.IsBaseConfirmed, e.DepartureOrigin = true, e.MeasuredOrigin
	}
	if e.HasCrossTraffic {
		e.observeProbeInCrossTraffic(origin)
		return
	}
	stepThreshold := e.Jitter + minDelayStep
	if e.idleProbeCount == 0 || e.candidateOrigin.Sub(origin) > stepThreshold {
		e.candidateOrigin, e.idleProbeCount = origin, 0
	}
	if e.idleProbeCount++; e.idleProbeCount < baseProbeCount {
		return
	}
	e.DepartureOrigin, e.idleProbeCount = e.candidateOrigin, 0
}

// observeProbeInCrossTraffic raises the base delay only if the delay is too steady for a queue that other
// flows fill, or to the lowest delay of about 30 s, which follows the drift between the clocks.
func (e *Estimator) observeProbeInCrossTraffic(origin media.Instant) {
	if origin.Sub(e.steadyOrigin).Abs() > initialJitter {
		e.steadyOrigin, e.steadyProbeCount = origin, 0
	}
	if e.idleProbeCount == 0 {
		e.candidateOrigin = origin
	}
	e.steadyProbeCount++
	e.idleProbeCount++
	if e.steadyProbeCount >= steadyBaseProbeCount {
		e.DepartureOrigin, e.idleProbeCount = origin, 0
	} else if e.idleProbeCount >= crossBaseProbeCount {
		e.DepartureOrigin, e.idleProbeCount = e.candidateOrigin, 0
	}
}

func (e *Estimator) sampleServiceTime(packet *Packet, departure media.Instant, between []LoggedPacket) {
	previousDeparture := e.DepartureOrigin.Add(e.lastArrival)
	start, size := e.findBusyPeriod(previousDeparture, packet, between)
	sample := serviceSample{size, departure.Sub(start), departure}
	windowScale := max(float64(e.Jitter)/float64(toleratedJitter), 1)
	isFollower := packet.SentAt.Sub(e.LastSentAt) < codec.TimeUnit
	e.observeService(sample.duration, e.TrainRate.PredictDuration(size), departure.Sub(packet.SentAt), isFollower, e.tuning.CrossThreshold)
	if isFollower {
		e.TrainRate.addSample(sample, e.tuning, windowScale)
	} else if packet.SentAt.Add(e.Jitter) > previousDeparture {
		// Jitter does not cancel out for a packet that found the queue empty, which only bounds the rate.
		predicted := e.serviceRate.PredictDuration(size)
		if sample.duration = min(max(predicted, sample.duration-e.Jitter), sample.duration+e.Jitter/4); sample.duration == predicted {
			return
		}
	}
	e.serviceRate.addSample(sample, e.tuning, windowScale)
}
