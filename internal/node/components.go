package node

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/wire"
)

func (n *node) listenTCP(setting, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	n.addCleanup(func() { listener.Close() })
	return listener, nil
}

func (n *node) getClusterKey() wire.PrivateKey { return n.cluster.Secrets().NoiseKey }

func (n *node) getIngestAddresses() []string { return *n.ingestAddresses.Load() }

func (n *node) buildEventLoop() (err error) {
	if n.loop, err = eventloop.New(); err != nil {
		return err
	}
	n.addCloser(n.loop.Close)
	n.addComponent("event loop", func(ctx context.Context) error { return n.loop.Run(ctx, eventloop.SleepOnThread) })
	return nil
}

func (n *node) buildMesh() error {
	listener, err := n.listenTCP("mesh.listen", n.settings.Mesh.Listen)
	if err != nil {
		return err
	}
	n.mesh = mesh.New(mesh.Config{
		Self: mesh.Member{Node: n.cluster.Self().ID, Process: mesh.NewProcessID()}, Listener: listener, Loop: n.loop,
		ServerTLS: n.cluster.ServerTLS(), ClientTLS: n.cluster.ClientTLS(), QueueBytes: n.budget.mesh,
		GetHealth: n.getHealth, GetPollDelay: func() time.Duration { return n.ingest.GetPollDelay() },
		Logger: n.logger, Registerer: n.registry,
	})
	n.applyAddresses(n.cluster.Nodes().List())
	n.addCleanup(control.NewNodeTable(n.cluster.Store(), n.logger, n.applyAddresses).Close)
	n.addComponent("mesh", n.mesh.Run)
	n.addComponent("etcd leader check", n.runLeaderCheck)
	return nil
}

func (n *node) applyAddresses(nodes []control.NodeInfo) {
	meshAddresses := map[mesh.NodeID]string{}
	var ingestAddresses []string
	for _, info := range nodes {
		meshAddresses[info.ID] = info.MeshAddress
		if info.IsServing() && !slices.Contains(ingestAddresses, info.IngestAddress) {
			ingestAddresses = append(ingestAddresses, info.IngestAddress)
		}
	}
	n.mesh.SetAddresses(meshAddresses)
	n.ingestAddresses.Store(&ingestAddresses)
}

func (n *node) buildFanout() (err error) {
	if n.hub, err = fanout.New(fanout.Config{
		Mesh:       n.mesh,
		CacheBytes: n.budget.fanout,
		Logger:     n.logger,
		Registerer: n.registry,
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
			ShardCount:  n.budget.chooseShardCount(),
			Limits:      shard.Limits{Reorder: n.budget.reorder, Inbox: n.budget.inbox, Replication: n.budget.replication},
			ClusterKey:  n.getClusterKey(),
			Demand:      n.hub.Demand,
			Health:      n.getHealth,
			LacksQuorum: n.lacksQuorum,
			Addresses:   n.getIngestAddresses,
			OwnAddress:  n.cluster.Self().IngestAddress,
			Logger:      n.logger,
		},
		Outputs: shard.Outputs{
			AppendFrame:  n.appendFrame,
			Fanout:       n.hub,
			HandleReport: func(report coordinator.Report) { n.ownership.HandleReport(report) },
		},
		ListenAddress: n.settings.Ingest.Listen,
		Loop:          n.loop,
		Mesh:          n.mesh,
		Registerer:    n.registry,
	})
	if err != nil {
		return fmt.Errorf("ingest.listen: %w", err)
	}
	n.directory = ingest.NewDirectory(n.ingest, n.settings.StateDirectory)
	n.addCleanup(n.ingest.Close)
	n.addComponent("camera directory", func(ctx context.Context) error { return n.directory.Run(ctx, n.buildPositionExpiryCheck) })
	return nil
}

func (n *node) buildPositionExpiryCheck() ingest.ExpiryCheck {
	hasExpired := n.recording.BuildExpiryCheck()
	return func(camera media.CameraID, at media.Timestamp) bool {
		return hasExpired(recording.Fix{Camera: camera, Time: at})
	}
}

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
