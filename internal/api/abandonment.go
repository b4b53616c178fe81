package api

import (
	"context"
	"crypto/rand"
	"net"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wait"
)

// cancellationDelay bounds the time between a delayed request and the close or stream reset with which its client gave up
// on it. After an outage, TCP retransmits the oldest segment, and the others one round trip later.
const cancellationDelay = 500 * time.Millisecond

type connectionKey struct{}

// connection identifies the TCP connection of a request. No request on it was sent before this node had revision.
type connection struct {
	id       string
	revision control.Revision
}

func (s *Server) addConnection(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection{rand.Text(), s.revisions.findRevision(time.Now())})
}

func (c *call) getConnection() connection {
	return c.request.Context().Value(connectionKey{}).(connection)
}

// mayPrecede reports whether a request on c may have been sent before the change in row.
func (c connection) mayPrecede(row control.Row[lastChange]) bool {
	return row.Revision > c.revision && row.Value.Connection != c.id
}

// requireWaitingClient fails if the client cancels the request within cancellationDelay of its start.
func (ch *change) requireWaitingClient() error {
	if remaining := cancellationDelay - time.Since(ch.start); remaining > 0 {
		return wait.Sleep(ch.call.request.Context(), remaining)
	}
	return ch.call.request.Context().Err()
}
