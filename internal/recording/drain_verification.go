package recording

import (
	"context"
	"maps"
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

// confirmArchived is archive.Archive.ConfirmArchived for the cameras of any subcluster. This node reads those of its own.
func (s *Service) confirmArchived(ctx context.Context, stored store.Inventory) (store.Inventory, error) {
	indexers, err := s.archive.FindIndexers(slices.Collect(maps.Keys(stored))...)
	if err != nil {
		return nil, err
	}
	confirmed, err := s.archive.ConfirmArchived(ctx, stored)
	if err != nil || len(indexers) == 0 {
		return confirmed, err
	}
	foreign := replaceEntries(store.Inventory{}, slices.Collect(maps.Keys(indexers)), stored)
	// The frames of a subcluster that does not answer stay on the disk.
	responses, _ := callIndexers(ctx, s.endpoints.archive.confirm, s.getArchiveRevision(), foreign)
	return mergeInventories(append(responses, confirmed)...), nil
}

// removeVerified returns stored without the frames that eviction would accept as archived now.
func (s *Service) removeVerified(ctx context.Context, stored store.Inventory) store.Inventory {
	verified := store.Inventory{}
	for camera, spans := range s.selectArchived(ctx, stored) {
		confirmed, _, _ := s.endpoints.archive.confirm.callIndexer(ctx, s.getArchiveRevision(), camera, store.Inventory{camera: spans})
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
