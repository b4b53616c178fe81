package node

import (
	"example.com/fieldcam/internal/ownership"
)

func (n *node) buildOwnership() error {
	n.ownership = ownership.New(ownership.Config{
		Control:     n.cluster.Store(),
		Mesh:        n.mesh,
		Health:      n.getHealth,
		ApplyUpdate: n.ingest.ApplyUpdate,
		Logger:      n.logger,
		Registerer:  n.registry,
	})
	n.addComponent("ownership", n.ownership.Run)
	return nil
}
