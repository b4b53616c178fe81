package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxAckDelay returns the longest ack delay that the sender currently requests.
func (s *Sender) maxAckDelay() time.Duration {
	if s.feedback.IsWatched {
		return s.tuning.AckDelay
	}
	return s.tuning.UnwatchedAckDelay
}

func (s *Sender) buildHeader(p *path) codec.UplinkHeader {
	header := codec.UplinkHeader{OutcomeCount: s.appliedOutcomeCount}
	if p.isDormant || s.deferral.isIdle {
		// The ack keeps the NAT mapping of this path, and no further packet would share it.
		header.AckPaths = 1 << p.id
		return header
	}
	if !p.isStalled {
		header.AckDelay = s.maxAckDelay()
	}
	if s.hasLossyLivePath() {
		header.AckDelay = min(header.AckDelay, s.tuning.LossyAckDelay)
	}
	for _, candidate := range s.paths {
		if !candidate.isStalled && !s.isIneligibleForLive(candidate) {
			header.AckPaths |= 1 << candidate.id
		}
	}
	return header
}

func (p *path) finishPacket(now media.Instant, record *sentPacket, payload []byte) wire.Packet {
	packet := wire.Packet{Path: p.id, Number: p.nextNumber(), Payload: payload}
	record.Size = int32(len(payload) + codec.LinkOverhead)
	p.recordPacket(now, record)
	return packet
}

func (s *Sender) buildProbe(now media.Instant, p *path, buffer []byte) wire.Packet {
	p.lastProbeAt, p.needsProbe = now, false
	return p.finishPacket(now, &sentPacket{Packet: estimate.Packet{IsProbe: true}}, s.buildHeader(p).Append(buffer[:0]))
}

func (s *Sender) buildMessagePacket(now media.Instant, p *path, buffer []byte) wire.Packet {
	header := s.buildHeader(p)
	header.HasMessage = true
	// The messages of an idle sender track the base delay in place of probes.
	record := sentPacket{Packet: estimate.Packet{IsProbe: s.deferral.isIdle}}
	return p.finishPacket(now, &record, s.AppendOutgoing(header.Append(buffer[:0])))
}

func (s *Sender) buildPaddingPacket(now media.Instant, p *path, buffer []byte, size int) wire.Packet {
	buffer = s.buildHeader(p).Append(buffer[:0])
	return p.finishPacket(now, &sentPacket{}, append(buffer, make([]byte, size-len(buffer))...))
}

func (s *Sender) buildParityPacket(now media.Instant, p *path, buffer, symbol []byte) wire.Packet {
	header := s.buildHeader(p)
	header.IsSymbol = true
	return p.finishPacket(now, &sentPacket{}, append(header.Append(buffer[:0]), symbol...))
}
