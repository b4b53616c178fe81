package bond

import (
	"encoding/binary"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// minFragmentSpace is the free space in a packet that is worth another fragment header.
	minFragmentSpace = 96
	// ackPathTolerance is how much slower than the fastest path an ack path may be.
	ackPathTolerance = 40 * time.Millisecond
)

// maxAckDelay returns the longest ack delay that the sender currently requests.
func (s *Sender) maxAckDelay() time.Duration {
	if s.feedback.isWatched {
		return s.tuning.AckDelay
	}
	return s.tuning.UnwatchedAckDelay
}

func (s *Sender) buildHeader(p *path) uplinkHeader {
	header := uplinkHeader{outcomeCount: s.appliedOutcomeCount}
	if !p.isStalled {
		header.ackDelay = s.maxAckDelay()
	}
	if fastest := s.findFastestPath(); fastest != nil {
		delayLimit := fastest.delay + fastest.jitter + fastest.lossPenalty + ackPathTolerance
		for _, candidate := range s.paths {
			if !candidate.isStalled && candidate.delay+candidate.jitter+candidate.lossPenalty <= delayLimit {
				header.ackPaths |= 1 << candidate.id
			}
		}
	}
	return header
}

func (p *path) finishPacket(now media.Instant, record *sentPacket, payload []byte) wire.Packet {
	packet := wire.Packet{Path: p.id, Number: p.nextNumber(), Payload: payload}
	record.size = int32(len(payload) + linkOverhead)
	p.recordPacket(now, record)
	return packet
}

func (s *Sender) buildProbe(now media.Instant, p *path, buffer []byte) wire.Packet {
	p.lastProbeAt = now
	p.rotatePort()
	return p.finishPacket(now, &sentPacket{isProbe: true, isStallProbe: p.isStalled}, s.buildHeader(p).append(buffer[:0]))
}

func (s *Sender) buildMessagePacket(now media.Instant, p *path, buffer []byte) wire.Packet {
	header := s.buildHeader(p)
	header.hasMessage = true
	return p.finishPacket(now, &sentPacket{}, s.appendOutgoing(header.append(buffer[:0])))
}

func (s *Sender) buildPaddingPacket(now media.Instant, p *path, buffer []byte, size int) wire.Packet {
	buffer = s.buildHeader(p).append(buffer[:0])
	return p.finishPacket(now, &sentPacket{}, append(buffer, make([]byte, size-len(buffer))...))
}

// buildDataPacket fills a packet from frame, and then from the frames that findNext returns.
func (s *Sender) buildDataPacket(now media.Instant, p *path, buffer []byte, frame *outgoingFrame, findNext func() *outgoingFrame) wire.Packet {
	header := s.buildHeader(p)
	record := sentPacket{isLive: frame.state == frameLive}
	header.isShard = record.isLive && s.needsParity(now, p)
	if buffer = header.append(buffer[:0]); header.isShard {
		buffer = s.parity.appendDataHeader(buffer)
	}
	for sizeLimit := p.mtu.packetSize(); frame != nil; frame = findNext() {
		var bytes byteRange
		buffer, bytes = s.appendFragment(buffer, sizeLimit, frame)
		record.fragments[record.fragmentCount] = sentFragment{frame, bytes}
		if record.fragmentCount++; record.fragmentCount == maxFragmentsPerPacket || sizeLimit-len(buffer) < minFragmentSpace {
			break
		}
	}
	p.lastDataAt = now
	if header.isShard {
		s.parity.addDataShard(now, buffer[uplinkHeaderSize+shardHeaderSize:], p.lossRatio)
	}
	return p.finishPacket(now, &record, buffer)
}

func (s *Sender) buildParityPacket(now media.Instant, p *path, buffer, shard []byte) wire.Packet {
	header := s.buildHeader(p)
	header.isShard = true
	return p.finishPacket(now, &sentPacket{}, append(header.append(buffer[:0]), shard...))
}

// appendFragment appends the first pending bytes of frame that keep buffer within sizeLimit.
func (s *Sender) appendFragment(buffer []byte, sizeLimit int, frame *outgoingFrame) ([]byte, byteRange) {
	if !frame.wasSent && s.config.OnFirstSend != nil {
		s.config.OnFirstSend(frame.Sequence)
	}
	frame.wasSent = true
	header := fragmentHeader{sequence: frame.Sequence, frameSize: frame.EncodedSize(), offset: frame.pending.firstOffset()}
	if frame.state == frameLive {
		header.isLive, header.liveFloor = true, s.live.frames.items()[0].Sequence
		header.earliestCapture = s.clock.toEarliestSessionTime(frame.CapturedAt)
	}
	buffer = header.append(buffer)
	const lengthSize = 2
	bytes := frame.pending.takeFirst(sizeLimit - len(buffer) - lengthSize)
	return frame.appendBytes(binary.BigEndian.AppendUint16(buffer, uint16(bytes.size())), bytes), bytes
}
