package estimate

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// BackgroundLoss is the loss ratio up to which the scheduler treats paths alike.
	BackgroundLoss = 0.03
	// The bucket filter runs from a loss ratio of filterStartLoss, over about lossWindowPackets, until the
	// ratio is below BackgroundLoss and no policer is in evidence.
	filterStartLoss   = 0.08
	lossWindowPackets = 100
	// Evidence is the log-likelihood ratio of a token bucket over random loss. A policer is assumed from
	// policerEvidence on, until the evidence is back at zero.
	maxEvidence = 40
	// outcomeTimeout is how long the policer waits for one sender's acks after another's have passed them.
	outcomeTimeout = 300 * time.Millisecond
)

// Policer detects a token bucket that drops a modem's packets, and predicts its tokens.
type Policer struct {
	// NextIndex is the first packet whose outcome has not been observed.
	NextIndex  LogIndex
	randomLoss randomLossModel
	delivered  movingRate
	filter     *bucketFilter // nil while there is little loss
	evidence   float64

	isDetected bool
	// bucket is the estimate for the instant bucketAt, after all packets sent so far.
	bucket   tokenBucket
	bucketAt media.Instant
}

// ObserveOutcomes takes the outcomes that have become known, in the order of sending.
func (p *Policer) ObserveOutcomes(log *PacketLog, tuning *Tuning) {
	p.NextIndex = max(p.NextIndex, log.first)
	start := p.NextIndex
	for _, packet := range log.ListRange(start, log.End()) {
		if packet.outcome == outcomePending && log.resolvedUntil.Sub(packet.SentAt) < outcomeTimeout {
			break
		}
		if p.NextIndex++; packet.outcome == OutcomeDelivered || packet.outcome == OutcomeLost {
			p.observePacket(packet, tuning)
		}
	}
	if p.isDetected && p.NextIndex > start {
		p.bucket, p.bucketAt = p.filter.estimateBucket(), p.filter.updatedAt
		for _, packet := range log.ListRange(p.NextIndex, log.End()) {
			p.TakeTokens(packet.SentAt, packet.Size)
		}
	}
}

func (p *Policer) observePacket(packet LoggedPacket, tuning *Tuning) {
	randomLikelihood := p.randomLoss.observeOutcome(packet.outcome == OutcomeLost)
	if packet.outcome == OutcomeDelivered {
		p.delivered.addBytes(packet.SentAt, packet.Size)
	}
	if p.filter == nil {
		if p.randomLoss.ratio() < filterStartLoss {
			return
		}
		p.filter = newBucketFilter(packet.SentAt, p.delivered.rate(), tuning.PolicerDrift)
	}
	likelihood := p.filter.observePacket(packet, p.delivered.rate())
	p.evidence = min(max(p.evidence+math.Log(likelihood/randomLikelihood), 0), maxEvidence)
	p.isDetected = p.evidence >= tuning.PolicerEvidence || p.isDetected && p.evidence > 0
	if p.evidence == 0 && p.randomLoss.ratio() < BackgroundLoss {
		p.filter = nil
	}
}

// TakeTokens charges a packet of size link bytes.
func (p *Policer) TakeTokens(now media.Instant, size int32) {
	if p.isDetected {
		p.bucket.fill(now.Sub(p.bucketAt).Seconds())
		p.bucket.tokens = max(p.bucket.tokens-float64(size), 0)
		p.bucketAt = now
	}
}

// FindSendTime returns when a packet of size bytes conforms, and leaves reservedShare of the rest of the bucket.
func (p *Policer) FindSendTime(size int, reservedShare float64) media.Instant {
	if !p.isDetected {
		return DistantPast
	}
	neededTokens := float64(size) + (p.bucket.size-float64(size))*reservedShare
	return p.bucketAt.Add(toDuration((neededTokens - p.bucket.tokens) / p.bucket.rate))
}

// LimitRate returns the lower of rate and a detected policer's rate.
func (p *Policer) LimitRate(rate float64) float64 {
	if p.isDetected {
		return min(rate, p.bucket.rate)
	}
	return rate
}

// randomLossModel is the hypothesis that loss comes in bursts that do not depend on what is sent: a
// Gilbert model, fitted to the recent packets.
type randomLossModel struct {
	// Both decaying counts are indexed by state: 1 after a lost packet, else 0.
	packetCounts, lossCounts [2]float64
	state                    int
}

func (m *randomLossModel) ratio() float64 {
	return (m.lossCounts[0] + m.lossCounts[1]) / lossWindowPackets
}

// observeOutcome returns the probability that the model gave to the outcome.
func (m *randomLossModel) observeOutcome(isLost bool) float64 {
	priorLosses, priorPackets := [2]float64{0.2, 2}, [2]float64{2, 3}
	lossProbability := (m.lossCounts[m.state] + priorLosses[m.state]) / (m.packetCounts[m.state] + priorPackets[m.state])
	for state := range m.packetCounts {
		m.packetCounts[state] *= 1 - 1.0/lossWindowPackets
		m.lossCounts[state] *= 1 - 1.0/lossWindowPackets
	}
	m.packetCounts[m.state]++
	if !isLost {
		m.state = 0
		return 1 - lossProbability
	}
	m.lossCounts[m.state]++
	m.state = 1
	return lossProbability
}

// movingRate is the bytes per second of about the last half second.
type movingRate struct {
	bytes     float64
	updatedAt media.Instant
}

const movingRateSeconds = 0.5

func (r *movingRate) rate() float64 { return r.bytes / movingRateSeconds }

func (r *movingRate) addBytes(now media.Instant, size int32) {
	r.bytes = r.bytes/(1+now.Sub(r.updatedAt).Abs().Seconds()/movingRateSeconds) + float64(size)
	r.updatedAt = now
}
