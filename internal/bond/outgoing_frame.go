package bond

import "example.com/fieldcam/internal/media"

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
	// pending are the bytes to send, for the first time or again.
	pending, acked byteSet
	// A backfill frame stays on one path until pinnedUntil, so that skew costs the receiver no memory.
	pinnedPath  *path
	pinnedUntil media.Instant
	// inlineRanges backs pending and acked, which rarely need more.
	inlineRanges [4]media.SequenceRange
}

func newOutgoingFrame(source LiveFrame, state frameState, format Format) *outgoingFrame {
	frame := &outgoingFrame{LiveFrame: source, state: state}
	frame.header = format.appendFrameHeader(frame.inlineHeader[:0], &frame.Frame)
	frame.inlineRanges[0].End = media.Sequence(frame.EncodedSize())
	frame.pending.ranges, frame.acked.ranges = frame.inlineRanges[:1:1], frame.inlineRanges[1:1]
	return frame
}

// EncodedSize returns the size of f in its session's format.
func (f *outgoingFrame) EncodedSize() int { return len(f.header) + len(f.Payload) }

func (f *outgoingFrame) isAcked() bool { return f.acked.contains(byteRange{0, int32(f.EncodedSize())}) }

// fitsCredit reports whether the receiver has reserved memory for f, or could.
func (f *outgoingFrame) fitsCredit(credit int) bool {
	return f.EncodedSize()+frameOverhead <= credit || !f.acked.isEmpty()
}

func (f *outgoingFrame) markAcked(bytes byteRange) {
	f.acked.add(bytes)
	f.pending.remove(bytes)
}

func (f *outgoingFrame) markLost(bytes byteRange) {
	if !f.acked.contains(bytes) {
		f.pending.add(bytes)
	}
}

// appendBytes appends a range of the frame's encoding.
func (f *outgoingFrame) appendBytes(buffer []byte, bytes byteRange) []byte {
	headerSize := int32(len(f.header))
	if bytes.start < headerSize {
		buffer = append(buffer, f.header[bytes.start:min(bytes.end, headerSize)]...)
	}
	return append(buffer, f.Payload[max(bytes.start-headerSize, 0):max(bytes.end-headerSize, 0)]...)
}
