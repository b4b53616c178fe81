// Package member runs one embedded etcd member and translates between etcd and package control.
// It is the only package that imports etcd. It opens no port: the caller serves Member.Handler.
//
// All methods are safe for concurrent use. Stop ends every goroutine that Start began, except after ErrFailed.
package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/crypto/bcrypt"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
	_ "example.com/fieldcam/internal/envproxy" // It keeps etcd's peer connections away from HTTPS_PROXY.
)

// A follower starts an election after electionTicks to 2*electionTicks-1 ticks with no heartbeat.
// See journal/control-failover.md for the alternatives.
const (
	tickMilliseconds = 45
	electionTicks    = 5
)

const (
	// etcd keeps retainedLogEntries in memory. One entry can hold a whole batch of takeovers.
	retainedLogEntries      = 100
	snapshotInterval        = 1000
	defaultMaxDatabaseBytes = 4 << 30
	// maxRequestBytes leaves room for the encoding of the largest commit, which names each
	// conditional key twice.
	maxRequestBytes = 3 * control.MaxCommitBytes
	maxLearners     = 5
)

func init() {
	// etcd preallocates two segments, of 64 MB by default. This variable is its only setting.
	wal.SegmentSizeBytes = 8 << 20
}

// Config configures a Member.
type Config struct {
	Directory string
	// Name and Address identify this member. Address is the host:port that serves Handler over TLS.
	Name, Address string
	// SourceIP, if set, is the source address of connections to other members.
	SourceIP net.IP
	// Peers lists all members, this one included, when it joins with an empty Directory. With an
	// empty Directory and no Peers, the member bootstraps a new etcd cluster.
	Peers []voters.Member
	// JoinIndex, if Peers is set, is a log index between the addition of this member and its promotion.
	JoinIndex uint64
	Lineage   Lineage
	// ResumeMarker, unless empty, is a key that the member commits before its first transaction.
	ResumeMarker string
	// HasMovedPeers makes the member save a snapshot once it has replayed its log. The addresses in that log replace those of
	// UpdatePeerAddresses, which the snapshot prevents at the next start.
	HasMovedPeers bool
	// MaxDatabaseBytes is etcd's quota for its database file. The default is 4 GiB.
	MaxDatabaseBytes int64
	// KeyPairFile and AuthorityFile are PEM files. etcd reads KeyPairFile for each connection.
	KeyPairFile, AuthorityFile string
	ServerName                 string
	Logger                     *slog.Logger
}

// Member is a running etcd member.
type Member struct {
	server    *etcdserver.EtcdServer
	handler   http.Handler
	lineage   Lineage
	changes   *changeLog
	snapshots snapshotCache
	// joinIndex is Config.JoinIndex.
	joinIndex uint64
	// resumeMarker is Config.ResumeMarker.
	resumeMarker      string
	isMarkerCommitted atomic.Bool
	// failure ends on ErrFailed.
	failure context.Context
}

// Exists reports whether directory holds a member that Start can resume.
func Exists(directory string) bool { return wal.Exist(datadir.ToWALDir(directory)) }

// Start resumes, joins or bootstraps a member. It does not wait for a leader.
func Start(c Config) (*Member, error) {
	failure, reportFailure := context.WithCancel(context.Background())
	serverConfig := newServerConfig(c, fatalHook{reportFailure})
	m, err := runUntilFailure(failure, func() (*Member, error) { return startServer(failure, c, serverConfig) })
	if err != nil {
		return nil, fmt.Errorf("start etcd member %q in %q: %w", c.Name, c.Directory, err)
	}
	return m, nil
}

