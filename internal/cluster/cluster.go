package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/restore"
)

// startTimeout is how long Open waits for a quorum and for all voters.
const startTimeout = 3 * time.Second

// ErrRemoved reports that the node has been removed from its cluster.
var ErrRemoved = errors.New("this node has been removed from the cluster; run `fieldcam cluster join` to add it again")

// Config configures a Cluster.
type Config struct {
	Node config.Node
	// RestoreRules merge the copies in the data directories after a restore.
	RestoreRules restore.Rules
	// CheckMount, unless nil, fails for a data directory that may be a mount point without its disk.
	CheckMount func(dataDirectory string) error
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Cluster is one node's membership of a cluster.
type Cluster struct {
	config     Config
	directory  *statedir.Directory
	store      *store
	copies     *restore.Copies
	supervisor *supervisor
	server     *http.Server
	metrics    metrics
	removed    chan struct{}
	replaced   chan error
	rolledBack chan struct{}
	cancel     context.CancelFunc
	tasks      sync.WaitGroup
	serving    sync.WaitGroup

	// catchUpError is valid once catchUpDone is closed.
	catchUpDone  chan struct{}
	catchUpError error

	hasStartedCopies atomic.Bool

	admissionMutex sync.Mutex
	// saveMutex serializes saveState and guards savedRevision.
	saveMutex      sync.Mutex
	savedRevision  control.Revision
	unsavedChanges *control.Tracker
	// savedKeyPair belongs to persistPeriodically while it runs.
	savedKeyPair []byte
}

// Open starts the node's part in the cluster, which runs until Close. A node with no control state
// first joins with the configured token, and retries until ctx ends.
//
// Open returns once the node has caught up with the control state and etcd has all its voters. If
// that takes more than a few seconds, it returns earlier; see WaitUntilCaughtUp.
func Open(ctx context.Context, clusterConfig Config) (*Cluster, error) {
	clusterConfig.Logger = cmp.Or(clusterConfig.Logger, slog.Default())
	directory, err := statedir.Open(clusterConfig.Node.ControlDirectory())
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		config: clusterConfig, directory: directory, replaced: make(chan error, 1),
		removed: make(chan struct{}), rolledBack: make(chan struct{}), catchUpDone: make(chan struct{}),
	}
	if err := c.loadState(ctx); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	listener, err := listenOnControlPort(ctx, clusterConfig.Node.Cluster.Listen, c.store.credentials)
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	c.startTasks(listener)
	if err := c.waitUntilStarted(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) loadState(ctx context.Context) error {
	node, logger := c.config.Node, c.config.Logger
	state, err := loadOrJoin(ctx, c.directory, node, logger)
	if err != nil {
		return err
	}
	c.savedRevision = state.Snapshot.Revision
	if c.store, err = newStore(state, node, logger); err != nil {
		return err
	}
	c.unsavedChanges = c.store.mirror.NewTracker()
	if c.copies, err = newCopies(c.config, c.store); err != nil {
		return err
	}
	if row, listed := c.store.nodes.Get(state.Node); listed && !strings.EqualFold(row.Name, node.Name) {
		return fmt.Errorf("%q belongs to node %q, not to %q; set `name: %s`, or delete that directory and join as a new node",
			c.directory.Path(), row.Name, node.Name, row.Name)
	}
	// A node needs no write in order to serve. persistPeriodically repeats both calls, and reports their errors.
	_, _ = c.directory.AdjustReserve()
	_ = c.renewCertificates()
	local, err := loadLocalMember(state.Node, c.directory, newMemberConfig(c.directory, node, logger), &c.store.endpoints.local)
	if err != nil {
		return err
	}
	c.store.aheadRevision.Store(int64(local.getRecord().AheadRevision))
	prober := newProber(c.store, local)
	c.supervisor = &supervisor{
		store: c.store, local: local, prober: prober, logger: logger, leaveFork: c.leaveFork, copyFrom: c.copyFrom,
		leader: &leaderDuties{store: c.store, prober: prober, logger: logger},
	}
	return nil
}

func newMemberConfig(directory *statedir.Directory, node config.Node, logger *slog.Logger) member.Config {
	return member.Config{
		Directory: directory.EtcdPath(), Address: node.Cluster.Advertise, SourceIP: getSourceIP(node), Logger: logger,
		KeyPairFile: directory.KeyPairPath(), AuthorityFile: directory.AuthorityPath(), ServerName: pki.ProtocolServerName,
	}
}

func (c *Cluster) startTasks(listener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel, c.metrics, c.server = cancel, newMetrics(c), c.newServer()
	c.serving.Go(func() {
		if err := c.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			c.config.Logger.Error("the control port has failed", "error", err)
		}
	})
	c.tasks.Go(func() { c.store.followChanges(ctx) })
	c.tasks.Go(func() { c.persistPeriodically(ctx) })
	c.tasks.Go(func() { c.supervisor.local.disk.probePeriodically(ctx) })
	c.tasks.Go(func() { c.catchUp(ctx) })
	c.tasks.Go(func() { c.publishPeriodically(ctx) })
	c.tasks.Go(func() { c.store.checkDivergencePeriodically(ctx) })
	c.tasks.Go(func() {
		if errors.Is(c.supervisor.run(ctx), ErrRemoved) {
			close(c.removed)
		}
	})
}

