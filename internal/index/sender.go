package index

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/wait"
)

const (
	// pushInterval is the least time between two pushes of new changes, so that a burst costs at most 50 syncs per second.
	pushInterval = 20 * time.Millisecond
	pushTimeout  = 10 * time.Second
	// relayDelay is how long a holder leaves a change to its origin before it offers it too.
	relayDelay = 500 * time.Millisecond
	// probeInterval bounds how long an idle sender misses that the receiver has lost its copy.
	probeInterval = 5 * time.Second
	// stallTimeout is the age of an unanswered push at which the stream looks for a further receiver.
	stallTimeout     = 250 * time.Millisecond
	minRetryInterval = 100 * time.Millisecond
	maxRetryInterval = 2 * time.Second
	// targetPushBytes is the size at which a push takes no further batch.
	targetPushBytes = 1 << 20
)

// sender forwards one stream to one receiver.
type sender struct {
	stream   *Stream
	receiver mesh.NodeID
	stop     context.CancelFunc
	wake     chan struct{}
	// isRelayRequested makes all held changes due at once.
	isRelayRequested atomic.Bool

	// Only run uses these. due is what the receiver should have by now, and observed what it should have at relayAt.
	due, observed Cursors
	relayAt       time.Time
	// hasQueried gives the push after a query to the due changes, however often a relay is requested.
	hasQueried bool

	mutex sync.Mutex // A leaf lock.
	// cursors are those that the receiver has reported in generation.
	cursors    Cursors
	generation uint64
	// pushedAt is the start of the last push, which is unanswered or has failed while isPending.
	pushedAt             time.Time
	isPending, hasFailed bool
}

func newSender(stream *Stream, receiver mesh.NodeID, stop context.CancelFunc) *sender {
	s := &sender{stream: stream, receiver: receiver, stop: stop, wake: make(chan struct{}, 1), cursors: Cursors{}}
	s.isRelayRequested.Store(true)
	return s
}

func (s *sender) requestRelay() {
	s.isRelayRequested.Store(true)
	wait.Notify(s.wake)
}

func (s *sender) isWorking() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.hasFailed && (!s.isPending || time.Since(s.pushedAt) < stallTimeout)
}

// removeConfirmed deletes from held the origins of which the receiver has confirmed as much, and returns held.
func (s *sender) removeConfirmed(held Cursors) Cursors {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(held, func(origin Origin, cursor uint64) bool { return cursor <= s.cursors[origin] })
	return held
}

func (s *sender) getCursor(origin Origin) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cursors[origin]
}

// setGeneration forgets the cursors of an earlier generation of the receiver's store.
func (s *sender) setGeneration(generation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if generation != s.generation && len(s.cursors) > 0 {
		clear(s.cursors)
		s.requestRelay()
	}
	s.generation = generation
}

func (s *sender) run(ctx context.Context) {
	for retryInterval := minRetryInterval; ctx.Err() == nil; {
		hasBacklog, err := s.sendChanges(ctx)
		s.mutex.Lock()
		s.isPending, s.hasFailed = false, err != nil
		s.mutex.Unlock()
		if err != nil {
			s.stream.service.metrics.failedPushes.WithLabelValues(s.stream.config.Name).Inc()
			s.stream.service.config.Logger.Debug("cannot forward a stream", "stream", s.stream.config.Name, "receiver", s.receiver, "error", err)
			s.requestRelay()
			_ = wait.Sleep(ctx, retryInterval)
			retryInterval = min(2*retryInterval, maxRetryInterval)
			continue
		}
		if retryInterval = minRetryInterval; hasBacklog {
			continue
		}
		select {
		case <-s.wake:
		case <-time.After(time.Until(s.relayAt)):
		case <-ctx.Done():
		}
		_ = wait.Sleep(ctx, pushInterval-time.Since(s.pushedAt))
	}
}