func startServer(failure context.Context, c Config, serverConfig config.ServerConfig) (*Member, error) {
	server, err := etcdserver.NewServer(serverConfig)
	if err != nil {
		return nil, err
	}
	if c.HasMovedPeers {
		server.ForceSnapshot()
	}
	server.Start()
	m := &Member{
		server: server, handler: etcdhttp.NewPeerHandler(serverConfig.Logger, server), lineage: c.Lineage,
		changes: newChangeLog(c.Lineage.toRevision(server.KV().Rev())), joinIndex: c.JoinIndex, failure: failure, resumeMarker: c.ResumeMarker,
		snapshots: snapshotCache{semaphore: make(chan struct{}, 1)},
	}
	context.AfterFunc(failure, m.Stop)
	server.GoAttach(m.recordChanges)
	server.GoAttach(func() { m.maintainSpace(c.Logger) })
	return m, nil
}

func newServerConfig(c Config, hook fatalHook) config.ServerConfig {
	logger := newEtcdLogger(c.Logger, hook)
	peerURLs := types.URLsMap{c.Name: newPeerURLs(c.Address)}
	for _, peer := range c.Peers {
		peerURLs[peer.Name] = newPeerURLs(peer.Address)
	}
	var sourceHost string
	if c.SourceIP != nil { // etcd appends ":0", so an IPv6 address needs its brackets.
		sourceHost = strings.TrimSuffix(net.JoinHostPort(c.SourceIP.String(), ""), ":")
	}
	return config.ServerConfig{
		Name: c.Name, DataDir: c.Directory, Logger: logger,
		PeerURLs: peerURLs[c.Name], InitialPeerURLsMap: peerURLs, InitialClusterToken: c.Name, NewCluster: len(c.Peers) == 0,
		PeerTLSInfo: transport.TLSInfo{
			CertFile: c.KeyPairFile, KeyFile: c.KeyPairFile, TrustedCAFile: c.AuthorityFile,
			ServerName: c.ServerName, MinVersion: tls.VersionTLS13, LocalAddr: sourceHost,
		},
		TickMs: tickMilliseconds, ElectionTicks: electionTicks, PreVote: true,
		// voters.Plan checks the quorum itself. etcd's check refuses changes for 5 s after a connect.
		StrictReconfigCheck: false, MaxLearners: maxLearners,
		SnapshotCount: snapshotInterval, SnapshotCatchUpEntries: retainedLogEntries, MaxSnapFiles: 2, MaxWALFiles: 2,
		QuotaBackendBytes: cmp.Or(c.MaxDatabaseBytes, defaultMaxDatabaseBytes), MaxRequestBytes: maxRequestBytes, BackendFreelistType: bolt.FreelistMapType,
		// The log makes commits durable, so the database may be written seldom.
		BackendBatchInterval: time.Second,
		WarningApplyDuration: time.Second, BcryptCost: uint(bcrypt.DefaultCost), V2Deprecation: config.V2DeprDefault,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(c.Name, logger),
	}
}

func newPeerURLs(address string) types.URLs {
	return types.URLs{url.URL{Scheme: "https", Host: address}}
}

// Handler serves the requests of other members.
func (m *Member) Handler() http.Handler { return m.handler }

// HasStopped reports whether the member has stopped, which it does by itself once it is removed or has failed.
func (m *Member) HasStopped() bool {
	select {
	case <-m.server.StoppingNotify():
		return true
	default:
		return m.HasFailed()
	}
}

// Stop stops the member and waits for it. A failed member may never finish, but sends no message once Stop has returned.
func (m *Member) Stop() {
	go m.server.HardStop()
	select {
	case <-m.server.StopNotify():
	case <-m.failure.Done():
		m.server.PauseSending()
	}
}

// errStopped reports a request to a member that has stopped.
var errStopped = errors.New("the etcd member has stopped")

// runAttached runs request while etcd's database is open. etcd closes it when the member stops,
// and a later read would panic.
func runAttached[T any](ctx context.Context, m *Member, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result T
	var err error
	done := make(chan struct{})
	m.server.GoAttach(func() {
		defer close(done)
		result, err = request(ctx)
	})
	select {
	case <-done:
		return result, err
	case <-m.server.StoppingNotify():
		var zero T
		return zero, errStopped
	}
}

// ID returns the member's voters.Member.ID.
func (m *Member) ID() uint64 { return uint64(m.server.MemberID()) }
