package management

import (
	"context"
	"errors"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/transfer"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxCalls limits the calls of one node. Each holds up to wire.MaxAnswerSize.
	maxCalls = 512
	// callWindow is in chunks. It is only flow control, because the agent's sender paces them.
	callWindow = 64
	// offlineTimeout is how long a call waits for a camera that has no session. It covers a takeover.
	offlineTimeout = 2 * time.Second
	// silenceTimeout is how long a call waits for the next bytes of the answer.
	silenceTimeout = 15 * time.Second
)

// The errors of a call to an agent that cannot be reached. None has the code apierror.Unavailable, since no other node would do better.
var (
	ErrOffline       = apierror.Errorf(apierror.Conflict, "the camera is not connected")
	ErrSilent        = apierror.Errorf(apierror.Conflict, "the agent has sent no answer for %v; its links may be down", silenceTimeout)
	ErrUnsupported   = apierror.Errorf(apierror.Conflict, "the camera's agent is too old to be managed; upgrade it on the vehicle")
	ErrUnapproved    = apierror.Errorf(apierror.Conflict, "the connected device is provisional, and cannot be managed until a supervisor approves it")
	ErrRevoked       = apierror.Errorf(apierror.Conflict, "the camera's key is revoked")
	ErrHolderChanged = apierror.Errorf(apierror.Conflict, "another request has changed the camera's key or device meanwhile; repeat this one if it is still needed")
)

type call struct {
	camera media.CameraID
	chunks chan wire.Chunk
}

func (s *Service) queueChunk(camera media.CameraID, chunk wire.Chunk) {
	s.mutex.Lock()
	c := s.calls[chunk.ID]
	s.mutex.Unlock()
	if c == nil || c.camera != camera {
		return
	}
	select {
	case c.chunks <- chunk:
	default:
		s.droppedCount.Inc()
	}
}

// Call runs method on the camera's enrolled agent, and returns its answer. The agent runs it once, or once more if it restarts
// meanwhile. argument has at most wire.MaxArgumentSize bytes. An error that ctx has not caused is an *apierror.Error.
func (s *Service) Call(ctx context.Context, camera media.CameraID, method string, argument []byte) ([]byte, error) {
	holder, _ := s.config.LookupRecord(camera)
	return s.callHolder(ctx, holder, method, argument)
}

// callHolder gets an answer only from the agent with the key and the enrolled spool of holder, which may be nil.
func (s *Service) callHolder(ctx context.Context, holder *record.Record, method string, argument []byte) (answer []byte, err error) {
	if holder == nil || holder.EnrolledSpool == 0 && !holder.Revoked {
		return nil, ErrOffline
	}
	request := wire.Read{Name: method, Argument: argument, SessionKey: holder.GetSessionKey(), Spool: holder.EnrolledSpool}
	if len(request.Name) > wire.MaxNameSize || len(request.Argument) > wire.MaxArgumentSize {
		return nil, apierror.Errorf(apierror.TooLarge, "call %q: the name or the argument of %d bytes is too long", request.Name, len(request.Argument))
	}
	for err = transfer.ErrChanged; errors.Is(err, transfer.ErrChanged); {
		request.ID = wire.ReadID(s.route.DrawRequestID())
		answer, err = s.readAnswer(ctx, holder.Camera, request)
	}
	result := "answered"
	if err != nil {
		result = "failed"
	}
	s.callCounts.WithLabelValues(result).Inc()
	return answer, err
}

func (s *Service) addCall(id wire.ReadID, c *call) (remove func(), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.calls) == maxCalls {
		return nil, apierror.Errorf(apierror.Unavailable, "this node has reached its limit of %d calls to agents", maxCalls)
	}
	s.calls[id] = c
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.calls, id)
	}, nil
}

func (s *Service) readAnswer(ctx context.Context, camera media.CameraID, request wire.Read) (answer []byte, err error) {
	c := &call{camera, make(chan wire.Chunk, 2*callWindow)}
	removeCall, err := s.addCall(request.ID, c)
	if err != nil {
		return nil, err
	}
	defer removeCall()
	start := media.Now()
	progress := callProgress{startedAt: start, progressAt: start}
	reader := transfer.NewReader(start, request, wire.MaxAnswerSize)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-timer.C:
		case chunk := <-c.chunks:
			progress.failure = chunk.Failure
			reader.HandleChunk(media.Now(), &chunk)
		}
		now, previousSize, isComplete := media.Now(), len(answer), false
		switch answer, isComplete, err = reader.TakeData(now, answer); {
		case isComplete || errors.Is(err, transfer.ErrChanged):
			return answer, err
		case err != nil:
			return nil, apierror.Errorf(apierror.Conflict, "the agent failed: %v", err)
		case len(answer) > previousSize:
			progress.progressAt = now
		}
		current, _ := s.config.LookupRecord(camera)
		if err := progress.checkState(now, current, &request); err != nil {
			return nil, err
		}
		for read, isDue := reader.NextRead(now, callWindow); isDue; read, isDue = reader.NextRead(now, callWindow) {
			s.route.SendRequest(current.ListMembers(), camera, read.Encode())
		}
		timer.Reset(reader.Deadline().Sub(now))
	}
}

// callProgress decides when a call gives up.
type callProgress struct {
	startedAt, progressAt media.Instant
	// failure is that of the latest chunk.
	failure wire.ReadFailure
}

// checkState takes the camera's record, or nil.
func (p *callProgress) checkState(now media.Instant, current *record.Record, request *wire.Read) error {
	switch {
	case current == nil:
		return ErrOffline
	case current.Revoked:
		return ErrRevoked
	case current.GetSessionKey() != request.SessionKey || current.EnrolledSpool != request.Spool:
		return ErrHolderChanged
	case p.failure == wire.ReadUnsupported:
		return ErrUnsupported
	case p.failure == wire.ReadUnapproved:
		return ErrUnapproved
	case p.failure != wire.ReadOffline && current.IsAssigned():
		if now.Sub(p.progressAt) >= silenceTimeout {
			return ErrSilent
		}
	case now.Sub(p.progressAt) >= silenceTimeout || p.progressAt == p.startedAt && now.Sub(p.startedAt) >= offlineTimeout:
		return ErrOffline
	}
	return nil
}
