package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// typicalHeaderSize is the plaintext of a data packet that is not frame bytes.
	typicalHeaderSize     = codec.UplinkHeaderSize + 12
	maxFragmentsPerPacket = 6
	maxPacketsInFlight    = codec.MaxPacketsInFlight
	initialDelay          = 150 * time.Millisecond
)

type sentFragment struct {
	frame *outgoingFrame
	bytes codec.ByteRange
}

// sentPacket is the record of a packet whose outcome is not yet known.
type sentPacket struct {
	estimate.Packet
	// departure is when the packet is predicted to leave the modem queue.
	departure media.Instant
	// overtakenAt is the session time at which a later packet arrived before this one.
	overtakenAt      time.Duration
	fragments        [maxFragmentsPerPacket]sentFragment
	port             PortIndex
	fragmentCount    uint8
	isLive, isResend bool
	isRequested      bool
	// isPortProbe marks a probe that tests its source port, in a stall or a trial.
	isPortProbe bool
	// isRedundant says that another packet or the send queue is responsible for the fragments.
	isRedundant     bool
	isAcked, isLost bool
}

// path is the sender's state for one modem.
type path struct {
	id     wire.PathID
	modem  *Modem
	tuning *Tuning
	estimate.Estimator
	estimate.ReorderTracker
	portSearch
	mtu             estimate.MTUDetector
	queueLimit      estimate.QueueLimiter
	lossRatio       float64
	lossSampleCount int
	meter           rateMeter
	backfillPacer   backfillPacer

	// claim and demand are what the modem's other paths know of this one.
	claim  modemClaim
	demand liveDemand
	// servedBytes is the path's virtual time in the fair queueing of each class.
	servedBytes [classCount]int64
	// replayStart follows the newest packet that is known to have left the modem queue.
	replayStart estimate.LogIndex

	// sent describes consecutive packet numbers from firstNumber on.
	sent        fifo.Queue[sentPacket]
	firstNumber wire.PacketNumber
	// ackedEnd is one more than the highest acknowledged packet number.
	ackedEnd wire.PacketNumber
	// sampledEnd is one more than the number of the last packet that the estimator took.
	sampledEnd wire.PacketNumber
	// sampledLogEnd follows that packet in the modem's log.
	sampledLogEnd estimate.LogIndex
	// hasLivePackets says that live data was sent since the last reinjection.
	hasLivePackets bool
	// isStallSpurious says that the ack being processed showed the overdue packets late, not lost.
	isStallSpurious bool
	// holdsProbes says that the modem queued the probes of the latest long stall. Fast probes would only lengthen that queue.
	holdsProbes bool
	// lateAllowance delays stalls and reinjection after spurious stalls. pauseAllowance is the part of it that pauses of the owner have added.
	lateAllowance, pauseAllowance time.Duration
	// predictionError is how wrong a predicted arrival may be because the capacity estimate is old.
	predictionError time.Duration
	// isUnwatched and isInShortage, the result of hasLowestLimit, are as of the newest ack.
	isUnwatched, isInShortage bool
	// hasProgress says that the ack being processed raised ackedEnd.
	hasProgress bool

	// delay is the time from a packet's departure to its arrival in mapped time (see sessionClock):
	// the round-trip time out on this path and back on the fastest.
	delay time.Duration
	// inheritedDelay is the baseDelay of an earlier session that has just ended, or zero.
	inheritedDelay time.Duration
	// modemGoodput is the frame bytes per second that the modem can deliver for the whole vehicle.
	// This sender's live data can get goodput, which is share of it.
	modemGoodput, goodput, share float64
	// costPenalty keeps live data off a metered path while an unmetered one delivers it in time.
	costPenalty time.Duration
	// packetTime is the service time of a full packet, and lossPenalty the expected delay of repairs.
	packetTime, lossPenalty time.Duration
	// worstDelay is how long a packet sent into an empty queue may take to be acked or found lost.
	worstDelay time.Duration
	// busyUntil is when the modem queue is predicted to be empty.
	busyUntil media.Instant
	// oldestDeparture is the predicted departure of the first packet in flight, or media.Never.
	oldestDeparture media.Instant

	// A stalled path carries only probes. isDown marks a stall that has lasted until a rebind.
	isStalled, isDown  bool
	wasAcked           bool
	upSince, stalledAt media.Instant
	nextRebind         media.Instant
	rebindCount        int
	handshakeAt        media.Instant
	lastTrialPort      PortIndex
	// isOrdered is the value of Sender.SetPathOrdered.
	isOrdered bool
	// hasMissedHandshake says that the latest stall began with the session, on a path that worked before.
	hasMissedHandshake bool
	// isAbandoned says that the latest stall began with Sender.AbandonPort, so the link is not its cause.
	isAbandoned bool

	// isDormant says that the path is not in Sender.paths. needsProbe is set when it returns there.
	isDormant, needsProbe bool
	// needsAck says that the path has had no ack since an idle sender's primary path stalled.
	needsAck bool

	lastPacketAt, lastProbeAt, lastDataAt media.Instant
	// pendingPaddingCount is the rest of a capacity probe.
	pendingPaddingCount int
}

