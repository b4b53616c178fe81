package receiver

import (
	"math/bits"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
	"example.com/fieldcam/internal/wire"
)

const (
	// minAckInterval limits the ack rate under heavy loss. A sender may request less, down to minRequestedAckInterval.
	minAckInterval          = 10 * time.Millisecond
	minRequestedAckInterval = 4 * time.Millisecond
	// outcomeDelay is long enough for an outcome to join an ack that traffic causes anyway.
	outcomeDelay = 100 * time.Millisecond
	// maxUnreportedArrivals is the count at which a fast path is acknowledged without delay.
	maxUnreportedArrivals = 64
	// ackPathTimeout is the silence after which a path is presumed down. Probes come more often.
	ackPathTimeout = codec.ProbeInterval + 100*time.Millisecond
)

func (r *Receiver) toSessionTime(instant media.Instant) time.Duration {
	return max(instant.Sub(r.start), 0)
}

func (r *Receiver) scheduleAck(deadline media.Instant) {
	r.ackDeadline = min(r.ackDeadline, max(deadline, r.lastAckAt.Add(minAckInterval)))
}

func (r *Receiver) recordArrival(now media.Instant, packet wire.Packet, header codec.UplinkHeader, status codec.ArrivalStatus) {
	log := r.paths[packet.Path]
	if log == nil {
		log = &arrivalLog{}
		r.paths[packet.Path], r.hasPath = log, true
	}
	log.lastPacketAt = now
	r.meters[packet.Path].addPacket(len(packet.Payload))
	r.ackPaths = header.AckPaths
	r.activePaths |= 1 << packet.Path

	delay := header.AckDelay
	if followsGap := log.record(packet.Number, codec.Arrival{Status: status, Time: int64(r.toSessionTime(now) / codec.TimeUnit)}); followsGap {
		r.meters[packet.Path].GapCount++
		delay = min(delay, log.ReorderWindow())
	}
	r.scheduleAck(now.Add(delay))
	if header.AckDelay >= minRequestedAckInterval {
		r.ackDeadline = min(r.ackDeadline, max(now.Add(delay), r.lastAckAt.Add(header.AckDelay)))
	}
	if log.unreportedCount() >= maxUnreportedArrivals {
		r.ackDeadline = min(r.ackDeadline, now)
	}
}

// selectAckPath rotates over the paths that the sender prefers and that are known to be up, so that
// a loss burst on one path does not take consecutive acks.
func (r *Receiver) selectAckPath(now media.Instant) wire.PathID {
	if r.wakePaths != 0 {
		path := wire.PathID(bits.TrailingZeros8(uint8(r.wakePaths)))
		r.wakePaths &^= 1 << path
		return path
	}
	bestPath, bestRank := r.lastAckPath, -1
	for step := range wire.PathID(wire.MaxPaths) {
		path := (r.lastAckPath + 1 + step) % wire.MaxPaths
		log := r.paths[path]
		if log == nil {
			continue
		}
		rank := 0
		if r.activePaths.Contains(path) {
			rank++
		}
		if r.ackPaths.Contains(path) && now.Sub(log.lastPacketAt) < ackPathTimeout {
			rank += 2
		}
		// The paths of an idle sender are all silent for long, and the one that carries its heartbeats is the likeliest to work.
		if rank > bestRank || bestRank == 0 && log.lastPacketAt > r.paths[bestPath].lastPacketAt {
			bestPath, bestRank = path, rank
		}
	}
	r.lastAckPath = bestPath
	return bestPath
}

func (r *Receiver) appendAck(now media.Instant, buffer []byte) []byte {
	if r.ackDeadline, r.lastAckAt, r.activePaths = media.Never, now, 0; r.wakePaths != 0 {
		r.ackDeadline = now
	}
	outcomes := r.outcomes.fillWindow()
	header := codec.AckHeader{
		Demand:            r.demand,
		SentAt:            r.toSessionTime(now),
		FirstOutcomeIndex: r.outcomes.firstIndex,
		OutcomeCount:      len(outcomes),
	}
	header.LiveCredit, header.BackfillCredit = r.frames.computeCredits()
	buffer = header.Append(buffer)
	for _, entry := range outcomes {
		buffer = entry.Append(buffer)
	}

	blockCount := 0
	for _, log := range r.paths {
		if log != nil && log.arrivals.Len() > 0 {
			prefetch.Elements(log.arrivals.Items())
			blockCount++
		}
	}
	for path, log := range r.paths {
		if log == nil || log.arrivals.Len() == 0 {
			continue
		}
		buffer = log.appendBlock(buffer, (codec.MaxAckSize-len(buffer))/blockCount, wire.PathID(path), int64(header.SentAt/codec.TimeUnit))
		blockCount--
		if log.unreportedCount() > 0 {
			r.ackDeadline = now
		}
	}
	return buffer
}
