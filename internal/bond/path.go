package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// linkOverhead is what a link carries per packet beside the plaintext, with IPv4 and UDP headers.
	linkOverhead = wire.PacketOverhead + 28
	// typicalHeaderSize is the plaintext of a data packet that is not frame bytes.
	typicalHeaderSize     = uplinkHeaderSize + 12
	maxFragmentsPerPacket = 6
	maxPacketsInFlight    = 4096
	initialDelay          = 150 * time.Millisecond
	// backgroundLoss is the loss ratio up to which the scheduler treats paths alike.
	backgroundLoss = 0.03
)

type sentFragment struct {
	frame *outgoingFrame
	bytes byteRange
}

// sentPacket is the record of a packet whose fate is not yet known.
type sentPacket struct {
	sentAt media.Instant
	// departure is when the packet is predicted to leave the modem queue.
	departure media.Instant
	// overtakenAt is the session time at which a later packet arrived before this one.
	overtakenAt time.Duration
	logIndex    logIndex
	// size is in link bytes, and queuedBytes is the predicted modem queue that the packet joined.
	size, queuedBytes int32
	fragments         [maxFragmentsPerPacket]sentFragment
	port              PortIndex
	fragmentCount     uint8
	isProbe, isLive   bool
	// isPortProbe marks a probe that tests its source port, in a stall or a trial.
	isPortProbe bool
	// isRedundant says that another packet or the send queue is responsible for the fragments.
	isRedundant     bool
	isAcked, isLost bool
}

// path is the sender's state for one modem.
type path struct {
	id    wire.PathID
	modem *Modem
	estimator
	reorderTracker
	portSearch
	mtu             mtuDetector
	queueLimit      queueLimiter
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
	replayStart logIndex

	// sent describes consecutive packet numbers from firstNumber on.
	sent        queue[sentPacket]
	firstNumber wire.PacketNumber
	// ackedEnd is one more than the highest acknowledged packet number.
	ackedEnd wire.PacketNumber
	// sampledEnd is one more than the number of the last packet that the estimator took.
	sampledEnd wire.PacketNumber
	// hasLivePackets says that live data was sent since the last reinjection.
	hasLivePackets bool
	// isStallSpurious says that the ack being processed showed the overdue packets late, not lost.
	isStallSpurious bool
	// holdsProbes says that the modem queued the probes of the latest long stall. Fast probes would only lengthen that queue.
	holdsProbes bool
	// lateAllowance delays stalls and reinjection after spurious stalls.
	lateAllowance time.Duration
	// predictionError is how wrong a predicted arrival may be because the capacity estimate is old.
	predictionError time.Duration
	// isUnwatched is from the newest ack.
	isUnwatched bool
	// hasProgress says that the ack being processed raised ackedEnd.
	hasProgress bool

	// delay is the time from a packet's departure to its arrival in mapped time (see sessionClock):
	// the round-trip time out on this path and back on the fastest.
	delay time.Duration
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
	// hasMissedHandshake says that the latest stall began with the session, on a path that worked before.
	hasMissedHandshake bool

	lastPacketAt, lastProbeAt, lastDataAt media.Instant
	// trainLength is the number of packets that were sent at lastPacketAt.
	trainLength int
	// pendingPaddingCount is the rest of a capacity probe.
	pendingPaddingCount int
}

func newPath(now media.Instant, id wire.PathID, modem *Modem, tuning *Tuning) *path {
	p := &path{
		id:            id,
		modem:         modem,
		estimator:     newEstimator(tuning),
		queueLimit:    newQueueLimiter(),
		backfillPacer: backfillPacer{share: 1, sentAt: now, periodEnd: now},
		share:         1,
		delay:         initialDelay,
		upSince:       now,
		handshakeAt:   distantPast,
	}
	p.meter.periodStart = now
	p.updateCosts()
	p.startSession(now)
	return p
}

// startSession forgets the packets and the clock of the previous session, and keeps the estimates.
func (p *path) startSession(now media.Instant) {
	p.sent.dropFirst(p.sent.len())
	p.firstNumber, p.ackedEnd, p.hasBase = 0, 0, false
	p.busyUntil, p.oldestDeparture = now, media.Never
	p.replayStart = p.modem.log.end()
	p.lastPacketAt, p.lastProbeAt, p.lastDataAt = distantPast, distantPast, now
	// A path that missed the handshake has been silent for a round trip already.
	p.markStalled(now, now.Add(-p.delay))
	p.isStalled, p.isDown = !p.hasRecentHandshake(now), false
	p.hasMissedHandshake = p.isStalled && p.wasAcked
	if p.isSearching = p.hasMissedHandshake; !p.isSearching {
		p.portSearch = portSearch{port: p.port}
	}
}

func (p *path) nextNumber() wire.PacketNumber { return p.firstNumber + wire.PacketNumber(p.sent.len()) }

// packetsInFlight returns the packets after the highest acknowledged one.
func (p *path) packetsInFlight() []sentPacket {
	return p.sent.items()[max(p.ackedEnd, p.firstNumber)-p.firstNumber:]
}

// baseDelay is delay without the wait behind cross traffic.
func (p *path) baseDelay() time.Duration { return max(p.delay-p.crossDelay, 0) }

// capacity returns the link bytes per second that the modem carries for the vehicle.
func (p *path) capacity() float64 { return p.modem.policer.limitRate(p.rate) }