func newPath(now media.Instant, id wire.PathID, modem *Modem, tuning *Tuning) *path {
	p := &path{
		id:            id,
		modem:         modem,
		Estimator:     estimate.NewEstimator(&tuning.Estimator),
		tuning:        tuning,
		queueLimit:    estimate.NewQueueLimiter(),
		backfillPacer: backfillPacer{share: 1, sentAt: now, periodEnd: now},
		share:         1,
		delay:         initialDelay,
		upSince:       now,
		handshakeAt:   estimate.DistantPast,
	}
	p.meter.periodStart = now
	p.updateCosts()
	p.startSession(now)
	return p
}

// startSession forgets the packets and the clock of the previous session, and keeps the estimates.
func (p *path) startSession(now media.Instant) {
	p.sent.DropFirst(p.sent.Len())
	if now.Sub(p.LastSentAt) > staleEstimateAge {
		p.inheritedDelay = 0
	} else if p.HasBase {
		p.inheritedDelay = p.baseDelay()
	}
	// The late acks that raised lateAllowance were the previous owner's.
	p.firstNumber, p.ackedEnd, p.HasBase, p.lateAllowance, p.pauseAllowance = 0, 0, false, 0, 0
	p.busyUntil, p.oldestDeparture = now, media.Never
	p.replayStart, p.sampledLogEnd = p.modem.log.End(), p.modem.log.End()
	p.lastPacketAt, p.lastProbeAt, p.lastDataAt = estimate.DistantPast, estimate.DistantPast, now
	// A dormant path may have been left out of the handshake. Its keepalive, which is due now, tests it.
	isSpared := p.isDormant && !p.isStalled
	// A path that missed the handshake has been silent for a round trip already.
	p.markStalled(now, now.Add(-p.delay))
	p.isStalled, p.isDown = !p.hasRecentHandshake(now) && !isSpared, false
	p.hasMissedHandshake, p.needsAck = p.isStalled && p.wasAcked, false
	if p.isSearching = p.hasMissedHandshake; !p.isSearching {
		p.portSearch = portSearch{port: p.port}
	}
}

func (p *path) nextNumber() wire.PacketNumber { return p.firstNumber + wire.PacketNumber(p.sent.Len()) }

// packetsInFlight returns the packets after the highest acknowledged one.
func (p *path) packetsInFlight() []sentPacket {
	return p.sent.Items()[max(p.ackedEnd, p.firstNumber)-p.firstNumber:]
}

// baseDelay is delay without the wait behind cross traffic.
func (p *path) baseDelay() time.Duration { return max(p.delay-p.CrossDelay, 0) }

// capacity returns the link bytes per second that the modem carries for the vehicle.
func (p *path) capacity() float64 { return p.modem.policer.LimitRate(p.Rate) }

// updateCosts recomputes the figures that the scheduler reads for every packet.
func (p *path) updateCosts() {
	size := p.mtu.PacketSize()
	p.modemGoodput = p.capacity() * (1 - p.lossRatio) * float64(size-typicalHeaderSize) / float64(size+codec.LinkOverhead)
	p.goodput = p.modemGoodput * p.share
	p.packetTime = p.PredictServiceTime(size + codec.LinkOverhead)
	lossOdds := max(p.lossRatio-estimate.BackgroundLoss, 0) / max(1-p.lossRatio, 0.1)
	p.lossPenalty = time.Duration(float64(p.tuning.LossPenalty) * lossOdds)
	attemptDelay := p.delay + 2*(p.Jitter+p.packetTime)
	p.worstDelay = attemptDelay + time.Duration(float64(attemptDelay+p.lateAllowance)*lossBurstLength*lossOdds)
}

// forecastBytes returns the frame bytes beyond those in flight that can arrive by deadline.
func (p *path) forecastBytes(now, deadline media.Instant) float64 {
	return p.goodput * max(deadline.Sub(max(now, p.busyUntil))-p.delay, 0).Seconds()
}

// predictArrival returns when a full packet sent now would arrive, with its penalties.
func (p *path) predictArrival(now media.Instant) media.Instant {
	return max(now, p.busyUntil).Add(p.packetTime + p.delay + p.lossPenalty + p.costPenalty + p.computeLoadPenalty())
}

