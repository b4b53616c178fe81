package live

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/coder/websocket"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
)

const closeTimeout = 5 * time.Second

// invalidRequestError is a violation of the protocol. Its text, of at most 123 bytes, is the reason
// in the close frame.
type invalidRequestError string

func (e invalidRequestError) Error() string { return string(e) }

type receivedRequest struct {
	protocol.Request
	receivedAt media.Instant
}

// readRequests handles requests until the connection fails, or an invalid one closes it.
func (s *session) readRequests() error {
	s.conn.SetReadLimit(protocol.MaxRequestSize)
	var err error
	if s.conn.Subprotocol() == "" {
		err = invalidRequestError("unsupported protocol version: this node supports " + strings.Join(protocol.SupportedNames(), ", "))
	} else {
		s.startWrites()
	}
	for err == nil {
		err = s.readRequest()
	}
	s.stopWrites()
	if invalid, ok := errors.AsType[invalidRequestError](err); ok {
		s.handler.invalidRequests.Inc()
		// The library's wait for the viewer's close frame has no timeout within a message.
		defer time.AfterFunc(closeTimeout, func() { s.socket.Close() }).Stop()
		_ = s.conn.Close(websocket.StatusPolicyViolation, invalid.Error())
	}
	return err
}

func (s *session) readRequest() error {
	_, message, err := s.conn.Read(context.Background())
	if err != nil {
		return err
	}
	request := receivedRequest{receivedAt: media.Now()}
	if json.Unmarshal(message, &request.Request) != nil {
		return invalidRequestError("request is not a JSON object with the documented field types")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The reply follows all requests of this poll, which puts every new feed's keyframe ahead of any backlog.
	s.replyTask.Schedule()
	return s.handleRequest(request)
}
