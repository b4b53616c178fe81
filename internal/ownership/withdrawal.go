package ownership

import (
	"context"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// WithdrawSecret ends the pushes to a gateway camera, and still admits the gateways' backlogs. Unlike RotateKey, it ends no revocation.
func (s *Service) WithdrawSecret(ctx context.Context, camera media.CameraID) error {
	now, _ := s.config.Mesh.ClusterTime()
	_, err := s.applyEdit(ctx, func(r *Record) (bool, error) {
		if r.Revoked {
			return false, nil
		}
		return record.RotateKey(now, wire.NoSecretDigest)(r)
	}, camera)
	return err
}
