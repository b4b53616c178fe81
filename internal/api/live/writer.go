package live

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/coder/websocket"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/bufconn"
	"example.com/fieldcam/internal/media"
)

// socketBufferSize is the most that one system call writes. It holds a typical keyframe.
const socketBufferSize = 48 << 10

var socketBuffers = bufconn.NewPool(socketBufferSize)

var paddingRecord = protocol.AppendRecord(nil, protocol.RecordPadding, make([]byte, paddingSize))

type messageBuffer [protocol.MaxMessageSize]byte

var messageBuffers = sync.Pool{New: func() any { return new(messageBuffer) }}

// recordWriter packs records into messages and counts them against the window. After a failed write
// it discards everything, and flush returns the error.
type recordWriter struct {
	conn   *websocket.Conn
	window window
	// buffer is nil between flushes, so that connections share a few buffers that stay in the CPU cache.
	buffer        *messageBuffer
	bufferedBytes int
	lastWriteAt   media.Instant
	err           error
}

func (w *recordWriter) writeFrame(now media.Instant, frame *protocol.Frame) {
	var prefix [protocol.FramePrefixSize]byte
	w.writeBytes(frame.AppendPrefix(prefix[:0]))
	w.writeBytes(frame.Payload)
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

func (w *recordWriter) writeBytes(data []byte) {
	w.window.sentBytes += int64(len(data))
	messageSize := w.window.messageSize()
	for len(data) > 0 {
		if w.bufferedBytes >= messageSize && w.flush() != nil {
			return
		}
		if w.buffer == nil {
			w.buffer = messageBuffers.Get().(*messageBuffer)
		}
		copiedBytes := copy(w.buffer[w.bufferedBytes:messageSize], data)
		w.bufferedBytes += copiedBytes
		data = data[copiedBytes:]
	}
}

// flush sends the buffered bytes as one message. The write has no timer of its own: the reader's
// timeout closes the connection of a viewer that has stopped reading.
func (w *recordWriter) flush() error {
	if w.buffer != nil {
		if w.err == nil {
			w.err = w.conn.Write(context.Background(), websocket.MessageBinary, w.buffer[:w.bufferedBytes])
		}
		messageBuffers.Put(w.buffer)
		w.buffer, w.bufferedBytes, w.lastWriteAt = nil, 0, media.Now()
	}
	return w.err
}
