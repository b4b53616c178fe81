package ownership

import (
	"context"

	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// RenewKey replaces the key of holder by one that its enrolled spool has made. pending has the meaning that it has for RotateKey.
func (s *Service) RenewKey(ctx context.Context, holder *Record, newKey wire.PublicKey) (pending bool, err error) {
	now, _ := s.config.Mesh.ClusterTime()
	unsealed, err := s.applyEdit(ctx, record.RenewKey(now, holder.PublicKey, holder.EnrolledSpool, newKey), holder.Camera)
	return len(unsealed) > 0, err
}
