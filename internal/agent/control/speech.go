package control

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
)

// SpeechPath serves the dispatchers' speech for as long as the client reads it.
const SpeechPath = "/v1/speech"

// The values of the parameter format at SpeechPath.
const (
	// FormatPCM is mono, 48,000 Hz, in 16-bit little-endian samples.
	FormatPCM = "pcm"
	// FormatOpus is JSON Lines of SpeechLine.
	FormatOpus = "opus"
)

const (
	maxListeners = 8
	// speechSocketBytes keeps the kernel from holding more than about 100 ms for a client that has stopped reading.
	speechSocketBytes = 4096
	// A player such as aplay starts, and drains, only as its buffer fills. flushDuration of silence follows each talk, once no packet has
	// come for flushDelay, so that its end does not wait in that buffer for the next talk.
	flushDelay    = 200 * time.Millisecond
	flushDuration = time.Second
	flushStep     = 20 * time.Millisecond
)

// SpeechLine is one packet at SpeechPath, which is written when it is due.
type SpeechLine struct {
	Talk    string `json:"talk"`
	Speaker string `json:"speaker"`
	// Opus is absent for a short loss, which the decoder should conceal.
	Opus       []byte `json:"opus,omitempty"`
	DurationMs int64  `json:"duration_ms"`
	// AgeMs is an upper bound on the time since the capture of the first sample.
	AgeMs int64 `json:"age_ms"`
}

// connectionKey is the context key of a request's connection.
type connectionKey struct{}

// HasListener reports whether a client reads SpeechPath.
func (s *Server) HasListener() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.listeners) > 0
}

// PlaySpeech passes packet to the clients of SpeechPath, and reports whether any keeps up with them.
func (s *Server) PlaySpeech(packet speech.Packet) (isTaken bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for queue := range s.listeners {
		isTaken = queue.Push(packet) || isTaken
	}
	return isTaken
}

func (s *Server) addListener() (queue speech.Queue, isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.listeners) == maxListeners {
		return nil, false
	}
	queue = speech.NewQueue()
	s.listeners[queue] = struct{}{}
	return queue, true
}

func (s *Server) removeListener(queue speech.Queue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.listeners, queue)
}

func (s *Server) serveSpeech(w http.ResponseWriter, r *http.Request) {
	format := r.URL.Query().Get("format")
	if format != "" && format != FormatPCM && format != FormatOpus {
		http.Error(w, fmt.Sprintf("format %.20q is not %q or %q", format, FormatPCM, FormatOpus), http.StatusBadRequest)
		return
	}
	queue, isAdded := s.addListener()
	if !isAdded {
		http.Error(w, fmt.Sprintf("the camera has its limit of %d listeners", maxListeners), http.StatusServiceUnavailable)
		return
	}
	defer s.removeListener(queue)
	if connection, isUnix := r.Context().Value(connectionKey{}).(*net.UnixConn); isUnix {
		_ = connection.SetWriteBuffer(speechSocketBytes) // It fails only if the client has left.
	}
	listener := speechListener{response: w, now: s.now}
	if w.Header().Set("Content-Type", "application/jsonl"); format != FormatOpus {
		w.Header().Set("Content-Type", "application/octet-stream")
		listener.decoder, _ = speech.NewDecoder(media.SpeechSampleRate) // That rate is valid.
	}
	listener.writePackets(r.Context(), queue)
}

// speechListener writes to one client of SpeechPath. decoder is nil for FormatOpus.
type speechListener struct {
	response http.ResponseWriter
	now      func() media.Instant
	decoder  *speech.Decoder
}

// writePackets ends the response of a client that takes no data for media.MaxSpeechAge, since it would play that data late.
func (l *speechListener) writePackets(ctx context.Context, queue speech.Queue) {
	controller := http.NewResponseController(l.response)
	var flushTimer <-chan time.Time
	for silenceLeft := time.Duration(0); controller.Flush() == nil; {
		var data []byte
		select {
		case packet := <-queue:
			if data = l.encodePacket(packet); l.decoder != nil {
				flushTimer, silenceLeft = time.After(packet.Duration+flushDelay), flushDuration
			}
		case <-flushTimer:
			data = make([]byte, 2*media.SpeechSampleRate*flushStep/time.Second)
			if silenceLeft -= flushStep; silenceLeft > 0 {
				flushTimer = time.After(flushStep)
			}
		case <-ctx.Done():
			return
		}
		_ = controller.SetWriteDeadline(time.Now().Add(media.MaxSpeechAge)) // Flush reports a failure, also of Write.
		_, _ = l.response.Write(data)
	}
}

// encodePacket returns nothing for a packet that is too old.
func (l *speechListener) encodePacket(packet speech.Packet) (data []byte) {
	switch now := l.now(); {
	case now >= packet.Deadline():
		return nil
	case l.decoder != nil:
		data, _ = binary.Append(nil, binary.LittleEndian, l.decoder.DecodePacket(packet)) // The samples have a fixed size.
		return data
	default:
		data, _ = json.Marshal(SpeechLine{ // Every field is encodable.
			Talk: packet.Talk.String(), Speaker: packet.Speaker, Opus: packet.Data,
			DurationMs: packet.Duration.Milliseconds(), AgeMs: now.Sub(packet.CapturedAt).Milliseconds(),
		})
		return append(data, '\n')
	}
}

// OpenSpeech returns the stream at SpeechPath of the agent that listens at socketPath.
func OpenSpeech(ctx context.Context, socketPath, format string) (io.ReadCloser, error) {
	return openStream(ctx, socketPath, SpeechPath+"?format="+format)
}
