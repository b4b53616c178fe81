package node

import "example.com/fieldcam/internal/shortage"

func (n *node) buildShortage() error {
	n.shortage = shortage.New(shortage.Config{
		Mesh:        n.mesh,
		ListNodes:   n.cluster.Nodes().List,
		TakeCameras: n.ingest.TakeObservations,
		TakeFeeds:   n.hub.TakeObservations,
		SendNotice:  n.ingest.SendNotice,
		Logger:      n.logger,
		Registerer:  n.registry,
	})
	n.addComponent("shortage control", n.shortage.Run)
	return nil
}
