package index

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
)

// leasePeriod is how long after a part of a backlog the receiver expects the next part from the same node.
const leasePeriod = time.Second

// pushRequest carries batches, and asks for the cursors of their origins and of Queried.
type pushRequest struct {
	Sender  mesh.NodeID
	Batches []Batch  `cbor:",omitempty"`
	Queried []Origin `cbor:",omitempty"`
	// Continued has the relayed origins of which the sender has further batches.
	Continued []Origin `cbor:",omitempty"`
}

func (r pushRequest) listOrigins() []Origin {
	origins := append([]Origin{}, r.Queried...)
	for _, batch := range r.Batches {
		origins = append(origins, batch.Origin)
	}
	return origins
}

// pushResponse has only cursors that the receiver has synced.
type pushResponse struct {
	Generation uint64
	Cursors    Cursors `cbor:",omitempty"`
	// Leased has the origins whose backlog another node is sending.
	Leased []Origin `cbor:",omitempty"`
}

// sourceLease gives the backlog of one origin one source.
type sourceLease struct {
	node      mesh.NodeID
	expiresAt time.Time
}

func (s *Stream) handlePush(_ context.Context, request pushRequest) (response pushResponse, err error) {
	// With the generation from before a concurrent Reset, the sender forgets these cursors at its next push.
	response.Generation, response.Leased = s.generation.Load(), s.updateLeases(request)
	for _, batch := range request.Batches {
		if err := s.config.Store.ApplyBatch(batch); err != nil {
			return response, err
		}
	}
	if response.Cursors, err = s.config.Store.ReadCursors(request.listOrigins()); err != nil {
		return response, err
	}
	return response, s.config.Store.Sync()
}

// updateLeases returns the origins of request that another sender has leased.
func (s *Stream) updateLeases(request pushRequest) (leased []Origin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if len(request.Batches) > 0 {
		s.receivedAt = now
	}
	maps.DeleteFunc(s.sources, func(_ Origin, lease sourceLease) bool { return now.After(lease.expiresAt) })
	for _, origin := range request.listOrigins() {
		switch lease, isLeased := s.sources[origin]; {
		case isLeased && lease.node != request.Sender:
			leased = append(leased, origin)
		case slices.Contains(request.Continued, origin):
			s.sources[origin] = sourceLease{node: request.Sender, expiresAt: now.Add(leasePeriod)}
		case len(request.Queried) == 0:
			delete(s.sources, origin)
		}
	}
	return leased
}
