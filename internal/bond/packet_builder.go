package bond

import (
	"encoding/binary"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// minFragmentSpace is the free space in a packet that is worth another fragment header.
const minFragmentSpace = 96

// buildDataPacket fills a packet from frame, and then from the frames that findNext returns.
func (s *Sender) buildDataPacket(
	now media.Instant, p *path, buffer []byte, frame *outgoingFrame, findNext func() *outgoingFrame,
) wire.Packet {
	header := s.buildHeader(p)
	record := sentPacket{isLive: frame.state == frameLive && frame.CapturedAt < s.live[frame.Sequence.Series()].heldFrom}
	record.isRequested = frame.isRequested
	header.IsSymbol = record.isLive && s.needsParity(now, p)
	if buffer = header.Append(buffer[:0]); header.IsSymbol {
		buffer = s.parity.appendDataHeader(buffer)
	}
	for sizeLimit := p.mtu.PacketSize(); frame != nil; frame = findNext() {
		if !frame.wasSent {
			s.startFrame(frame)
		}
		var bytes codec.ByteRange
		buffer, bytes = s.appendFragment(buffer, sizeLimit, frame)
		if frame.state == frameBackfill {
			s.chargeBackfill(now, p, bytes.Size())
		}
		if frame.isRequested {
			s.requestMeter.addBytes(now, bytes.Size())
		}
		record.isResend = record.isResend || bytes.Start < frame.sentEnd
		frame.sentEnd = max(frame.sentEnd, bytes.End)
		record.fragments[record.fragmentCount] = sentFragment{frame, bytes}
		if record.fragmentCount++; record.fragmentCount == maxFragmentsPerPacket || sizeLimit-len(buffer) < minFragmentSpace {
			break
		}
	}
	p.lastDataAt = now
	if header.IsSymbol {
		s.parity.addDataSymbol(now, buffer[codec.UplinkHeaderSize+codec.SymbolHeaderSize:], p.lossRatio)
	}
	return p.finishPacket(now, &record, buffer)
}

func (s *Sender) startFrame(frame *outgoingFrame) {
	frame.wasSent = true
	if s.config.OnFirstSend != nil {
		s.config.OnFirstSend(frame.Sequence)
	}
}

// appendFragment appends the first pending bytes of frame that keep buffer within sizeLimit.
func (s *Sender) appendFragment(buffer []byte, sizeLimit int, frame *outgoingFrame) ([]byte, codec.ByteRange) {
	header := codec.FragmentHeader{Sequence: frame.Sequence, FrameSize: frame.EncodedSize(), Offset: frame.pending.FirstOffset()}
	if frame.state == frameLive {
		header.IsLive, header.LiveFloor = true, s.live[frame.Sequence.Series()].frames.Items()[0].Sequence
		header.EarliestCapture = s.clock.toEarliestSessionTime(frame.CapturedAt)
	}
	buffer = header.Append(buffer)
	const lengthSize = 2
	bytes := frame.pending.TakeFirst(sizeLimit - len(buffer) - lengthSize)
	return frame.appendBytes(binary.BigEndian.AppendUint16(buffer, uint16(bytes.Size())), bytes), bytes
}
