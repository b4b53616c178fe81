package ownership

import (
	"context"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// GrantClaim lets a gateway send the camera's frames. It fails with record.ErrUnendedEpoch while an earlier epoch may accept
// those of another gateway, even if the record now names this one. The gateway must then send nothing.
func (s *Service) GrantClaim(ctx context.Context, camera media.CameraID, claim record.Claim) error {
	now, _ := s.config.Mesh.ClusterTime()
	pending, err := s.applyEdit(ctx, claim.NewEdit(now), camera)
	if edited, exists := s.Lookup(camera); len(pending) > 0 && exists && edited.MayServeFormerHolder() {
		return record.ErrUnendedEpoch
	}
	return err
}

// WithdrawGateway refuses the keys of gateway for cameras. pending has the meaning that it has for Revoke.
func (s *Service) WithdrawGateway(ctx context.Context, gateway record.GatewayID, cameras []media.CameraID) (pending []media.CameraID, err error) {
	return s.applyEdit(ctx, record.WithdrawGateway(gateway), cameras...)
}
