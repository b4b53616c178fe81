package live

import (
	"context"
	"encoding/json"
	"time"

	"github.com/coder/websocket"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
)

// ackTimeout closes a connection whose viewer has answered no ack request for that long.
const ackTimeout = 20 * time.Second

// invalidRequestError is a violation of the protocol. Its text, of at most 123 bytes, is the reason
// in the close frame.
type invalidRequestError string

func (e invalidRequestError) Error() string { return string(e) }

// receivedRequest is a request, or the error that ended reading.
type receivedRequest struct {
	protocol.Request
	receivedAt media.Instant
	err        error
}

// readRequests sends conn's requests, and last the error that ended them, to requests.
func readRequests(ctx context.Context, conn *websocket.Conn, requests chan<- receivedRequest) {
	conn.SetReadLimit(protocol.MaxRequestSize)
	ackTimer := time.AfterFunc(ackTimeout, func() { _ = conn.CloseNow() })
	defer ackTimer.Stop()
	for {
		_, message, err := conn.Read(context.Background())
		request := receivedRequest{receivedAt: media.Now(), err: err}
		if err == nil && json.Unmarshal(message, &request.Request) != nil {
			request.err = invalidRequestError("request is not a JSON object with the documented field types")
		}
		if request.Type == protocol.RequestAck {
			ackTimer.Reset(ackTimeout)
		}
		select {
		case requests <- request:
		case <-ctx.Done():
			return
		}
		if request.err != nil {
			return
		}
	}
}