// advanceRelay updates what is due, and reports whether the cursors of that must be read before any of it is sent.
func (s *sender) advanceRelay() (needsQuery, isRequested bool) {
	isRequested = s.isRelayRequested.Swap(false)
	if !isRequested && time.Now().Before(s.relayAt) {
		return false, false
	}
	held, _ := s.stream.readHeldCursors() // A failed store has nothing to relay.
	origin, _ := s.stream.GetHead()
	if !slices.Contains(s.stream.service.ListIndexNodes(), s.receiver) {
		held = Cursors{origin: held[origin]}
	}
	if held = s.removeConfirmed(held); isRequested {
		s.observed = maps.Clone(held)
	}
	s.due, s.observed, s.relayAt = s.removeConfirmed(s.observed), held, time.Now().Add(relayDelay)
	if s.getCursor(origin) > 0 && !s.hasFailed {
		delete(s.due, origin) // Every push has reported it.
	}
	return len(s.due) > 0, isRequested
}

// sendChanges sends one push of changes, if there are any, and reports whether more are waiting.
func (s *sender) sendChanges(ctx context.Context) (hasBacklog bool, err error) {
	ownOrigin, head := s.stream.GetHead()
	request := pushRequest{Offered: Cursors{}}
	if s.hasQueried {
		s.hasQueried = false
	} else if s.hasQueried, request.IsUrgent = s.advanceRelay(); s.hasQueried {
		maps.Copy(request.Offered, s.due)
	}
	// This process's changes go first, since no other node has them. A cursor that is being queried may be outdated.
	var origins []Origin
	if s.getCursor(ownOrigin) < head && request.Offered[ownOrigin] == 0 {
		origins = append(origins, ownOrigin)
	}
	if !s.hasQueried {
		delete(s.due, ownOrigin)
		origins = slices.AppendSeq(origins, maps.Keys(s.due))
	}
	for _, origin := range origins {
		if err := s.addBatches(&request, origin, origin == ownOrigin, head); err != nil {
			return false, err
		}
	}
	if len(request.Offered)+len(request.Batches) == 0 && !s.hasFailed && time.Since(s.pushedAt) < probeInterval {
		return false, nil
	}
	err = s.sendPush(ctx, request)
	hasBacklog = err == nil && (len(s.removeConfirmed(s.due)) > 0 || s.getCursor(ownOrigin) < head)
	s.hasQueried = s.hasQueried && hasBacklog
	return hasBacklog, err
}

// addBatches adds what the receiver lacks of origin, up to head if it is this process's, until the request has targetPushBytes.
func (s *sender) addBatches(request *pushRequest, origin Origin, isOwn bool, head uint64) error {
	counter, end := s.stream.service.metrics.relayedBytes, s.due[origin]
	if isOwn {
		counter, end, request.IsDirect = s.stream.service.metrics.sentBytes, head, true
	}
	cursor := s.getCursor(origin)
	start := cursor
	for start < end && request.byteCount < targetPushBytes {
		batch, err := s.stream.config.Store.ReadBatch(origin, start)
		if err != nil {
			return fmt.Errorf("read origin %x from change %d: %w", origin, start, err)
		}
		if batch.End <= start {
			delete(s.due, origin) // The store has dropped it.
			return nil
		}
		counter.WithLabelValues(s.stream.config.Name).Add(float64(len(batch.Data)))
		request.Batches, request.byteCount, start = append(request.Batches, batch), request.byteCount+len(batch.Data), batch.End
	}
	if !isOwn && start > cursor {
		request.Offered[origin] = end
	}
	return nil
}

func (s *sender) sendPush(ctx context.Context, request pushRequest) error {
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	s.mutex.Lock()
	s.pushedAt, s.isPending = time.Now(), true
	s.mutex.Unlock()
	request.Sender = s.stream.service.self
	response, err := s.stream.pushMethod.Send(ctx, rpc.BindNode(s.stream.service.config.Mesh.SendRequest, s.receiver), request)
	if err != nil {
		return err
	}
	s.setGeneration(response.Generation)
	s.mutex.Lock()
	for _, origin := range request.listOrigins() {
		s.cursors[origin] = response.Cursors[origin]
	}
	s.mutex.Unlock()
	for _, origin := range response.Leased {
		delete(s.due, origin) // It is due again after relayDelay, in case its source has failed.
	}
	if origin, _ := s.stream.GetHead(); s.stream.config.OnSynced != nil && response.Cursors[origin] > 0 {
		s.stream.config.OnSynced(s.receiver, origin, response.Cursors[origin])
	}
	return nil
}
