package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// createMissingRecords commits an ownership record for each of cameras that was recovered from the archive without one.
// The private half of its key is discarded, so the caller must rotate that key unless isRevoked is set.
func (s *Server) createMissingRecords(ctx context.Context, isRevoked bool, cameras ...*fleet.Camera) error {
	for _, camera := range cameras {
		if _, exists := s.Ownership.Lookup(camera.ID); exists {
			continue
		}
		spans, err := s.Recording.ListKnownSpans(ctx, camera.ID)
		if err != nil {
			return fmt.Errorf("list the footage of recovered camera %q: %w", camera.Name, err)
		}
		now := s.getClusterTime()
		highestEpoch, firstCapture := media.Epoch(0), now
		for _, span := range spans {
			highestEpoch, firstCapture = max(highestEpoch, (span.Sequences.End-1).Incarnation().Epoch()), min(firstCapture, span.Time.Start)
		}
		age := now.Sub(cmp.Or(camera.CreatedAt, firstCapture)) // A placeholder has no CreatedAt.
		recovered := record.NewRecovered(camera.ID, s.Fleet.NewStreamKey(camera.ID).Private.Public(), highestEpoch, age)
		if isRevoked { // The commit has the audit event of the revocation.
			recovered.Revoked, recovered.RevokedAt = true, now
		}
		if _, err := s.Store.Commit(ctx, record.NewSwapOp(recovered)); err != nil && !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
	return nil
}
