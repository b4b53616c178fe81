// Package index owns the choice of the three index nodes, which hold the views of the whole fleet, and the one
// mechanism that carries changes to them.
//
// Each process numbers its changes of a Stream under a random Origin. Every node that holds changes forwards them to
// each index node, from that node's cursor. The changes of other processes are forwarded only if the index node still
// lacks them after a delay, which is how a new index node merges the others, and how a change crosses a cut link. A
// Store keeps the changes: Table keeps the latest value of each key, and package audit every event. Other nodes
// reach the views through Service.Forward and NewCall.
//
// It imports control, mesh and rpc. Run owns the goroutine that chooses the index nodes, and for each Stream one that
// checks the merge and one for each receiver. All exported methods are safe for concurrent use.
package index

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wait"
)

// receiverCheckInterval is the time within which a stream follows a change of the index nodes or of their reachability.
const receiverCheckInterval = 100 * time.Millisecond

// Mesh is the part of a mesh.Mesh that the package uses.
type Mesh interface {
	Self() mesh.Member
	Peers() []mesh.PeerState
	Links() []mesh.PeerState
	IsReachable(node mesh.NodeID) bool
	AfterUnreachable(node mesh.NodeID, notify func()) (stop func())
	GetNodeState(node mesh.NodeID) mesh.PeerState
	OpenLink(node mesh.NodeID)
	Mux() *http.ServeMux
	SendRequest(ctx context.Context, node mesh.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error
}

// Config configures a Service.
type Config struct {
	Mesh  Mesh
	Store control.Store
	// IsLeader reports whether this node leads etcd, and so chooses the index nodes.
	IsLeader func() bool
	// ReplacementDelay is how long an index node may be absent before another replaces it. It defaults to one minute.
	ReplacementDelay time.Duration
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Service is one node's part of the mechanism.
type Service struct {
	config     Config
	self       mesh.NodeID
	metrics    metrics
	membership atomic.Pointer[membership]
	// demotedAt maps the mesh.NodeID of an index node to the time.Time of its last demotion.
	demotedAt   sync.Map
	stopWatches func()
	handOver    Call[mesh.NodeID, bool]

	mutex   sync.Mutex
	streams []*Stream
}

// New returns a Service that follows the control state until Close.
func New(config Config) *Service {
	s := &Service{config: config, self: config.Mesh.Self().Node}
	s.watchMembership()
	s.metrics = newMetrics(config.Registerer, s)
	s.handOver = NewCall(s, handOverMethod, handOverTimeout, s.mergeNode)
	readinessMethod.Handle(config.Mesh.Mux(), s.reportReadiness)
	return s
}

// Close stops following the control state.
func (s *Service) Close() { s.stopWatches() }

// Self returns the ID of this node.
func (s *Service) Self() mesh.NodeID { return s.self }

// GetMesh returns the transport, for the attempts of Forward.
func (s *Service) GetMesh() Mesh { return s.config.Mesh }

// ListIndexNodes returns the index nodes by rising ID. The caller must not modify them.
func (s *Service) ListIndexNodes() []mesh.NodeID { return s.membership.Load().members }

// IsIndexNode reports whether this node is an index node. That can change at any time.
func (s *Service) IsIndexNode() bool { return slices.Contains(s.ListIndexNodes(), s.self) }

// ListUnreachableNodes returns the nodes of the whole cluster that the failure detector suspects.
func (s *Service) ListUnreachableNodes() (unreachable []mesh.NodeID) {
	for _, node := range s.membership.Load().nodes {
		if !s.config.Mesh.IsReachable(node.ID) {
			unreachable = append(unreachable, node.ID)
		}
	}
	return unreachable
}

func (s *Service) listStreams() []*Stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.streams
}

// Run forwards the streams until ctx ends. It must outlast the components that write to them.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.runSelection(ctx) })
	members := s.ListIndexNodes()
	for startedCount := 0; ctx.Err() == nil; _ = wait.Sleep(ctx, receiverCheckInterval) {
		previous := members
		members = s.ListIndexNodes()
		s.demoteAbsentNodes(members, previous)
		// With a link, this node's own failure detector judges each index node, and not that of the voters.
		for _, node := range members {
			if node != s.self {
				s.config.Mesh.OpenLink(node)
			}
		}
		streams := s.listStreams()
		for _, stream := range streams[startedCount:] {
			workers.Go(func() { stream.runMaintenance(ctx) })
		}
		startedCount = len(streams)
		for _, stream := range streams {
			stream.reconcileSenders(ctx, &workers)
		}
	}
	return nil
}