func (c *Cluster) isRemoved() bool { return isClosed(c.removed) }

// Close hands over etcd's leadership, saves the control state and stops all goroutines.
func (c *Cluster) Close() error {
	c.cancel()
	c.tasks.Wait()
	isRemoved := c.isRemoved() || c.supervisor.checkRemovalOnce()
	if isClosed(c.rolledBack) {
		c.removeForkedCopies() // A write may have been in progress.
	}
	if running := c.store.endpoints.local.Load(); running != nil {
		if err := handOverLeadership(running, c.Self().ID, c.supervisor.prober.measureSilences(c.store.nodes.List())); err != nil {
			c.config.Logger.Info("stopping as the etcd leader", "error", err)
		}
	}
	// The port closes first. A node that answered with its member stopped would look restarted, and
	// the leader would remove a voter that is about to be absent.
	err := c.server.Close()
	c.serving.Wait()
	c.supervisor.local.stopMember()
	c.store.endpoints.client.CloseIdleConnections()
	if isRemoved {
		return errors.Join(err, c.eraseSecrets(), c.directory.Close())
	}
	return errors.Join(err, c.supervisor.saveAheadRevision(), c.saveState(), c.directory.Close())
}

// Store returns the control state.
func (c *Cluster) Store() control.Store { return c.store }

// Nodes returns the node table.
func (c *Cluster) Nodes() *control.NodeTable { return c.store.nodes }

// Self returns this node's row.
func (c *Cluster) Self() control.NodeInfo {
	row, _ := c.store.nodes.Get(c.store.endpoints.self)
	row.ID = c.store.endpoints.self
	return applyConfig(row, c.config.Node)
}

// Secrets returns the keys that all nodes share.
func (c *Cluster) Secrets() Secrets { return c.store.secrets }

// HasQuorum reports whether the node has recently reached an etcd member that has a leader and all commits.
func (c *Cluster) HasQuorum() bool { return c.store.endpoints.hasQuorum() && !c.store.isAheadOfEtcd() }

// IsSettled reports whether etcd has a leader and its full number of voters.
func (c *Cluster) IsSettled() bool { return c.supervisor.settled.Load() }

// IsLeader reports whether this node's etcd member is the leader.
func (c *Cluster) IsLeader() bool { return c.supervisor.prober.getOwnStatus().View.IsLeader }

// SetStallSource tells the leader how long this node has recently stalled, so that it can move the node's vote.
func (c *Cluster) SetStallSource(getStallTime func() time.Duration) {
	c.supervisor.prober.stallSource.Store(&stallSource{getStallTime, time.Now()})
}

// SetReachability makes this node send its requests to the voters that isReachable, before any others.
func (c *Cluster) SetReachability(isReachable func(control.NodeID) bool) {
	c.store.endpoints.isReachable.Store(&isReachable)
}

// Removed is closed once the node has been removed from the cluster. It should then stop.
func (c *Cluster) Removed() <-chan struct{} { return c.removed }

// ServerTLS returns a configuration that accepts only nodes of this cluster and lineage.
func (c *Cluster) ServerTLS() *tls.Config {
	tlsConfig := c.store.credentials.NewServerTLS()
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if peer := pki.PeerNodeID(state); c.isRemovedNode(peer) {
			return fmt.Errorf("node %d has been removed from the cluster", peer)
		}
		return c.checkPeerLineage(state)
	}
	return tlsConfig
}

// ClientTLS returns a configuration for connecting to any node of this cluster and lineage.
func (c *Cluster) ClientTLS() *tls.Config {
	tlsConfig := c.store.credentials.NewClientTLS()
	tlsConfig.VerifyConnection = c.checkPeerLineage
	return tlsConfig
}

func (c *Cluster) checkPeerLineage(state tls.ConnectionState) error {
	lineage := c.store.getLineageState()
	return pki.CheckPeerLineage(state, int64(lineage.Number), lineage.RestoreID)
}

// GetHTTPSCertificate returns the default HTTPS certificate, which the cluster's authority signs.
// It is a value for tls.Config.GetCertificate.
func (c *Cluster) GetHTTPSCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.store.credentials.GetHTTPSCertificate(hello)
}
