package registry

import (
	"context"
	"strings"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wait"
)

// completionDelay leaves a revocation to the node that serves its request, unless that fails.
const completionDelay = 3 * time.Second

// RevokeGateway removes a gateway. If err is nil, no frame that it sends afterward is accepted, except for the cameras in pending.
func (s *Service) RevokeGateway(ctx context.Context, name string) (pending []media.CameraID, err error) {
	row, err := schema.Read(ctx, s.config.Store, strings.ToLower(name))
	if err != nil {
		return nil, err
	}
	if !row.Exists() {
		return nil, apierror.Errorf(apierror.NotFound, "gateway %.80q does not exist", name)
	}
	if _, err := s.config.Store.Commit(ctx, schema.DeleteOp(row.Name)); err != nil {
		return nil, err
	}
	ctx = control.WithOutbox(ctx, nil)
	if err := s.withdrawRemovedGateways(ctx); err != nil {
		return nil, err
	}
	// The gateway may have held any of these in a configuration that another edit has not yet ended. An edit waits for that.
	var unended []media.CameraID
	for _, camera := range s.config.Fleet.ListGatewayCameras() {
		if owned, exists := s.config.Ownership.Lookup(camera.ID); exists && owned.HasUnendedConfigurations() {
			unended = append(unended, camera.ID)
		}
	}
	return s.config.Ownership.WithdrawGateway(ctx, row.Value.ID, unended)
}

// listOrphanedDelegations returns the cameras whose records name each gateway that has no row.
func (s *Service) listOrphanedDelegations() map[record.GatewayID][]media.CameraID {
	orphaned := map[record.GatewayID][]media.CameraID{}
	for _, camera := range s.config.Fleet.ListGatewayCameras() {
		owned, exists := s.config.Ownership.Lookup(camera.ID)
		if !exists {
			continue
		}
		for _, delegate := range []record.Delegate{owned.GetDelegation().Holder, owned.GetDelegation().Uploader} {
			if row, _ := s.table.Get(delegate.GatewayName); row.Value.ID != delegate.Gateway {
				orphaned[delegate.Gateway] = append(orphaned[delegate.Gateway], camera.ID)
			}
		}
	}
	return orphaned
}

// withdrawRemovedGateways misses no claim, because a claim commits only while its gateway has a row.
func (s *Service) withdrawRemovedGateways(ctx context.Context) error {
	if err := s.config.Store.Sync(ctx); err != nil {
		return err
	}
	orphaned := s.listOrphanedDelegations()
	// A record can reach this node ahead of the row of a new gateway.
	if err := s.config.Store.Sync(ctx); err != nil {
		return err
	}
	for _, row := range s.table.Rows() {
		delete(orphaned, row.Value.ID)
	}
	for gateway, cameras := range orphaned {
		if _, err := s.config.Ownership.WithdrawGateway(ctx, gateway, cameras); err != nil {
			return err
		}
	}
	return nil
}

// Run completes the revocations whose node has failed, and those that the merge after a restore has brought back.
func (s *Service) Run(ctx context.Context) error {
	for wait.Sleep(ctx, completionDelay) == nil {
		if len(s.listOrphanedDelegations()) > 0 {
			if err := s.withdrawRemovedGateways(ctx); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("a revoked gateway still has cameras; trying again", "error", err)
			}
			continue
		}
		select {
		case <-s.removals:
		case <-ctx.Done():
		}
	}
	return nil
}
