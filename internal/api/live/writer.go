package live

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"slices"
	"sync"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

const (
	// maxWriteSize is the most record bytes that one system call writes. It holds a typical keyframe.
	maxWriteSize = 3 * protocol.MaxMessageSize
	// maxBacklogBytes holds one write with the headers of WebSocket and TLS, and a few control frames.
	maxBacklogBytes = 52 << 10
	// maxUnsentParts is above one write of the smallest frames plus the notices for a burst of requests.
	maxUnsentParts = 4096
)

var paddingRecord = protocol.AppendRecord(nil, protocol.RecordPadding, make([]byte, paddingSize))

// maxWebSocketHeaderSize is the header size of a server's message of up to 64 KiB.
const maxWebSocketHeaderSize = 4

// messageBuffer has room for a header before the payload.
type messageBuffer [maxWebSocketHeaderSize + protocol.MaxMessageSize]byte

// prependHeader returns the first size bytes of the payload as a final, binary, unmasked frame (RFC 6455, 5.2).
func (b *messageBuffer) prependHeader(size int) []byte {
	const finalBinaryFrame, extendedLength = 0x82, 126
	frame := b[:maxWebSocketHeaderSize+size]
	if size < extendedLength {
		b[2], b[3] = finalBinaryFrame, byte(size)
		return frame[2:]
	}
	b[0], b[1] = finalBinaryFrame, extendedLength
	binary.BigEndian.PutUint16(b[2:], uint16(size))
	return frame
}

var messageBuffers = sync.Pool{New: func() any { return new(messageBuffer) }}

// controlWriter orders the WebSocket library's control frames, one per Write, with the session's data frames.
// No data frame may follow a Close frame (RFC 6455, 5.5.1).
type controlWriter struct{ session *session }

func (w controlWriter) Write(frame []byte) (int, error) {
	const finalCloseFrame = 0x88
	s := w.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = s.isStopped || frame[0] == finalCloseFrame
	return s.writer.stream.Write(frame)
}

// recordWriter queues records, counts them against the window, and packs them into messages.
type recordWriter struct {
	// stream bypasses the locks and the buffer of the WebSocket library.
	stream io.Writer
	window window
	// parts refers to the unsent bytes, so a viewer that stalls in a large frame holds no copy of it.
	parts [][]byte
	// prefixes backs the parts that precede payloads.
	prefixes []byte
	// frames holds the references of the frames that were written since the last sendMessages.
	frames      []media.Frame
	unsentBytes int
	lastWriteAt media.Instant
}

// writeFrame takes over a reference to the payload.
func (w *recordWriter) writeFrame(now media.Instant, frame *protocol.Frame) {
	prefetch.Pages(frame.Payload)
	start := len(w.prefixes)
	w.prefixes = frame.AppendPrefix(w.prefixes)
	w.writeBytes(w.prefixes[start:])
	w.writeBytes(frame.Payload)
	w.frames = append(w.frames, frame.Frame)
	if w.window.needsAckRequest(now) {
		w.writeAckRequest(now)
	}
}

func (w *recordWriter) writeNotice(notice protocol.Notice) {
	body, _ := json.Marshal(notice) // Every field is encodable.
	w.writeBytes(protocol.AppendRecord(nil, protocol.RecordNotice, body))
}

func (w *recordWriter) writeAckRequest(now media.Instant) {
	w.writeBytes(protocol.AppendRecord(nil, protocol.RecordAckRequest, nil))
	w.window.addAckRequest(now)
}

func (w *recordWriter) writePadding(now media.Instant) {
	w.writeBytes(paddingRecord)
	w.writeAckRequest(now)
}

func (w *recordWriter) writeHeartbeat(now media.Instant) {
	if w.window.needsAckRequest(now) {
		w.writeAckRequest(now)
	} else {
		w.writeBytes(protocol.AppendRecord(nil, protocol.RecordHeartbeat, nil))
	}
}

// writeBytes keeps data until it is sent.
func (w *recordWriter) writeBytes(data []byte) {
	w.window.sentBytes += int64(len(data))
	w.unsentBytes += len(data)
	w.parts = append(w.parts, data)
}

func (w *recordWriter) isFull() bool { return w.unsentBytes >= maxWriteSize }

// sendMessages sends up to maxWriteSize of the unsent bytes.
func (w *recordWriter) sendMessages(now media.Instant) error {
	buffer := messageBuffers.Get().(*messageBuffer)
	defer messageBuffers.Put(buffer)
	unsent := net.Buffers(w.parts)
	for remaining := min(w.unsentBytes, maxWriteSize); remaining > 0; {
		size, _ := unsent.Read(buffer[maxWebSocketHeaderSize:][:min(remaining, w.window.messageSize())]) // The only error is io.EOF.
		if _, err := w.stream.Write(buffer.prependHeader(size)); err != nil {
			return err
		}
		remaining, w.unsentBytes, w.lastWriteAt = remaining-size, w.unsentBytes-size, now
	}
	w.parts = slices.Delete(w.parts, 0, len(w.parts)-len(unsent))
	// While parts remain, they may refer to any of the payloads, which are then left to the garbage collector.
	for index := 0; len(w.parts) == 0 && index < len(w.frames); index++ {
		w.frames[index].ReleasePayload()
	}
	if w.prefixes = w.prefixes[:0]; len(w.parts) > 0 {
		w.prefixes = nil
	}
	clear(w.frames)
	w.frames = w.frames[:0]
	return nil
}