// updateCosts recomputes the figures that the scheduler reads for every packet.
func (p *path) updateCosts() {
	size := p.mtu.packetSize()
	p.modemGoodput = p.capacity() * (1 - p.lossRatio) * float64(size-typicalHeaderSize) / float64(size+linkOverhead)
	p.goodput = p.modemGoodput * p.share
	p.packetTime = p.predictServiceTime(size + linkOverhead)
	p.lossPenalty = time.Duration(float64(p.tuning.LossPenalty) * max(p.lossRatio-backgroundLoss, 0) / max(1-p.lossRatio, 0.1))
	p.worstDelay = p.delay + 2*(p.jitter+p.packetTime+p.lossPenalty)
}

// forecastBytes returns the frame bytes beyond those in flight that can arrive by deadline.
func (p *path) forecastBytes(now, deadline media.Instant) float64 {
	return p.goodput * toSeconds(max(deadline.Sub(max(now, p.busyUntil))-p.delay, 0))
}

// predictArrival returns when a full packet sent now would arrive, with its penalties.
func (p *path) predictArrival(now media.Instant) media.Instant {
	return max(now, p.busyUntil).Add(p.packetTime + p.delay + p.lossPenalty + p.costPenalty + p.computeLoadPenalty())
}

// computeLoadPenalty spreads the load over paths whose predictions are uncertain, which leaves each more headroom.
func (p *path) computeLoadPenalty() time.Duration {
	weight := p.tuning.LoadPenalty * toSeconds(p.predictionError)
	packetTime := p.packetTime
	if p.hasCrossTraffic {
		weight += p.tuning.CrossLoadPenalty
		packetTime = p.trainRate.predictDuration(p.mtu.packetSize() + linkOverhead)
	}
	return time.Duration(weight * float64(len(p.packetsInFlight())) * float64(packetTime))
}

// findSendTime returns now if the modem queue is within queueTarget. Otherwise it returns when the
// queue has room for several packets, so that one wake-up sends them all. A policer's bucket
// counts as a queue of Tuning.QueueTarget, so a lower queueTarget leaves tokens for more urgent data.
func (p *path) findSendTime(now media.Instant, queueTarget time.Duration) media.Instant {
	if p.isStalled || len(p.packetsInFlight()) >= maxPacketsInFlight {
		return media.Never
	}
	usableShare := p.tuning.BucketShare * float64(queueTarget) / float64(p.tuning.QueueTarget)
	sendTime := max(now, p.modem.policer.findSendTime(p.mtu.packetSize()+linkOverhead, 1-usableShare))
	queueTarget = min(queueTarget, p.predictServiceTime(p.queueLimit.limit))
	if p.busyUntil.Sub(now) <= queueTarget || p.needsFollower(now) {
		return sendTime
	}
	return max(sendTime, p.busyUntil.Add(-queueTarget*2/3))
}

// needsFollower reports whether the packet just sent would not measure the link unless another follows it.
func (p *path) needsFollower(now media.Instant) bool {
	return p.hasCrossTraffic && p.trainLength == 1 && now == p.lastDataAt
}

func (p *path) recordPacket(now media.Instant, packet *sentPacket) {
	p.selectPort(packet.isProbe)
	packet.sentAt, packet.port = now, p.getSendingPort()
	packet.isPortProbe = packet.isProbe && (p.isStalled || packet.port != p.port)
	packet.queuedBytes = int32(min(p.rate*toSeconds(max(p.busyUntil.Sub(now), 0)), maxQueueLimit))
	packet.logIndex = p.modem.addPacket(now, packet.size)
	packet.departure = p.busyUntil
	p.sent.push(*packet)
	p.oldestDeparture = min(p.oldestDeparture, p.busyUntil)
	p.addServedBytes(packet)
	if packet.fragmentCount > 0 && !packet.isLive {
		p.backfillPacer.addPacket(now, p.trainRate.predictDuration(int(packet.size)))
	}
	if p.trainLength++; now != p.lastPacketAt {
		p.trainLength = 1
	}
	p.lastPacketAt, p.hasLivePackets = now, p.hasLivePackets || packet.isLive
	p.meter.addBytes(now, int(packet.size))
}

// predictDepartures replays the packets in flight through the queue model. A packet that had not
// arrived by reportedUntil cannot have departed earlier than delay before that.
func (p *path) predictDepartures(reportedUntil media.Instant) {
	p.busyUntil, p.oldestDeparture = p.lastDeparture(), media.Never
	packets := p.packetsInFlight()
	next := p.replayStart
	for index := range packets {
		p.replayPackets(next, packets[index].logIndex)
		next = packets[index].logIndex + 1
		p.busyUntil = max(p.busyUntil, packets[index].sentAt).Add(p.predictServiceTime(int(packets[index].size)))
		// A probe that has probably met a dead edge is never overdue.
		if p.oldestDeparture == media.Never && (!packets[index].isPortProbe || !p.suspectsDeadEdge(&packets[index])) {
			p.oldestDeparture = p.busyUntil
			p.busyUntil = max(p.busyUntil, reportedUntil.Add(-p.delay-p.jitter-p.getLateAllowance()))
		}
		packets[index].departure = p.busyUntil
	}
	p.replayPackets(next, p.modem.log.end())
}

// replayPackets adds the other senders' packets at [start, end) to the queue model.
func (p *path) replayPackets(start, end logIndex) {
	for _, packet := range p.modem.log.listRange(start, end) {
		p.busyUntil = max(p.busyUntil, packet.sentAt).Add(p.predictServiceTime(int(packet.size)))
	}
}
