package node

import (
	"fmt"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/wire"
)

func (n *node) buildFanout() (err error) {
	if n.hub, err = fanout.New(fanout.Config{
		Mesh:            n.mesh,
		CacheBytes:      n.budget.fanout,
		ReadGOP:         n.readStoredGOP,
		OnViewerWaiting: func(camera media.CameraID) { n.ownership.NoteWaitingViewer(camera) },
		OnDemandChange:  func(camera media.CameraID) { n.ingest.ReviewCameras([]media.CameraID{camera}) },
		Logger:          n.logger,
		Registerer:      n.registry,
	}); err != nil {
		return err
	}
	n.addComponent("fan-out", n.hub.Run)
	return nil
}

// appendFrame takes each accepted frame on both members, so an event outlives the crash of either.
func (n *node) appendFrame(frame media.Frame, epoch media.Epoch) error {
	if frame.Track == media.TrackEvent {
		n.events.RecordFrame(new(frame))
	}
	return n.store.Append(frame, epoch)
}

func (n *node) buildIngest() (err error) {
	n.ingest, err = ingest.New(ingest.Config{
		Config: shard.Config{
			ShardCount:       n.budget.chooseShardCount(),
			Limits:           shard.Limits{Reorder: n.budget.reorder, Inbox: n.budget.inbox, Replication: n.budget.replication},
			CommitInterval:   n.settings.Storage.CommitInterval,
			ClusterKey:       n.getClusterKey(),
			Demand:           n.hub.Demand,
			Health:           n.getHealth,
			LacksQuorum:      n.lacksQuorum,
			ListAddresses:    func(camera media.CameraID) []string { return n.ownership.ListAddresses(camera) },
			UploadDirective:  n.getUploadDirective,
			DesiredRevisions: func(camera media.CameraID) [wire.TopicCount]uint64 { return n.management.GetDesiredRevisions(camera) },
			AddressBook:      &n.addressBook,
			OwnAddress:       n.cluster.Self().IngestAddress,
			Logger:           n.logger,
		},
		Outputs: shard.Outputs{
			AppendFrame:        n.appendFrame,
			Fanout:             n.hub,
			HandleReport:       func(report coordinator.Report) { n.ownership.HandleReport(report) },
			HandleAgentMessage: n.handleAgentMessage,
		},
		ListenAddress: n.settings.Ingest.Listen,
		TunnelBytes:   n.budget.tunnels,
		Loop:          n.loop,
		Mesh:          n.mesh,
		Registerer:    n.registry,
	})
	if err != nil {
		return fmt.Errorf("ingest.listen: %w", err)
	}
	n.addCleanup(n.ingest.Close)
	n.addComponent("garbage collector pacing", n.paceGarbageCollector)
	return nil
}
