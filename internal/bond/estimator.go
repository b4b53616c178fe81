package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	initialJitter = 5 * time.Millisecond
	// toleratedJitter is the jitter above which the rate averages over proportionally more samples.
	toleratedJitter = 15 * time.Millisecond
	maxJitter       = 400 * time.Millisecond
	// maxCrossJitter replaces maxJitter with cross traffic, where crossDelay follows most changes in delay.
	maxCrossJitter = 100 * time.Millisecond
	// maxTrainWindowScale limits that averaging for the rate within trains, which a varying queue does not disturb.
	maxTrainWindowScale = 3
	// minIdleGap is the arrival gap before a probe which shows that it did not wait in the queue.
	minIdleGap = 10 * time.Millisecond
	// baseProbeCount is the number of such probes after which the base delay may rise.
	baseProbeCount = 3
	// With cross traffic it takes steadyBaseProbeCount probes of equal delay, or else crossBaseProbeCount.
	steadyBaseProbeCount = 5
	crossBaseProbeCount  = 100
	// minDelayStep is the rise in a probe's delay, beyond jitter, that suggests a new base delay.
	minDelayStep = 15 * time.Millisecond
)

// estimator derives a path's capacity and base delay from packet arrival times.
//
// It models the path as a FIFO queue followed by a fixed delay. A packet's service time is its
// departure minus the later of its sending and the previous departure, and capacity is bytes over
// service time. This needs no saturation, and loss does not affect it.
//
// With cross traffic, only the packets within a train measure capacity. The wait behind the other
// flows is then crossDelay, and the modeled queue holds only the vehicle's own packets.
type estimator struct {
	crossDetector
	bulkDetector
	tuning *Tuning
	// rate and its slow average meanRate come from trainRate with cross traffic, and else from serviceRate.
	rate, meanRate         float64
	serviceRate, trainRate rateFilter
	crossDelay             time.Duration

	// departureOrigin plus an arrival's session time is when the packet left the queue, on the
	// sender's clock. It combines the base delay with the offset between the clocks.
	departureOrigin media.Instant
	hasBase         bool
	// isBaseConfirmed says that a probe of this session has found the link idle.
	isBaseConfirmed bool
	lastArrival     time.Duration
	lastProbeOrigin media.Instant
	lastSentAt      media.Instant
	jitter          time.Duration

	// candidateOrigin is the departureOrigin implied by the packets since idleProbeCount was zero.
	candidateOrigin media.Instant
	idleProbeCount  int
	// steadyProbeCount is the number of consecutive idle probes with the delay that steadyOrigin implies.
	steadyOrigin     media.Instant
	steadyProbeCount int
}

func newEstimator(tuning *Tuning) estimator {
	return estimator{
		tuning:      tuning,
		rate:        initialRate,
		meanRate:    initialRate,
		serviceRate: newRateFilter(),
		trainRate:   newRateFilter(),
		jitter:      initialJitter,
	}
}

func (e *estimator) predictServiceTime(size int) time.Duration {
	return time.Duration(float64(size) * float64(time.Second) / e.rate)
}

// restartRate replaces the estimate, and lets the next sample replace it in turn.
func (e *estimator) restartRate(rate float64) {
	e.rate = rate
	e.serviceRate.restart(rate)
	e.trainRate.restart(rate)
}

func (e *estimator) lastDeparture() media.Instant {
	if !e.hasBase {
		return distantPast
	}
	return e.departureOrigin.Add(e.lastArrival - e.crossDelay)
}

// suspectsDelayStep reports whether more probes would confirm or refute a higher base delay.
func (e *estimator) suspectsDelayStep() bool {
	return !e.hasCrossTraffic && e.idleProbeCount > 0 && e.departureOrigin.Sub(e.candidateOrigin) > e.jitter+minDelayStep
}

// observeArrival takes a packet that arrived in order. isConsecutive says that its predecessor did too.
// between are the packets of the vehicle's other senders since that predecessor.
func (e *estimator) observeArrival(packet *sentPacket, arrivedAt time.Duration, isConsecutive bool, between []loggedPacket) {
	origin := packet.sentAt.Add(-arrivedAt)
	if !e.hasBase {
		e.departureOrigin, e.hasBase, e.idleProbeCount, isConsecutive = origin, true, 0, false
		e.lastArrival, e.crossDelay = arrivedAt, 0
		e.isBaseConfirmed = false
	}
	e.departureOrigin, e.candidateOrigin = max(e.departureOrigin, origin), max(e.candidateOrigin, origin)
	if packet.isProbe && packet.queuedBytes == 0 {
		e.sampleJitter(origin)
	}
	departure := e.departureOrigin.Add(arrivedAt)
	start, size := e.findBusyPeriod(e.lastDeparture(), packet, between)
	ownDeparture := start.Add(e.predictServiceTime(size))
	switch {
	case !isConsecutive:
	case !packet.isProbe:
		e.sampleServiceTime(packet, departure, between)
	case size == probeSize && e.wasLinkIdle(arrivedAt-e.lastArrival, between):
		e.observeIdleProbe(origin)
	}
	e.lastArrival, e.lastSentAt = arrivedAt, packet.sentAt
	e.rate, e.meanRate, e.crossDelay = e.serviceRate.current, e.serviceRate.mean, 0
	if e.hasCrossTraffic {
		e.crossDelay = max(e.lastDeparture().Sub(ownDeparture), 0)
		e.observeQueue(packet, e.crossDelay)
		share := e.computeLiveShare(e.crossDelay, e.tuning)
		e.rate, e.meanRate = max(e.trainRate.current*share, minRate), e.trainRate.mean
	}
}

