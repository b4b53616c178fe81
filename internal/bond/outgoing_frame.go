package bond

import (
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

// LiveFrame is a newly captured frame.
type LiveFrame struct {
	media.Frame
	// Index is the caller's name for the frame, which Session.Stamp gets back.
	Index uint64
	// CapturedAt is the capture time on the sender's clock.
	CapturedAt media.Instant
}

type frameState uint8

const (
	// frameRetired is the state of a frame that is in no send queue.
	frameRetired frameState = iota
	frameLive
	frameBackfill
)

// outgoingFrame is one attempt to transfer a frame. A new attempt gets a new value, so that late
// acks for an earlier attempt cannot count toward it.
type outgoingFrame struct {
	LiveFrame
	state frameState
	// header precedes the payload in the encoded frame. inlineHeader backs it.
	header       []byte
	inlineHeader [media.FrameHeaderSize]byte
	// isDecodable is false for a live frame whose GOP has a gap before it.
	isDecodable bool
	wasSent     bool
	// isRequested says that the frame was loaded for Sender.SetRequestedFrames.
	isRequested bool
	// sentEnd is the offset below which every byte has been sent.
	sentEnd int32
	// pending are the bytes to send, for the first time or again.
	pending, acked codec.ByteSet
	// A backfill frame stays on one path until pinnedUntil, so that skew costs the receiver no memory.
	pinnedPath  *path
	pinnedUntil media.Instant
	// inlineRanges backs pending and acked, which rarely need more.
	inlineRanges [4]media.SequenceRange
}

func newOutgoingFrame(source LiveFrame, state frameState) *outgoingFrame {
	frame := &outgoingFrame{LiveFrame: source, state: state}
	frame.header = codec.AppendFrameHeader(frame.inlineHeader[:0], &frame.Frame)
	frame.inlineRanges[0].End = media.Sequence(frame.EncodedSize())
	frame.pending.Ranges, frame.acked.Ranges = frame.inlineRanges[:1:1], frame.inlineRanges[1:1]
	return frame
}

// EncodedSize returns the size of f with the transport's frame header.
func (f *outgoingFrame) EncodedSize() int { return len(f.header) + len(f.Payload) }

func (f *outgoingFrame) isAcked() bool {
	return f.acked.Contains(codec.ByteRange{Start: 0, End: int32(f.EncodedSize())})
}

// fitsCredit reports whether the receiver has reserved memory for f, or could.
func (f *outgoingFrame) fitsCredit(credit int) bool {
	return f.EncodedSize()+codec.FrameOverhead <= credit || !f.acked.IsEmpty()
}

func (f *outgoingFrame) markAcked(bytes codec.ByteRange) {
	f.acked.Add(bytes)
	f.pending.Remove(bytes)
}

func (f *outgoingFrame) markLost(bytes codec.ByteRange) {
	if !f.acked.Contains(bytes) {
		f.pending.Add(bytes)
	}
}

// appendBytes appends a range of the frame's encoding.
func (f *outgoingFrame) appendBytes(buffer []byte, bytes codec.ByteRange) []byte {
	headerSize := int32(len(f.header))
	if bytes.Start < headerSize {
		buffer = append(buffer, f.header[bytes.Start:min(bytes.End, headerSize)]...)
	}
	return append(buffer, f.Payload[max(bytes.Start-headerSize, 0):max(bytes.End-headerSize, 0)]...)
}