// computeLoadPenalty spreads the load over paths whose predictions are uncertain, which leaves each more headroom.
func (p *path) computeLoadPenalty() time.Duration {
	weight := p.tuning.LoadPenalty * p.predictionError.Seconds()
	packetTime := p.packetTime
	if p.HasCrossTraffic {
		weight += p.tuning.CrossLoadPenalty
		packetTime = p.TrainRate.PredictDuration(p.mtu.PacketSize() + codec.LinkOverhead)
	}
	return time.Duration(weight * float64(len(p.packetsInFlight())) * float64(packetTime))
}

// selectLiveQueueTarget allows a longer queue where the predicted one is imprecise, so that the modem is not left idle.
// A sender with a lossy path keeps shorter queues, since every round of repair passes them, unless the vehicle's other
// senders would then take the modem.
func (p *path) selectLiveQueueTarget(hasLossyPath bool) time.Duration {
	target := p.tuning.QueueTarget
	if hasLossyPath && len(p.modem.paths) == 1 {
		target /= 2
	}
	return min(max(p.Jitter, p.CrossDelay, target), 2*p.tuning.QueueTarget)
}

// findSendTime returns now if the modem queue is within queueTarget. Otherwise it returns when the
// queue has room for several packets, so that one wake-up sends them all. A policer's bucket
// counts as a queue of Tuning.QueueTarget, so a lower queueTarget leaves tokens for more urgent data.
func (p *path) findSendTime(now media.Instant, queueTarget time.Duration) media.Instant {
	if p.isStalled || len(p.packetsInFlight()) >= maxPacketsInFlight {
		return media.Never
	}
	usableShare := p.tuning.BucketShare * min(float64(queueTarget)/float64(p.tuning.QueueTarget), 1)
	sendTime := max(now, p.modem.policer.FindSendTime(p.mtu.PacketSize()+codec.LinkOverhead, 1-usableShare))
	queueTarget = min(queueTarget, p.PredictServiceTime(p.queueLimit.Limit))
	if p.busyUntil.Sub(now) <= queueTarget {
		return sendTime
	}
	return max(sendTime, p.busyUntil.Add(-queueTarget*2/3))
}

func (p *path) recordPacket(now media.Instant, packet *sentPacket) {
	p.selectPort(packet.IsProbe)
	packet.SentAt, packet.port = now, p.getSendingPort()
	packet.isPortProbe = packet.IsProbe && (p.isStalled || packet.port != p.port)
	packet.QueuedBytes = int32(min(p.Rate*max(p.busyUntil.Sub(now), 0).Seconds(), estimate.MaxQueueLimit))
	packet.LogIndex = p.modem.addPacket(now, packet.Size)
	packet.departure = p.busyUntil
	p.sent.Push(*packet)
	p.oldestDeparture = min(p.oldestDeparture, p.busyUntil)
	p.addServedBytes(packet)
	if packet.fragmentCount > 0 && !packet.isLive && !packet.isRequested {
		p.backfillPacer.addPacket(now, p.TrainRate.PredictDuration(int(packet.Size)))
	}
	p.lastPacketAt, p.hasLivePackets = now, p.hasLivePackets || packet.isLive
	p.meter.addBytes(now, int(packet.Size))
}

// predictDepartures replays the packets in flight through the queue model. A packet that had not
// arrived by reportedUntil cannot have departed earlier than delay before that.
func (p *path) predictDepartures(reportedUntil media.Instant) {
	p.busyUntil, p.oldestDeparture = p.LastDeparture(), media.Never
	packets := p.packetsInFlight()
	next := p.replayStart
	for index := range packets {
		p.replayPackets(next, packets[index].LogIndex)
		next = packets[index].LogIndex + 1
		p.busyUntil = max(p.busyUntil, packets[index].SentAt).Add(p.PredictServiceTime(int(packets[index].Size)))
		// A probe that has probably met a dead edge is never overdue.
		if p.oldestDeparture == media.Never && (!packets[index].isPortProbe || !p.suspectsDeadEdge(&packets[index])) {
			p.oldestDeparture = p.busyUntil
			p.busyUntil = max(p.busyUntil, reportedUntil.Add(-p.delay-p.Jitter-p.getRepairAllowance()))
		}
		packets[index].departure = p.busyUntil
	}
	p.replayPackets(next, p.modem.log.End())
}

// replayPackets adds the other senders' packets at [start, end) to the queue model.
func (p *path) replayPackets(start, end estimate.LogIndex) {
	for _, packet := range p.modem.log.ListRange(start, end) {
		p.busyUntil = max(p.busyUntil, packet.SentAt).Add(p.PredictServiceTime(int(packet.Size)))
	}
}