// wasLinkIdle reports whether the arrival gap before a probe is longer than the packets between explain.
// Unlike the queue model, this does not depend on the base delay.
func (e *estimator) wasLinkIdle(gap time.Duration, between []loggedPacket) bool {
	for _, other := range between {
		gap -= e.predictServiceTime(int(other.size)) * 9 / 8
	}
	return gap >= max(minIdleGap, e.jitter, 3*e.predictServiceTime(probeSize))
}

// findBusyPeriod returns the start and the size of the run of logged packets that ends with packet, and that
// the modem is predicted to send without a pause. The packet before between left at origin.
func (e *estimator) findBusyPeriod(origin media.Instant, packet *sentPacket, between []loggedPacket) (start media.Instant, size int) {
	start = origin
	addPacket := func(sentAt media.Instant, packetSize int32) {
		if sentAt > start.Add(e.predictServiceTime(size)) {
			start, size = sentAt, 0
		}
		size += int(packetSize)
	}
	for _, other := range between {
		addPacket(other.sentAt, other.size)
	}
	addPacket(packet.sentAt, packet.size)
	return start, size
}

// sampleJitter estimates the width of the delay's distribution, which for a uniform one is three
// times the mean difference between two probes. The cap keeps one step in delay from counting much.
func (e *estimator) sampleJitter(origin media.Instant) {
	difference := min(origin.Sub(e.lastProbeOrigin).Abs(), e.jitter+initialJitter)
	e.jitter = min(e.jitter+(3*difference+timeUnit-e.jitter)/8, maxJitter)
	if e.hasCrossTraffic {
		e.jitter = min(e.jitter, maxCrossJitter)
	}
	e.lastProbeOrigin = origin
}

// observeIdleProbe lets the base delay rise. Only a probe that found the queue empty can tell a
// longer path from a longer queue.
func (e *estimator) observeIdleProbe(origin media.Instant) {
	e.isBaseConfirmed = true
	if e.hasCrossTraffic {
		e.observeProbeInCrossTraffic(origin)
		return
	}
	stepThreshold := e.jitter + minDelayStep
	if e.idleProbeCount == 0 || e.candidateOrigin.Sub(origin) > stepThreshold {
		e.candidateOrigin, e.idleProbeCount = origin, 0
	}
	if e.idleProbeCount++; e.idleProbeCount < baseProbeCount {
		return
	}
	if e.suspectsDelayStep() {
		// The samples since the step mistook the extra delay for service time.
		e.restartRate(max(e.rate, e.meanRate))
	}
	e.departureOrigin, e.idleProbeCount = e.candidateOrigin, 0
}

// observeProbeInCrossTraffic raises the base delay only if the delay is too steady for a queue that other
// flows fill, or to the lowest delay of about 30 s, which follows the drift between the clocks.
func (e *estimator) observeProbeInCrossTraffic(origin media.Instant) {
	if origin.Sub(e.steadyOrigin).Abs() > initialJitter {
		e.steadyOrigin, e.steadyProbeCount = origin, 0
	}
	if e.idleProbeCount == 0 {
		e.candidateOrigin = origin
	}
	e.steadyProbeCount++
	e.idleProbeCount++
	if e.steadyProbeCount >= steadyBaseProbeCount {
		e.departureOrigin, e.idleProbeCount = origin, 0
	} else if e.idleProbeCount >= crossBaseProbeCount {
		e.departureOrigin, e.idleProbeCount = e.candidateOrigin, 0
	}
}

func (e *estimator) sampleServiceTime(packet *sentPacket, departure media.Instant, between []loggedPacket) {
	previousDeparture := e.departureOrigin.Add(e.lastArrival)
	start, size := e.findBusyPeriod(previousDeparture, packet, between)
	sample := serviceSample{size, departure.Sub(start), departure}
	windowScale := max(float64(e.jitter)/float64(toleratedJitter), 1)
	isFollower := packet.sentAt.Sub(e.lastSentAt) < timeUnit
	e.observeService(sample.duration, e.trainRate.predictDuration(size), departure.Sub(packet.sentAt), isFollower, e.tuning.CrossThreshold)
	if isFollower {
		e.trainRate.addSample(sample, e.tuning, min(windowScale, maxTrainWindowScale))
	} else if packet.sentAt.Add(e.jitter) > previousDeparture {
		// Jitter does not cancel out for a packet that found the queue empty, which only bounds the rate.
		predicted := e.serviceRate.predictDuration(size)
		if sample.duration = min(max(predicted, sample.duration-e.jitter), sample.duration+e.jitter/4); sample.duration == predicted {
			return
		}
	}
	e.serviceRate.addSample(sample, e.tuning, windowScale)
}
