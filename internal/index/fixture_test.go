package index_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/wait"
)

const (
	roundTrip        = 20 * time.Millisecond
	detectionDelay   = 250 * time.Millisecond
	replacementDelay = 10 * time.Second
)

type link struct{ from, to mesh.NodeID }

// network is a cluster in the virtual time of a synctest bubble. A cut link or a stopped node hangs, and is suspected after
// detectionDelay. The running node with the lowest ID is the leader.
type network struct {
	t     *testing.T
	store *controltest.Store

	mutex     sync.Mutex
	nodes     map[mesh.NodeID]*testNode
	cutAt     map[link]time.Time
	stoppedAt map[mesh.NodeID]time.Time
	// requestBytes counts the bodies that each node has received.
	requestBytes map[mesh.NodeID]int
	answerDelays map[mesh.NodeID]time.Duration
}

// testNode is one process, with a table in which the higher value wins.
type testNode struct {
	network *network
	id      mesh.NodeID
	mux     *http.ServeMux
	service *index.Service
	table   *index.Table[int, int]
	stop    func()
}

// startNetwork starts one node for each letter of domains.
func startNetwork(t *testing.T, domains string) *network {
	n := &network{
		t: t, store: controltest.NewStore(), nodes: map[mesh.NodeID]*testNode{},
		cutAt: map[link]time.Time{}, stoppedAt: map[mesh.NodeID]time.Time{}, requestBytes: map[mesh.NodeID]int{},
		answerDelays: map[mesh.NodeID]time.Duration{},
	}
	for position, domain := range domains {
		n.store.PutNode(control.NodeInfo{ID: mesh.NodeID(position + 1), FailureDomain: string(domain)})
	}
	for position := range domains {
		n.startNode(mesh.NodeID(position + 1))
	}
	t.Cleanup(func() {
		for id := range domains {
			n.stopNode(mesh.NodeID(id + 1))
		}
		time.Sleep(time.Minute) // Handlers and shared checks end by their timeouts.
	})
	advanceTime(2 * time.Second)
	return n
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// startNode starts a process with an empty table.
func (n *network) startNode(id mesh.NodeID) {
	node := &testNode{network: n, id: id, mux: http.NewServeMux()}
	node.service = indextest.NewServiceWithConfig(n.t, index.Config{Mesh: node, Store: n.store, ReplacementDelay: replacementDelay, IsLeader: func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return slices.Min(append(slices.Collect(maps.Keys(n.nodes)), id)) == id
	}})
	node.table = index.NewTable(node.service, index.TableConfig[int, int]{Name: "test", Supersedes: func(value, stored int) bool { return value > stored }})
	n.mutex.Lock()
	n.nodes[id] = node
	delete(n.stoppedAt, id)
	n.mutex.Unlock()
	node.stop = indextest.RunService(n.t, node.service)
}

func (n *network) stopNode(id mesh.NodeID) {
	if node := n.getNode(id); node != nil {
		n.mutex.Lock()
		delete(n.nodes, id)
		n.stoppedAt[id] = time.Now()
		n.mutex.Unlock()
		node.stop()
	}
}

func (n *network) getNode(id mesh.NodeID) *testNode {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.nodes[id]
}

func (n *network) cutLinks(id mesh.NodeID, others ...mesh.NodeID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, other := range others {
		n.cutAt[link{id, other}], n.cutAt[link{other, id}] = time.Now(), time.Now()
	}
}

func (n *network) healLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cutAt)
}

func (n *network) setAnswerDelay(id mesh.NodeID, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.answerDelays[id] = delay
}

func (n *network) takeRequestBytes(id mesh.NodeID) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	defer delete(n.requestBytes, id)
	return n.requestBytes[id]
}

func (n *network) requireValues(expected map[int]int, ids ...mesh.NodeID) {
	n.t.Helper()
	for _, id := range ids {
		require.Equal(n.t, expected, maps.Collect(n.getNode(id).table.All()), "node %d", id)
	}
}

func (node *testNode) putValue(key, value int) {
	node.table.PutEntries(index.Entry[int, int]{Key: key, Value: value})
}

func (node *testNode) Self() mesh.Member    { return mesh.Member{Node: node.id} }
func (node *testNode) Mux() *http.ServeMux  { return node.mux }
func (node *testNode) OpenLink(mesh.NodeID) {}

func (node *testNode) GetNodeState(mesh.NodeID) mesh.PeerState { return mesh.PeerState{} }

func (node *testNode) IsReachable(id mesh.NodeID) bool {
	n := node.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !slices.ContainsFunc([]time.Time{n.cutAt[link{node.id, id}], n.stoppedAt[id]}, func(failedAt time.Time) bool {
		return !failedAt.IsZero() && time.Since(failedAt) >= detectionDelay
	})
}

func (node *testNode) AfterUnreachable(id mesh.NodeID, notify func()) (stop func()) {
	return indextest.PollUntilUnreachable(node, id, notify)
}

func (node *testNode) Peers() (peers []mesh.PeerState) {
	node.network.mutex.Lock()
	ids := slices.Sorted(maps.Keys(node.network.nodes))
	node.network.mutex.Unlock()
	for _, id := range ids {
		if id != node.id {
			peers = append(peers, mesh.PeerState{Member: mesh.Member{Node: id}, Reachable: node.IsReachable(id)})
		}
	}
	return peers
}

func (node *testNode) Links() []mesh.PeerState {
	links := node.Peers()
	for position, link := range links {
		for _, other := range node.service.ListIndexNodes() {
			if peer := node.network.getNode(link.Member.Node); peer != nil && peer.id != other && peer.IsReachable(other) {
				links[position].Reaches = append(links[position].Reaches, other)
			}
		}
	}
	return links
}

// crossLink returns the process at the other end after half a round trip. A message that is lost fails after a second.
func (node *testNode) crossLink(ctx context.Context, id mesh.NodeID) (*testNode, error) {
	n := node.network
	if err := wait.Sleep(ctx, roundTrip/2); err != nil {
		return nil, err
	}
	n.mutex.Lock()
	target, isCut := n.nodes[id], !n.cutAt[link{node.id, id}].IsZero()
	n.mutex.Unlock()
	if target == nil || isCut {
		return nil, errors.Join(errors.New("the connection was reset"), wait.Sleep(ctx, time.Second))
	}
	return target, nil
}

func (node *testNode) SendRequest(ctx context.Context, id mesh.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	target, err := node.crossLink(ctx, id)
	if err != nil {
		return err
	}
	request, response := httptest.NewRequestWithContext(ctx, method, path, body), httptest.NewRecorder()
	node.network.mutex.Lock()
	node.network.requestBytes[id] += int(request.ContentLength)
	delay := node.network.answerDelays[id]
	node.network.mutex.Unlock()
	if !strings.HasSuffix(path, "/push") {
		delay = 0
	}
	_ = wait.Sleep(ctx, delay/2)
	target.mux.ServeHTTP(response, request)
	_ = wait.Sleep(ctx, delay/2)
	if _, err := node.crossLink(ctx, id); err != nil {
		return err
	}
	if response.Code != http.StatusOK {
		return errors.New(response.Body.String())
	}
	return readBody(response.Body)
}
