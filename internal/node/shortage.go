package node

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage"
	"example.com/fieldcam/internal/shortage/egress"
)

func (n *node) buildShortage() error {
	n.shortage = shortage.New(shortage.Config{
		Mesh:                 n.mesh,
		ListNodes:            n.cluster.Nodes().List,
		TakeCameras:          n.ingest.TakeObservations,
		TakeFeeds:            n.hub.TakeObservations,
		EstimateDiskCapacity: n.store.EstimateCapacity,
		IsReorderBudgetShort: n.ingest.IsReorderBudgetShort,
		SendNotice:           n.ingest.SendNotice,
		Logger:               n.logger,
		Registerer:           n.registry,
	})
	n.addComponent("shortage control", n.shortage.Run)
	n.egress = shortage.NewEgressService(shortage.EgressConfig{
		Mesh:            n.mesh,
		GetViewerBytes:  func() (total, measured int64) { return n.hub.GetTakenBytes(), n.live.GetTakenBytes() },
		CountFeeds:      n.hub.CountFeeds,
		GetPollDelay:    n.ingest.GetPollDelay,
		MeasureDelivery: func(now media.Instant) egress.Delivery { return n.live.MeasureDelivery(now) },
		DivideBandwidth: n.hub.DivideBandwidth,
		Logger:          n.logger,
		Registerer:      n.registry,
	})
	n.addComponent("viewers' bandwidth control", n.egress.Run)
	return nil
}
