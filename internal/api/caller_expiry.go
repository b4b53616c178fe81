package api

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/audit/outbox"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/wait"
)

const (
	linkPollInterval = time.Second
	// systemActor makes the changes that no request asks for.
	systemActor = "the cluster"
)

// withAuditEvent makes each commit under the returned context store event, which the outbox then records.
func (s *Server) withAuditEvent(ctx context.Context, event audit.Event) context.Context {
	pending := outbox.Commit{Node: s.Mesh.Self().Node, Caller: event, Events: []outbox.Event{{
		Action: event.Action, Detail: event.Detail, Cameras: []outbox.Camera{{ID: event.Camera, Name: event.CameraName, Group: event.Group}},
	}}}
	return control.WithOutbox(ctx, func(context.Context, []control.Op) ([]control.Op, error) {
		return []control.Op{pending.NewPutOp()}, nil
	})
}

// superviseCallerLinks ends the links that have expired or were revoked, and completes an end that a crash interrupted.
// The first running index node does so, until ctx ends.
func (s *Server) superviseCallerLinks(ctx context.Context) {
	for wait.Sleep(ctx, linkPollInterval) == nil {
		indexNodes := s.Index.ListIndexNodes()
		if first := slices.IndexFunc(indexNodes, s.Index.GetMesh().IsReachable); first < 0 || indexNodes[first] != s.Index.Self() || s.lacksQuorum() {
			continue
		}
		for _, camera := range s.Fleet.ListGatewayCameras() {
			if camera.GetCallerLink() == nil {
				continue
			}
			if err := s.settleLink(ctx, camera); err != nil {
				s.Logger.Debug("cannot end a caller's link yet", "camera", camera.ID, "error", err)
				break
			}
		}
	}
}

func (s *Server) settleLink(ctx context.Context, camera *fleet.Camera) error {
	link, now := camera.GetCallerLink(), s.getClusterTime()
	if link.IsOpen(now) && !s.isRevoked(camera) || link.EndedAt != 0 && !s.hasPushSecret(camera.ID) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	event := s.newEvent(endLinkAction, camera, "the link has expired")
	if event.Actor = systemActor; !link.HasExpired(now) {
		event.Detail = "the camera was revoked"
	}
	if err := s.endLink(s.withAuditEvent(ctx, event), camera.ID, allGroupsScope, nil); err != nil {
		return err
	}
	return s.withdrawPushSecret(ctx, camera.ID)
}
