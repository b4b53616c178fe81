package node

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"example.com/fieldcam/internal/api"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
	"example.com/fieldcam/web"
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

func (n *node) buildMesh() error {
	listener, err := n.listenTCP("mesh.listen", n.settings.Mesh.Listen)
	if err != nil {
		return err
	}
	n.mesh = mesh.New(mesh.Config{
		Self: mesh.Member{Node: n.cluster.Self().ID, Process: mesh.NewProcessID()}, Listener: listener,
		ServerTLS: n.cluster.ServerTLS(), ClientTLS: n.cluster.ClientTLS(), QueueBytes: n.budget.mesh,
		GetHealth: n.getHealth, Logger: n.logger, Registerer: n.registry,
	})
	n.applyAddresses(n.cluster.Nodes().List())
	n.addCleanup(control.NewNodeTable(n.cluster.Store(), n.logger, n.applyAddresses).Close)
	n.addComponent("mesh", n.mesh.Run)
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

func (n *node) buildStore() (err error) {
	n.store, err = store.Open(store.Config{
		Directories: n.settings.Storage.DataDirectories, ClusterID: fmt.Sprintf("%x", n.getClusterKey().Public()),
		OnCommit:       func(commits []store.Commit, err error) { n.ownership.HandleCommit(commits, err) },
		CommitInterval: n.settings.Storage.CommitInterval, BufferBytes: n.budget.store, Logger: n.logger, Registerer: n.registry,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.store.Close)
	n.addComponent("store", n.store.Run)
	return nil
}

func (n *node) buildFanout() (err error) {
	if n.hub, err = fanout.New(fanout.Config{Mesh: n.mesh, CacheBytes: n.budget.fanout, Logger: n.logger, Registerer: n.registry}); err != nil {
		return err
	}
	n.addComponent("fan-out", n.hub.Run)
	return nil
}

func (n *node) buildIngest() (err error) {
	n.ingest, err = ingest.New(ingest.Config{
		ListenAddress: n.settings.Ingest.Listen, ClusterKey: n.getClusterKey(), Mesh: n.mesh, Viewers: n.hub,
		GetAddresses: n.getIngestAddresses, ReorderBytes: n.budget.reorder,
		InboxBytes: int(n.budget.inbox), QueueBytes: int(n.budget.datagrams), Logger: n.logger, Registerer: n.registry,
	})
	if err != nil {
		return fmt.Errorf("ingest.listen: %w", err)
	}
	n.directory = ingest.NewDirectory(n.ingest, n.settings.StateDirectory)
	n.addCleanup(n.ingest.Close)
	n.addComponent("camera directory", n.directory.Run)
	return nil
}

func (n *node) buildOwnership() (err error) {
	n.ownership, err = ownership.New(ownership.Config{
		Control: n.cluster.Store(), Mesh: n.mesh, Store: n.store, MemoryLimitBytes: n.budget.replication, GetHealth: n.getHealth,
		OnRecord: func(record *ownership.Record) {
			n.hub.SetRoute(record.Camera, record.Epoch, record.Owner.Node)
			n.ingest.HandleRecord(record.Camera)
		},
		OnDurable: n.ingest.HandleDurable, OnDropped: n.ingest.HandleDropped, OnEpochEnd: n.ingest.HandleEpochEnd,
		Publish: n.hub.Publish, IsWatched: n.hub.IsWatched, Logger: n.logger, Registerer: n.registry,
	})
	if err != nil {
		return err
	}
	n.addComponent("ownership", n.ownership.Run)
	n.addComponent("ingest", func(ctx context.Context) error { return n.ingest.Run(ctx, n.ownership) })
	return nil
}

func (n *node) buildRecording() (err error) {
	n.fleet = fleet.New(fleet.Config{
		Store: n.cluster.Store(), ClusterKey: n.getClusterKey().Public(), IngestAddresses: n.getIngestAddresses,
		NewRecordOp: ownership.NewRecordOp, Logger: n.logger,
	})
	n.addCleanup(n.fleet.Close)
	n.recording, err = recording.New(recording.Config{
		Store: n.store, Mesh: n.mesh, Control: n.cluster.Store(), ExportKey: n.cluster.Secrets().ExportKey,
		GetGroup: n.getGroup, GetBacklog: n.getBacklog, RepairDelay: n.settings.Storage.RepairDelay,
		RepairBytesPerSecond: int64(n.settings.Storage.RepairMiBPerSecond) * mebibyte,
		MaxExports:           max(1, n.budget.exports/exportBytes), Logger: n.logger, Registerer: n.registry,
	})
	if err != nil {
		return err
	}
	n.addComponent("recording", n.recording.Run)
	return nil
}

func (n *node) getGroup(id media.CameraID) (group string, found bool) {
	if camera := n.fleet.GetCamera(id); camera != nil {
		return camera.Group, true
	}
	return "", false
}

func (n *node) getBacklog(ctx context.Context, camera media.CameraID) recording.Backlog {
	status, _ := n.directory.Status(ctx, camera)
	return recording.Backlog{ReportedAt: status.AgentReportedAt, Pending: status.Agent.Pending}
}

func (n *node) buildAPI() error {
	listener, err := n.listenTCP("api.listen", n.settings.API.Listen)
	if err != nil {
		return err
	}
	auditLog, err := audit.Open(audit.Config{Directory: filepath.Join(n.settings.StateDirectory, "audit"), Mesh: n.mesh, Logger: n.logger, Registerer: n.registry})
	if err != nil {
		return err
	}
	server, err := api.New(api.Config{
		Settings: n.settings, Version: n.version, Listener: listener, DefaultCertificate: n.cluster.GetHTTPSCertificate,
		SigningKey: n.cluster.Secrets().SignInKey, Store: n.cluster.Store(), Nodes: n.cluster.Nodes(), HasQuorum: n.cluster.HasQuorum,
		Health: n.getHealth, Mesh: n.mesh, Fleet: n.fleet, Audit: auditLog, Ownership: n.ownership, Recording: n.recording,
		Directory: n.directory, Console: web.Files, Logger: n.logger, Registry: n.registry,
		Live: live.NewHandler(live.Config{
			Hub: n.hub, Addresses: func() []string { return api.ListAddresses(n.cluster.Nodes().List()) },
			MaxConnections: int(n.budget.viewers / live.ConnectionBytes), Logger: n.logger, Registerer: n.registry,
		}),
	})
	if err != nil {
		return err
	}
	n.addComponent("audit log", auditLog.Run)
	n.addComponent("API", server.Run)
	return nil
}
