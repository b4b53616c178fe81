package ownership

import (
	"context"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// GrantClaim lets a gateway send the camera's frames.
func (s *Service) GrantClaim(ctx context.Context, camera media.CameraID, claim record.Claim) error {
	now, _ := s.config.Mesh.ClusterTime()
	_, err := s.applyEdit(ctx, claim.NewEdit(now), camera)
	return err
}

// WithdrawGateway refuses the keys of gateway for cameras. pending has the meaning that it has for Revoke.
func (s *Service) WithdrawGateway(ctx context.Context, gateway record.GatewayID, cameras []media.CameraID) (pending []media.CameraID, err error) {
	return s.applyEdit(ctx, record.WithdrawGateway(gateway), cameras...)
}
