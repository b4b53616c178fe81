package repair

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// archiveVerification is what a node that is out of service has found out about the objects that would replace its copies.
type archiveVerification struct {
	// IsPending is set until all of its footage has been checked once.
	IsPending bool
	// Unverified are its frames that no verified object of this cluster holds. They need copies even if they are archived.
	Unverified store.Inventory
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
		stored := footage.SubtractInventory(s.config.Store.Inventory(s.config.RepairDelay), verified)
		unverified := s.archive.RemoveVerified(ctx, stored)
		for camera, spans := range stored {
			verified[camera] = verified[camera].Add(slices.Clone(spans).Remove(unverified[camera]...)...)
		}
		s.verification.Store(&archiveVerification{Unverified: unverified})
	}
}
