package tunnel

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/coder/websocket"

	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// idleTimeout ends a connection over which no owner has sent a packet of a session. An idle agent's are 20 s apart at most.
	idleTimeout = 90 * time.Second
	// replyQueueLength holds a few hundred milliseconds of acks. Later ones repeat what a dropped one said.
	replyQueueLength = 32
)

// ErrFull is returned by Serve, before it has written a response, if the node has no room for a connection.
var ErrFull = errors.New("this node has reached its limit of TLS connections from cameras")

// connection is one WebSocket. The agent authenticates to its camera's owner, which may be another node. That sends
// packets of a session only to where an authenticated, new packet came from, so the first of them authenticates the connection.
type connection struct {
	server   *Server
	socket   *websocket.Conn
	endpoint udpsocket.Endpoint
	replies  chan []byte
	cancel   context.CancelFunc
}

// Serve upgrades a request from source, and returns when the connection or the request's context ends. It calls
// onAuthenticated at most once.
func (s *Server) Serve(w http.ResponseWriter, r *http.Request, source netip.Addr, onAuthenticated func()) error {
	if s.isFull() {
		s.refusals.Inc()
		return ErrFull
	}
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{wire.TunnelProtocol}})
	if err != nil {
		return nil //nolint:nilerr // Accept has written the response.
	}
	socket.SetReadLimit(wire.MaxTunnelMessageSize)
	ctx, cancel := context.WithCancel(r.Context())
	id := s.lastID.Add(1)
	c := &connection{server: s, socket: socket, endpoint: newEndpoint(source, id), replies: make(chan []byte, replyQueueLength), cancel: cancel}
	s.connections.Store(id, c)
	defer s.connections.Delete(id)

	var writer sync.WaitGroup
	defer writer.Wait()
	defer func() { _ = socket.CloseNow() }()
	writer.Go(func() {
		defer cancel()
		c.writeReplies(ctx, onAuthenticated)
	})
	defer cancel()
	c.readDatagrams(ctx)
	return nil
}

// readDatagrams returns at the first error. TLS delivers what the agent sent, so a malformed datagram is one.
func (c *connection) readDatagrams(ctx context.Context) {
	var camera media.CameraID
	for buffer := new(bytes.Buffer); ; buffer.Reset() {
		_, reader, err := c.socket.Reader(ctx)
		if err != nil {
			return
		}
		if _, err := buffer.ReadFrom(reader); err != nil {
			return
		}
		now := media.Now()
		for data, err := range wire.SplitTunnelMessage(bytes.Clone(buffer.Bytes())) {
			header, headerError := wire.ParseHeader(data)
			if err != nil || headerError != nil || camera != 0 && header.Camera != camera {
				return
			}
			camera = header.Camera
			c.server.queueDatagram(camera, udpsocket.Datagram{Data: data, From: c.endpoint, ArrivedAt: now})
		}
	}
}

func (c *connection) writeReplies(ctx context.Context, onAuthenticated func()) {
	idleTimer := time.AfterFunc(idleTimeout, c.cancel)
	defer idleTimer.Stop()
	var camera media.CameraID // Zero until the connection is authenticated.
	defer func() { c.server.releaseConnection(c, camera) }()
	for message := []byte(nil); ; {
		var reply []byte
		select {
		case reply = <-c.replies:
		case <-ctx.Done():
			return
		}
		if header, err := wire.ParseHeader(reply); err == nil && header.Type == wire.TypeData {
			if idleTimer.Reset(idleTimeout); camera == 0 {
				if camera = header.Camera; !c.server.admitConnection(c, camera) {
					return
				}
				onAuthenticated()
			}
		}
		if message = wire.AppendTunnelEntry(message, reply); len(c.replies) == 0 || wire.IsTunnelMessageFull(message) {
			if c.socket.Write(ctx, websocket.MessageBinary, message) != nil {
				return
			}
			message = message[:0]
		}
	}
}
