package node

import (
	"example.com/fieldcam/internal/api/live"
)

func (n *node) buildLive() *live.Handler {
	n.live = live.NewHandler(live.Config{
		Hub:            n.hub,
		Loop:           n.loop,
		Mesh:           n.mesh,
		AttachSocket:   live.AttachSocket,
		ListNodes:      n.cluster.Nodes().List,
		Addresses:      n.cluster.Nodes().ListViewerAddresses,
		LacksQuorum:    n.lacksQuorum,
		MaxConnections: int(n.budget.viewers / live.ConnectionBytes),
		Logger:         n.logger,
		Registerer:     n.registry,
	})
	return n.live
}
