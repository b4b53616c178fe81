// Package gateway is the process that takes video from cameras that cannot run the agent. It runs an agent.HostedCamera for each
// camera that pushes to it, that it pulls, or of which it has a backlog.
//
// Run owns all goroutines: one reports to the cluster, each listener has one, and each connection and each active camera has one.
// Package registry is the nodes' side.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	requestTimeout = 5 * time.Second
	// handOverTimeout is how long a gateway that stops waits for the others to take its cameras, and for its backlog to upload.
	handOverTimeout      = 6 * time.Second
	handOverPollInterval = 100 * time.Millisecond
)

// gateway is the state of one Run.
type gateway struct {
	settings     config.Gateway
	version      string
	logger       *slog.Logger
	identity     *identity
	cluster      *client.Client
	pullNetworks []netip.Prefix
	metrics      *metrics

	assignment atomic.Pointer[assignment]
	// outdated is the latest assignment that a refused claim has shown to be out of date.
	outdated   atomic.Pointer[assignment]
	reporter   reporter
	isStopping atomic.Bool
	// hasResumedBacklogs says that every spool with frames has a worker.
	hasResumedBacklogs atomic.Bool

	// workerContext outlasts the listeners, for the hand-over.
	workerContext context.Context
	workerGroup   sync.WaitGroup
	// mutex is a leaf lock. It guards the fields below, and worker.sessionCount.
	mutex   sync.Mutex
	workers map[media.CameraID]*worker
	// refusedAt has the time of each camera's latest failure to be pulled.
	refusedAt map[media.CameraID]time.Time
}

// Run serves until ctx ends.
func Run(ctx context.Context, settings config.Gateway, version string, logger *slog.Logger) error {
	lock, err := spool.Lock(vfs.Default, settings.StateDirectory)
	if err != nil {
		return errors.Join(errors.New("each gateway needs a state_directory of its own"), err)
	}
	defer lock.Close()
	g := &gateway{
		settings: settings, version: version, logger: logger, pullNetworks: settings.ListPullNetworks(), reporter: newReporter(),
		workers: map[media.CameraID]*worker{}, refusedAt: map[media.CameraID]time.Time{},
	}
	g.metrics = newMetrics(g)
	if g.identity, err = loadIdentity(settings); err != nil {
		return err
	}
	if g.cluster, err = g.identity.newClient(settings.ClusterAuthorityFile); err != nil {
		return err
	}
	defer g.cluster.Close()
	if err := g.identity.enrol(ctx, g.cluster, settings.StateDirectory, logger); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	return g.serve(ctx)
}

func (g *gateway) serve(ctx context.Context) error {
	var stopWorkers context.CancelFunc
	g.workerContext, stopWorkers = context.WithCancel(context.WithoutCancel(ctx))
	defer g.workerGroup.Wait()
	defer stopWorkers()
	g.restoreAssignment()

	servers := newServerGroup(ctx)
	if err := g.startServers(servers); err != nil {
		return errors.Join(err, servers.stop())
	}
	g.workerGroup.Go(func() { g.runReports(g.workerContext) })
	g.logger.Info("the gateway is running", "gateway", g.identity.token.Name, "version", g.version)
	<-servers.ctx.Done()
	g.isStopping.Store(true)
	err := servers.stop()
	g.waitForHandOver()
	return err
}

// waitForHandOver returns once no camera needs this gateway, or none can be helped by waiting.
func (g *gateway) waitForHandOver() {
	ctx, cancel := context.WithTimeout(g.workerContext, handOverTimeout)
	defer cancel()
	if g.reporter.refreshAssignment(ctx) != nil {
		return
	}
	for isWaiting := true; isWaiting; isWaiting = wait.Sleep(ctx, handOverPollInterval) == nil && g.summarizeWorkers().isHandingOver {
		g.wakeWorkers()
	}
}

func (g *gateway) getSpoolRoot() string { return filepath.Join(g.settings.StateDirectory, "spools") }
