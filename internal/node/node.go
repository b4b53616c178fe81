// Package node assembles one node from its configuration, runs it, and stops it in order.
//
// It imports every server package, and only cmd/fieldcam imports it. Run owns one goroutine per
// component.
package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"example.com/fieldcam/internal/api"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/bootstrap"
	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/health"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/management"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/settings/desired"
	"example.com/fieldcam/internal/shortage"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/talk"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/webhook"
)

const (
	handOverTimeout   = 15 * time.Second
	readyTimeout      = 5 * time.Second
	readyPollInterval = 50 * time.Millisecond
)

// node holds the components. All are built before any runs, so their callbacks may refer to each other.
type node struct {
	lifecycle
	settings config.Node
	version  string
	logger   *slog.Logger
	registry *prometheus.Registry
	budget   memoryBudget

	isStopping  atomic.Bool
	addressBook ingest.AddressBook

	cluster    *cluster.Cluster
	loop       *eventloop.Loop
	mesh       *mesh.Mesh
	index      *index.Service
	store      *store.Store
	hub        *fanout.Hub
	live       *live.Handler
	ownership  *ownership.Service
	ingest     *ingest.Service
	shortage   *shortage.Service
	egress     *shortage.EgressService
	directory  *directory.Directory
	events     ingest.EventRecorder
	devices    audit.DeviceHistories
	fleet      *fleet.Registry
	recording  *recording.Service
	upload     *upload.Service
	webhooks   *webhook.Service
	health     *health.Monitor
	management *management.Service
	talk       *talk.Service
	api        *api.Server

	agentSettings *desired.Service
}

// Run serves until ctx ends, and then hands the node's cameras to other nodes before it returns. It
// returns cluster.ErrRemoved if the node no longer belongs to the cluster.
func Run(ctx context.Context, settings config.Node, version string, logger *slog.Logger) error {
	for {
		if err := runOnce(ctx, settings, version, logger); !errors.Is(err, cluster.ErrRolledBack) {
			return err
		}
	}
}

func runOnce(ctx context.Context, settings config.Node, version string, logger *slog.Logger) (err error) {
	n := &node{settings: settings, version: version, logger: logger, registry: prometheus.NewRegistry(), budget: divideMemory(settings)}
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.budget.configureRuntime()

	defer func() { err = errors.Join(err, n.closeAll()) }()
	n.cluster, err = cluster.Open(ctx, cluster.Config{
		Node:         settings,
		RestoreRules: bootstrap.RestoreRules,
		CheckMount:   func(dataDirectory string) error { return store.CheckMount(settings.StateDirectory, dataDirectory) },
		Logger:       logger,
		Registerer:   n.registry,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.cluster.Close)
	if err := n.waitUntilCaughtUp(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	builders := []func() error{
		n.buildEventLoop, n.buildMesh, n.buildIndex, n.buildStore, n.buildFanout, n.buildIngest, n.buildShortage,
		n.buildOwnership, n.buildManagement, n.buildRecording, n.buildUpload, n.buildSettings, n.buildDirectory, n.buildAPI, n.buildRTSP, n.buildBalancing,
	}
	for _, build := range builders {
		if err := build(); err != nil {
			return err
		}
	}

	n.addComponent("systemd notification", n.notifyReady)
	failed := n.startAll()
	defer n.stopAll()
	logger.Info("node started", "name", settings.Name, "id", n.mesh.Self().Node, "version", version, "url", settings.API.PublicURL)
	select {
	case err := <-failed:
		return err
	case <-n.cluster.Removed():
		return cluster.ErrRemoved
	case err := <-n.cluster.Replaced():
		return err
	case <-n.cluster.RolledBack():
		return cluster.ErrRolledBack
	case <-ctx.Done():
		n.handOver()
		return nil
	}
}

// notifyReady tells systemd that the node has started, once it reaches every peer or after
// readyTimeout. `systemctl restart` waits for this, which paces a rolling restart.
func (n *node) notifyReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for ctx.Err() == nil {
		time.Sleep(readyPollInterval)
		if !slices.ContainsFunc(n.mesh.Peers(), func(peer mesh.PeerState) bool { return !peer.Reachable }) {
			break
		}
	}
	_, err := daemon.SdNotify(false, daemon.SdNotifyReady)
	return err
}

func (n *node) handOver() {
	n.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	if err := n.ownership.HandOver(ctx); err != nil {
		n.logger.Warn("stopping without a complete hand-over", "error", err)
	}
}

func (n *node) getHealth() mesh.Health {
	disks := n.store.Health()
	return mesh.Health{
		DiskStalled:        disks.Stalled,
		LacksReorderMemory: n.shortage.LacksReorderMemory(),
		OverCapacity:       n.shortage.IsOverCapacity(),
		DiskFull:           disks.Full,
		StateDiskFailed:    n.cluster.GetDiskError() != nil,
		Overloaded:         n.ingest.IsOverloaded(media.Now()) || n.shortage.IsOverloaded(),
		Stopping:           n.isStopping.Load(),
		LacksQuorum:        !n.cluster.HasQuorum(),
		Degraded:           n.mesh.IsDegraded(),
		Stalling:           n.mesh.IsStalling(),
		HasViewerQueue:     n.egress.HasViewerQueue(),
		ReducesFeeds:       n.egress.IsReducingFeeds(),
	}
}

// lacksQuorum reports whether a majority may be running without this node, on the control port or on the mesh port.
func (n *node) lacksQuorum() bool {
	return !n.cluster.HasQuorum() || n.mesh.LacksMostVoters()
}
