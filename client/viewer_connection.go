package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	livePath            = "/api/v1/live"
	liveConnectTimeout  = 5 * time.Second
	requestWriteTimeout = 2 * time.Second
)

// viewerConnection is one WebSocket to one node.
type viewerConnection struct {
	viewer  *Viewer
	address string
	conn    *websocket.Conn
	// ended is closed when the reader has returned.
	ended chan struct{}
	// redirected receives a value when the node advises moving.
	redirected chan struct{}
	// lacksQuorum receives a value when the node reports that it has no quorum.
	lacksQuorum chan struct{}
	// waitingSince is when the reader began to wait for bytes, as a time.Duration since clockOrigin.
	// It is zero while the reader is busy, so that a slow callback is not taken for a silent node.
	waitingSince atomic.Int64
	// lastFrameAt and confirmedAt are on the same scale. confirmed receives a value when the node confirms that it stands by.
	lastFrameAt, confirmedAt atomic.Int64
	confirmed                chan struct{}
	// roundTrip is the time.Duration of the latest protocol.NoticeRoundTrip.
	roundTrip atomic.Int64
	// node is the latest protocol.NoticeNode, or nil.
	node atomic.Pointer[protocol.Notice]
	// primary is the connection for which this one stands by, or nil.
	primary atomic.Pointer[viewerConnection]

	// Only the reader uses these fields.
	message io.Reader
	frame   LiveFrame
}

func (v *Viewer) dialNode(ctx context.Context, address string) (*viewerConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, liveConnectTimeout)
	defer cancel()
	conn, response, err := websocket.Dial(ctx, address+livePath, &websocket.DialOptions{
		HTTPClient:   v.client.httpClient,
		HTTPHeader:   http.Header{"Authorization": {"Bearer " + v.client.config.Token}},
		Subprotocols: []string{protocol.Name},
	})
	if err != nil {
		if response != nil && response.StatusCode >= http.StatusBadRequest {
			err = readError(response)
		}
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	conn.SetReadLimit(protocol.MaxMessageSize)
	return &viewerConnection{
		viewer: v, address: address, conn: conn,
		ended: make(chan struct{}), redirected: make(chan struct{}, 1), lacksQuorum: make(chan struct{}, 1),
		confirmed: make(chan struct{}, 1),
	}, nil
}

func (c *viewerConnection) close() { _ = c.conn.CloseNow() }

// sendRequest closes the connection if the write fails; the next one sends the subscriptions again.
func (c *viewerConnection) sendRequest(request protocol.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), requestWriteTimeout)
	defer cancel()
	request.Clock = protocol.Clock(time.Since(clockOrigin).Microseconds())
	message, _ := json.Marshal(request) // Every field is encodable.
	if c.conn.Write(ctx, websocket.MessageText, message) != nil {
		c.close()
	}
}

// getSilence returns how long the reader has waited for bytes.
func (c *viewerConnection) getSilence() time.Duration {
	if waitingSince := c.waitingSince.Load(); waitingSince != 0 {
		return time.Since(clockOrigin) - time.Duration(waitingSince)
	}
	return 0
}

// Read reads the concatenation of the node's messages.
func (c *viewerConnection) Read(buffer []byte) (byteCount int, err error) {
	c.waitingSince.Store(int64(time.Since(clockOrigin)))
	defer c.waitingSince.Store(0)
	for byteCount == 0 && err == nil {
		if c.message == nil {
			if _, c.message, err = c.conn.Reader(context.Background()); err != nil {
				return 0, err
			}
		}
		if byteCount, err = c.message.Read(buffer); err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
			c.message, err = nil, nil
		}
	}
	return byteCount, err
}

// readRecords handles the node's records until the connection fails.
func (c *viewerConnection) readRecords() {
	defer close(c.ended)
	defer c.close()
	if err := protocol.ReadRecords(c, c.handleRecord); c.primary.Load() == nil {
		c.viewer.setConnectError(fmt.Errorf("connection to %s ended: %w", c.address, err))
	}
}

func (c *viewerConnection) handleRecord(recordType protocol.RecordType, body []byte) error {
	switch recordType {
	case protocol.RecordFrame:
		received, err := protocol.ParseFrame(body)
		if err != nil {
			return err
		}
		c.frame = LiveFrame{
			Frame: received.Frame, Epoch: received.Epoch, Gap: received.Gap,
			EarliestCapture: clockOrigin.Add(time.Duration(received.EarliestCapture) * time.Microsecond),
		}
		c.lastFrameAt.Store(int64(time.Since(clockOrigin)))
		c.viewer.deliverFrame(received.Subscription, &c.frame)
	case protocol.RecordNotice:
		var notice protocol.Notice
		if err := json.Unmarshal(body, &notice); err != nil {
			return fmt.Errorf("parse live notice: %w", err)
		}
		c.handleNotice(notice)
	case protocol.RecordAckRequest:
		c.sendRequest(protocol.Request{Type: protocol.RequestAck})
	}
	return nil
}

func (c *viewerConnection) handleNotice(notice protocol.Notice) {
	switch notice.Type {
	case protocol.NoticeNode:
		c.node.Store(new(notice))
	case protocol.NoticeRoundTrip:
		c.roundTrip.Store(int64(time.Duration(notice.DelayMs) * time.Millisecond))
	}
	if primary := c.primary.Load(); primary != nil {
		c.handleStandbyNotice(primary, &notice)
		return
	}
	v := c.viewer
	v.mutex.Lock()
	defer v.mutex.Unlock()
	s := v.subscriptions[notice.Subscription]
	switch {
	case notice.Type == protocol.NoticeAddresses:
		v.learnAddresses(notice.Addresses)
	case notice.Type == protocol.NoticeRedirect:
		if len(notice.Addresses) > 0 {
			v.setTarget(notice.Addresses[0])
		}
		wait.Notify(c.redirected)
	case notice.Type == protocol.NoticeNoQuorum:
		wait.Notify(c.lacksQuorum)
	case notice.Type == protocol.NoticeState && s != nil:
		s.offline.Store(notice.Offline)
		s.bandwidthLimit = BandwidthLimit(notice.BandwidthLimit)
		s.hasUnsupportedCodec.Store(notice.UnsupportedCodec != "")
	case notice.Type == protocol.NoticeSourceDelay && s != nil:
		s.sourceDelay = media.NewSourceDelay(time.Duration(notice.DelayMs) * time.Millisecond)
	case notice.Type == protocol.NoticeEnded && s != nil:
		s.err = errors.New(notice.Message)
		s.offline.Store(true)
		delete(v.subscriptions, s.id)
	}
}
