package index

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
)

const (
	// backlogLeasePeriod is how long after a part of a backlog the receiver expects the next part from the same node.
	backlogLeasePeriod = time.Second
	// directLeasePeriod is how long after a push of the origin itself the receiver declines relays of it, unless they are
	// urgent. Otherwise a receiver that lags would get each change three times.
	directLeasePeriod = 3 * time.Second
)

// minBacklogLength is the number of missing changes from which an origin gets one source.
const minBacklogLength = 1000

// pushRequest carries batches, and asks for the cursors of their origins and of Offered.
type pushRequest struct {
	Sender  mesh.NodeID
	Batches []Batch `cbor:",omitempty"`
	// Offered has the cursors up to which the sender is about to relay.
	Offered Cursors `cbor:",omitempty"`
	// IsDirect means that the first batch has the sender's own changes, and IsUrgent that the relay was requested.
	IsDirect, IsUrgent bool `cbor:",omitempty"`

	byteCount int
}

func (r pushRequest) listOrigins() []Origin {
	origins := slices.AppendSeq([]Origin{}, maps.Keys(r.Offered))
	for _, batch := range r.Batches {
		origins = append(origins, batch.Origin)
	}
	return origins
}

// pushResponse has only cursors that the receiver has synced.
type pushResponse struct {
	Generation uint64
	Cursors    Cursors `cbor:",omitempty"`
	// Leased has the origins that another node is sending.
	Leased []Origin `cbor:",omitempty"`
}

// sourceLease gives an origin one source, for as long as that is reachable.
type sourceLease struct {
	node      mesh.NodeID
	expiresAt time.Time
	isDirect  bool
}

func (s *Stream) handlePush(_ context.Context, request pushRequest) (response pushResponse, err error) {
	// With the generation from before a concurrent Reset, the sender forgets these cursors at its next push.
	response.Generation = s.generation.Load()
	for _, batch := range request.Batches {
		if err := s.config.Store.ApplyBatch(batch); err != nil {
			return response, err
		}
	}
	if response.Cursors, err = s.config.Store.ReadCursors(request.listOrigins()); err != nil {
		return response, err
	}
	response.Leased = s.updateLeases(request, response.Cursors)
	return response, s.config.Store.Sync()
}

// updateLeases returns the offered origins that another sender has leased.
func (s *Stream) updateLeases(request pushRequest, stored Cursors) (leased []Origin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if len(request.Batches) > 0 {
		s.receivedAt = now
	}
	maps.DeleteFunc(s.sources, func(_ Origin, lease sourceLease) bool { return now.After(lease.expiresAt) })
	if request.IsDirect && len(request.Batches) > 0 {
		s.sources[request.Batches[0].Origin] = sourceLease{node: request.Sender, expiresAt: now.Add(directLeasePeriod), isDirect: true}
	}
	for origin, offered := range request.Offered {
		lease, isLeased := s.sources[origin]
		isLeased = isLeased && lease.node != request.Sender && s.service.config.Mesh.IsReachable(lease.node)
		switch {
		case isLeased && (!lease.isDirect || !request.IsUrgent):
			leased = append(leased, origin)
		case offered >= stored[origin]+minBacklogLength:
			s.sources[origin] = sourceLease{node: request.Sender, expiresAt: now.Add(backlogLeasePeriod)}
		case !lease.isDirect:
			delete(s.sources, origin)
		}
	}
	return leased
}
