package recording

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// verificationTimeout applies to the objects that overlap what one node holds of one camera.
const verificationTimeout = time.Hour

// archiveVerification is what a node that is out of service has found out about the objects that would replace its copies.
type archiveVerification struct {
	// IsPending is set until all of its footage has been checked once.
	IsPending bool
	// Unverified are its frames that no verified object of this cluster holds. They need copies even if they are archived.
	Unverified store.Inventory
}

func (s *Service) handleConfirmArchived(ctx context.Context, stored store.Inventory) (store.Inventory, error) {
	if !s.archive.HasBucket() {
		return nil, archive.ErrNoBucket
	}
	return s.archive.ConfirmArchived(ctx, stored)
}

// removeVerified returns stored without the frames that eviction would accept as archived now.
func (s *Service) removeVerified(ctx context.Context, stored store.Inventory) store.Inventory {
	verified := store.Inventory{}
	archived, _ := s.fetchArchived(ctx, 0, stored) // Without an answer, nothing is verified.
	for camera, spans := range intersectInventories(stored, archived.Spans) {
		confirmed, _, _ := callArchive(ctx, s.endpoints.confirmArchived, s.listArchiveReaders(), s.getArchiveRevision(), store.Inventory{camera: spans})
		verified[camera] = confirmed[camera]
	}
	return subtractInventory(stored, verified)
}

// runDrainVerification keeps s.verification current while this node is out of service.
func (s *Service) runDrainVerification(ctx context.Context) {
	verified := store.Inventory{}
	for wait.Sleep(ctx, s.config.InventoryInterval) == nil {
		if node, _ := s.nodes.Get(s.self); node.IsServing() {
			s.verification.Store(&archiveVerification{IsPending: true})
			clear(verified)
			continue
		}
		stored := subtractInventory(s.config.Store.Inventory(s.config.RepairDelay), verified)
		unverified := s.removeVerified(ctx, stored)
		for camera, spans := range stored {
			verified[camera] = verified[camera].Add(slices.Clone(spans).Remove(unverified[camera]...)...)
		}
		s.verification.Store(&archiveVerification{Unverified: unverified})
	}
}
