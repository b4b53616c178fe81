package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// Rates are in link bytes per second.
	initialRate = 125_000
	minRate     = 2_000
	maxRate     = 50_000_000
	// maxServiceTime caps one sample, so that a pause of the link does not dominate the estimate.
	maxServiceTime = 150 * time.Millisecond
	// maxRateRise caps the rate at that multiple of its slow average, because packets that waited
	// for a paused node arrive together.
	maxRateRise = 2.5
	// minBusyTime keeps a few packets that jitter compressed from implying a huge rate.
	minBusyTime = 3 * time.Millisecond

	initialJitter = 5 * time.Millisecond
	// toleratedJitter is the jitter above which the rate averages over proportionally more samples.
	toleratedJitter = 15 * time.Millisecond
	maxJitter       = 400 * time.Millisecond
	// minIdleGap is the arrival gap before a probe which shows that it did not wait in the queue.
	minIdleGap = 10 * time.Millisecond
	// baseProbeCount is the number of such probes after which the base delay may rise.
	baseProbeCount = 3
	// minDelayStep is the rise in a probe's delay, beyond jitter, that suggests a new base delay.
	minDelayStep = 15 * time.Millisecond
)

// estimator derives a path's capacity and base delay from packet arrival times.
//
// It models the path as a FIFO queue followed by a fixed delay. A packet's service time is its
// departure minus the later of its sending and the previous departure, and capacity is bytes over
// service time. This needs no saturation, and loss does not affect it.
type estimator struct {
	tuning *Tuning
	rate   float64
	// meanRate is a slow average of rate, from which rate restarts after a step in delay.
	meanRate float64
	// sampledBytes and busySeconds are the decaying sums whose ratio is rate.
	sampledBytes, busySeconds float64
	sampledAt                 media.Instant

	// departureOrigin plus an arrival's session time is when the packet left the queue, on the
	// sender's clock. It combines the base delay with the offset between the clocks.
	departureOrigin media.Instant
	hasBase         bool
	lastArrival     time.Duration
	lastProbeOrigin media.Instant
	lastSentAt      media.Instant
	jitter          time.Duration

	// candidateOrigin is the departureOrigin implied by the packets since idleProbeCount was zero.
	candidateOrigin media.Instant
	idleProbeCount  int
}

func newEstimator(tuning *Tuning) estimator {
	return estimator{tuning: tuning, rate: initialRate, meanRate: initialRate, jitter: initialJitter, sampledAt: distantPast}
}

func (e *estimator) predictServiceTime(size int) time.Duration {
	return time.Duration(float64(size) * float64(time.Second) / e.rate)
}

// restartRate replaces the estimate, and lets the next sample replace it in turn.
func (e *estimator) restartRate(rate float64) { e.rate, e.sampledBytes, e.busySeconds = rate, 0, 0 }

func (e *estimator) lastDeparture() media.Instant {
	if !e.hasBase {
		return distantPast
	}
	return e.departureOrigin.Add(e.lastArrival)
}

// suspectsDelayStep reports whether more probes would confirm or refute a higher base delay.
func (e *estimator) suspectsDelayStep() bool {
	return e.idleProbeCount > 0 && e.departureOrigin.Sub(e.candidateOrigin) > e.jitter+minDelayStep
}

// observeArrival takes a packet that arrived in order. isConsecutive says that its predecessor did too.
func (e *estimator) observeArrival(packet *sentPacket, arrivedAt time.Duration, isConsecutive bool) {
	origin := packet.sentAt.Add(-arrivedAt)
	if !e.hasBase {
		e.departureOrigin, e.hasBase, e.idleProbeCount, isConsecutive = origin, true, 0, false
	}
	e.departureOrigin, e.candidateOrigin = max(e.departureOrigin, origin), max(e.candidateOrigin, origin)
	if packet.isProbe && packet.queuedBytes == 0 {
		e.sampleJitter(origin)
	}
	switch {
	case !isConsecutive:
	case !packet.isProbe:
		e.sampleServiceTime(packet, e.departureOrigin.Add(arrivedAt))
	case arrivedAt-e.lastArrival >= max(minIdleGap, e.jitter, 3*e.predictServiceTime(probeSize)):
		e.observeIdleProbe(origin)
	}
	e.lastArrival, e.lastSentAt = arrivedAt, packet.sentAt
}

// sampleJitter estimates the width of the delay's distribution, which for a uniform one is three
// times the mean difference between two probes. The cap keeps one step in delay from counting much.
func (e *estimator) sampleJitter(origin media.Instant) {
	difference := min(origin.Sub(e.lastProbeOrigin).Abs(), e.jitter+initialJitter)
	e.jitter = min(e.jitter+(3*difference+timeUnit-e.jitter)/8, maxJitter)
	e.lastProbeOrigin = origin
}

// observeIdleProbe lets the base delay rise. Only a probe that found the queue empty can tell a
// longer path from a longer queue.
func (e *estimator) observeIdleProbe(origin media.Instant) {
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

func (e *estimator) sampleServiceTime(packet *sentPacket, departure media.Instant) {
	previousDeparture := e.lastDeparture()
	serviceTime := departure.Sub(max(previousDeparture, packet.sentAt))
	wasQueued := packet.sentAt.Add(e.jitter) <= previousDeparture || packet.sentAt.Sub(e.lastSentAt) < timeUnit
	predicted := e.predictServiceTime(int(packet.size))
	if !wasQueued {
		// Jitter does not cancel out for the first packet of a train, which only bounds the rate.
		if serviceTime = min(max(predicted, serviceTime-e.jitter), serviceTime+e.jitter/4); serviceTime == predicted {
			return
		}
	}
	serviceTime = min(max(serviceTime, 0), max(maxServiceTime, 2*predicted))
	elapsed := max(departure.Sub(e.sampledAt), 0)
	windowShare := float64(elapsed)/float64(e.tuning.RateWindow) + float64(serviceTime)/float64(e.tuning.RateBusyWindow)
	decay := 1 / (1 + windowShare*min(float64(toleratedJitter)/float64(e.jitter), 1))
	e.sampledAt = departure
	e.sampledBytes = e.sampledBytes*decay + float64(packet.size)
	e.busySeconds = e.busySeconds*decay + toSeconds(serviceTime)
	e.rate = min(max(e.sampledBytes/max(e.busySeconds, toSeconds(minBusyTime)), minRate), maxRateRise*max(e.meanRate, initialRate), maxRate)
	e.meanRate += (e.rate - e.meanRate) * min(toSeconds(max(min(elapsed, 50*time.Millisecond), serviceTime)), 0.5)
}

// toSeconds is Duration.Seconds without its integer divisions.
func toSeconds(duration time.Duration) float64 { return float64(duration) * 1e-9 }
