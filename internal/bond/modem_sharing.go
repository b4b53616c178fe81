package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
)

const (
	// fairnessQuantum is how many link bytes a sender may be ahead of a waiting one of the same class.
	fairnessQuantum = 4 << 10
	// maxFairnessCredit is how many link bytes a sender that was idle may make up for.
	maxFairnessCredit = 4 * fairnessQuantum
	// claimSlack is how late a waiting sender may be polled before the others ignore it.
	claimSlack = 20 * time.Millisecond
)

// trafficClass orders the traffic of a vehicle's senders, lowest priority first.
type trafficClass uint8

const (
	classNone trafficClass = iota
	classBackfill
	classLive
	classRequested
	classWatched
	classCount
)

// modemClaim says that a path has data of class that waits for room in the modem queue until expiresAt.
type modemClaim struct {
	class     trafficClass
	expiresAt media.Instant
}

// liveDemand is the frame bytes per second that a sender sends live, and their class.
type liveDemand struct {
	modemClaim
	rate float64
}

func (s *Sender) liveClass() trafficClass {
	if s.feedback.IsWatched {
		return classWatched
	}
	return classLive
}

// claimSendTime is FindSendTime among the senders of a vehicle. One that must give way fills the queue only to a
// depth that the other never lets it drain to, so priority is strict and yet the modem is not idle.
//
// If the other starves all the same, the two disagree about the base delay. The modem is then left idle briefly,
// which lets both measure it.
func (p *path) claimSendTime(now media.Instant, class trafficClass, queueTarget time.Duration) media.Instant {
	sendTime, ownTarget := now, queueTarget
	for _, other := range p.modem.paths {
		if other == p || now > other.claim.expiresAt || other.claim.class < class {
			continue
		}
		isHigher, lead := other.claim.class > class, p.servedBytes[class]-other.servedBytes[class]
		if isHigher || lead > fairnessQuantum {
			ownTarget = queueTarget / 2
		}
		if isHigher && now.Sub(other.lastDataAt) > p.tuning.QueueTarget || !isHigher && lead > maxFairnessCredit-fairnessQuantum {
			sendTime = max(sendTime, min(other.claim.expiresAt+1, p.busyUntil.Add(p.tuning.QueueTarget)))
		}
	}
	sendTime = max(sendTime, p.findSendTime(now, ownTarget))
	if sendTime > now && sendTime != media.Never && class > p.claim.class {
		p.claim = modemClaim{class, sendTime.Add(claimSlack)}
	}
	return sendTime
}

func (p *path) addServedBytes(packet *sentPacket) {
	class := classBackfill
	if packet.isLive {
		class = p.demand.class
	} else if packet.isRequested {
		class = classRequested
	}
	p.servedBytes[class] = max(p.servedBytes[class], p.modem.servedBytes[class]-maxFairnessCredit) + int64(packet.Size)
	p.modem.servedBytes[class] = max(p.modem.servedBytes[class], p.servedBytes[class])
}

// limitBaseDelay lends a path the base delay of its last session and of the modem's other paths until it has confirmed its own. A
// session that starts behind their queue would otherwise take that queue for base delay, and keep it full.
// The bound is computed anew each time, because later acks correct clockOrigin.
func (p *path) limitBaseDelay(clockOrigin media.Instant) {
	if p.IsBaseConfirmed {
		return
	}
	if p.DepartureOrigin = p.MeasuredOrigin; p.inheritedDelay > 0 {
		const longerRouteAllowance = 20 * time.Millisecond
		p.DepartureOrigin = max(p.DepartureOrigin, clockOrigin.Add(-p.inheritedDelay-longerRouteAllowance))
	}
	for _, other := range p.modem.paths {
		if other == p || !other.HasBase || other.isStalled {
			continue
		}
		delay := other.baseDelay()
		if !other.IsBaseConfirmed { // A path lends only what it has measured, so that no error passes on.
			delay += other.DepartureOrigin.Sub(other.MeasuredOrigin)
		}
		p.DepartureOrigin = max(p.DepartureOrigin, clockOrigin.Add(-delay))
	}
}

// divideGoodput sets each path's goodput to the part of its modem's that this sender's live data can get.
func (s *Sender) divideGoodput(now media.Instant) {
	demand := liveDemand{modemClaim{s.liveClass(), now.Add(time.Second)}, s.sumHigherRates(now, nil)}
	total, linkRate := 0.0, 0.0
	for _, p := range s.paths {
		if p.demand = demand; !p.isStalled && !s.isIneligibleForLive(p) {
			total += p.modemGoodput
			linkRate += p.MeanRate
		}
	}
	for _, p := range s.paths {
		if total > 0 {
			p.share = p.findFairRate(now, total) / total
			p.NeededShare = s.tuning.CrossHeadroom * max(p.modem.sumLiveDemand(now), s.estimateMainRate()) / linkRate
		}
		p.goodput = p.modemGoodput * p.share
	}
}

// findFairRate returns the max-min fair part of capacity for a sender that requests all of it, after the higher classes.
func (p *path) findFairRate(now media.Instant, capacity float64) float64 {
	for fairRate := 0.0; ; {
		remaining, contenderCount := capacity, 1.0
		for _, other := range p.modem.paths {
			switch demand := other.demand; {
			case other == p || now > demand.expiresAt || demand.class < p.demand.class:
			case demand.class > p.demand.class || demand.rate <= fairRate:
				remaining -= demand.rate
			default:
				contenderCount++
			}
		}
		if remaining/contenderCount <= fairRate {
			return max(fairRate, min(estimate.MinRate, capacity))
		}
		fairRate = remaining / contenderCount
	}
}

// sumLiveDemand returns the frame bytes per second that all senders on the modem send live, over all of their paths.
func (m *Modem) sumLiveDemand(now media.Instant) float64 {
	total := 0.0
	for _, p := range m.paths {
		if now <= p.demand.expiresAt {
			total += p.demand.rate
		}
	}
	return total
}
