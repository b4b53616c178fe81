package gateway

import (
	"context"
	"fmt"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// session is a push.Session.
type session struct {
	gateway *gateway
	camera  assignedCamera
	capture *capture
}

// acceptPush is a push.AcceptFunc.
func (g *gateway) acceptPush(ctx context.Context, secret wire.PushSecret) (push.Session, error) {
	accepted, err := g.acceptDigest(ctx, secret.ComputeDigest())
	if err != nil {
		return nil, err
	}
	return accepted, nil
}

func (g *gateway) acceptDigest(ctx context.Context, digest wire.PublicKey) (*session, error) {
	latest := g.assignment.Load()
	camera, isKnown := latest.bySecret[digest]
	if !isKnown || latest == g.outdated.Load() {
		if err := g.reporter.refreshAssignment(ctx); err != nil && !isKnown {
			return nil, fmt.Errorf("ask the cluster for an unknown secret: %w", err)
		}
		if camera, isKnown = g.assignment.Load().bySecret[digest]; !isKnown {
			return nil, push.ErrRefused
		}
	}
	if g.isExpired(camera) {
		return nil, push.ErrRefused
	}
	return &session{g, camera, newCapture(digest)}, nil
}

func (s *session) GetCamera() media.CameraID { return s.camera.ID }

func (s *session) Run(ctx context.Context, input *source.Input) error {
	g, c := s.gateway, s.capture
	g.mutex.Lock()
	w := g.findOrStartWorker(s.camera.ID, false)
	w.sessionCount++
	g.mutex.Unlock()
	defer func() {
		g.mutex.Lock()
		w.sessionCount--
		g.mutex.Unlock()
		wait.Notify(w.wakeUp)
	}()
	c.settings.Input = input
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	defer c.cancel(nil)
	select {
	case w.captures <- c:
		<-c.done
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	case <-g.workerContext.Done():
		return g.workerContext.Err()
	}
}

func (s *session) CapturePosition(position media.Position) {
	if camera := s.capture.camera.Load(); camera != nil {
		camera.CapturePosition(position)
	}
}

func (s *session) IsConnected() bool { return s.capture.isConnected.Load() }

func (s *session) SetDelayKnown(isKnown bool) {
	if s.capture.isDelayKnown.Swap(isKnown) != isKnown {
		s.capture.notifyWorker()
	}
}
