package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/preauth"
	"example.com/fieldcam/internal/restore"
)

const (
	// requestReadTimeout limits the TLS handshake, the header, and the body of a join request.
	requestReadTimeout = 10 * time.Second
	idleTimeout        = 2 * time.Minute
	maxHeaderBytes     = 16 << 10
	maxRequestsPerPeer = 4096
	// preauthBudgetBytes admits about maxNodeCount TLS handshakes at once, which are charged as parsed headers.
	preauthBudgetBytes = 3 * preauth.MinBudgetBytes
	// unacknowledgedTimeout drops a connection across a partition. TCP's own backoff would keep
	// etcd's streams silent for about as long again after the partition has ended.
	unacknowledgedTimeout = 3 * time.Second
)

func listenOnControlPort(ctx context.Context, address string, credentials *pki.Credentials) (net.Listener, error) {
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
		})
		return errors.Join(err, optionErr)
	}}
	listenConfig.SetMultipathTCP(false) // MPTCP sockets, the default, lack that option.
	listener, err := listenConfig.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open cluster.listen: %w", err)
	}
	tlsConfig := credentials.NewServerTLS()
	tlsConfig.ClientAuth = tls.VerifyClientCertIfGiven // A joining node has no certificate.
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	return tls.NewListener(preauth.NewListener(listener, preauthBudgetBytes), tlsConfig), nil
}

func (c *Cluster) newServer() *http.Server {
	public, nodesOnly := http.NewServeMux(), http.NewServeMux()
	joinMethod.Handle(public, c.serveJoin)
	statusMethod.Handle(nodesOnly, c.supervisor.prober.serveStatus)
	copyMethod.Handle(nodesOnly, func(_ context.Context, after control.Revision) (control.Delta, error) {
		return control.NewDelta(c.store.mirror.Collect(""), after), nil
	})
	readMethod.Handle(nodesOnly, bindToMember(c.store.endpoints, memberService.Read))
	executeMethod.Handle(nodesOnly, bindToMember(c.store.endpoints, memberService.Execute))
	changesMethod.Handle(nodesOnly, bindToMember(c.store.endpoints, memberService.WaitForChanges))
	deltaMethod.Handle(nodesOnly, bindToMember(c.store.endpoints, memberService.ReadDelta))
	nodesOnly.HandleFunc("/", c.serveEtcdPeer)
	sameHistoryOnly := c.refuseOtherHistories(nodesOnly)
	server := &http.Server{
		ReadHeaderTimeout: requestReadTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: maxRequestsPerPeer, MaxReadFrameSize: preauth.MaxFrameSize},
		ErrorLog: slog.NewLogLogger(c.config.Logger.Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			peer := pki.PeerNodeID(*r.TLS)
			if peer == 0 { // Both HTTP versions support deadlines.
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(requestReadTimeout))
			} else {
				preauth.FindRequestConn(r).LiftLimits()
			}
			switch {
			case r.URL.Path == joinMethod.Path:
				public.ServeHTTP(w, r)
			case peer == 0:
				c.metrics.refusedRequests.Inc()
				http.Error(w, "this is the control port of a fieldcam node; it needs a node certificate", http.StatusForbidden)
			case pki.CheckPeerRelease(*r.TLS) != nil:
				c.metrics.refusedRequests.Inc()
				http.Error(w, pki.ErrOtherRelease.Error(), http.StatusUpgradeRequired)
			case c.isProbeOfQuarantine(r, peer):
				http.Error(w, errPeerQuarantined.Error(), http.StatusLocked)
			case c.isRemovedNode(peer) && c.mayLackRow(peer, *r.TLS):
				c.metrics.refusedRequests.Inc()
				http.Error(w, fmt.Sprintf("node %d is not in the restored state", peer), http.StatusServiceUnavailable)
			case c.isRemovedNode(peer):
				c.metrics.refusedRequests.Inc()
				http.Error(w, fmt.Sprintf("node %d has been removed from the cluster", peer), http.StatusGone)
			default:
				sameHistoryOnly.ServeHTTP(w, r)
			}
		}),
	}
	preauth.ConfigureServer(server)
	preauth.ChargeParsedHeaders(server)
	return server
}

var errNoMember = errors.New("this node runs no etcd member")

// bindToMember returns a handler that calls method on whichever member is running.
func bindToMember[Request, Response any](e *endpoints, method func(memberService, context.Context, Request) (Response, error)) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (response Response, err error) {
		if running := e.local.Load(); running != nil {
			return method(running, ctx, request)
		}
		return response, errNoMember
	}
}

func (c *Cluster) serveEtcdPeer(w http.ResponseWriter, r *http.Request) {
	if running := c.store.endpoints.local.Load(); running != nil && running.AcceptsPeer(pki.PeerNodeID(*r.TLS)) {
		running.Handler().ServeHTTP(w, r)
		return
	}
	http.Error(w, errNoMember.Error(), http.StatusServiceUnavailable)
}

// mayLackRow reports whether a merge may yet bring the row of peer, which StatusGone would make erase its state. A restore
// skips the IDs of nodes that joined after its backup.
func (c *Cluster) mayLackRow(peer control.NodeID, connection tls.ConnectionState) bool {
	isRestored := c.store.getLineageState().RestoreID != "" || c.checkPeerLineage(connection) != nil
	return isRestored && !c.store.hasRemovedNode(peer)
}

// isRemovedNode reports whether id was issued and is now in neither the node table nor etcd. A
// node that joined after this node's copy of the control state is not.
func (c *Cluster) isRemovedNode(id control.NodeID) bool {
	if _, listed := c.store.nodes.Get(id); listed {
		return false
	}
	if c.supervisor.local.getStatus().CountsVoteOf(id) {
		return false
	}
	// The row is read after LastNodeID, because one commit writes both.
	record, err := readClusterRecord(c.store.mirror)
	return err == nil && id <= record.Value.LastNodeID && !c.store.lookUpNodeEntry(id).Exists()
}

// hasRemovedNode reports whether the row of id is known to have been deleted.
func (s *store) hasRemovedNode(id control.NodeID) bool {
	return restore.HasDeleted(s.mirror, control.NodeSchema.Key(id.String()))
}
