package ownership_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

const (
	testCamera media.CameraID = 1
	testSpool  media.SpoolID  = 77
)

var testKey = wire.PublicKey{1}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNode is a Service on a real mesh, with a store that commits when the test says so.
type testNode struct {
	*ownership.Service
	registry *prometheus.Registry
	stop     func()
	health   atomic.Pointer[mesh.Health]

	mutex     sync.Mutex
	appended  []store.Commit
	published []media.Sequence
	durable   media.SequenceSet
}

func (n *testNode) Append(frame media.Frame, epoch media.Epoch) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.appended = append(n.appended, store.Commit{Camera: frame.Camera, Epoch: epoch, Range: media.SequenceRange{Start: frame.Sequence, End: frame.Sequence + 1}})
	return nil
}

func (n *testNode) commitAppended() {
	n.mutex.Lock()
	commits := n.appended
	n.appended = nil
	n.mutex.Unlock()
	n.HandleCommit(commits, nil)
}

func (n *testNode) hasPublished(sequence media.Sequence) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Contains(n.published, sequence)
}

func (n *testNode) isDurable(sequence media.Sequence) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.durable.Contains(sequence)
}

type testCluster struct {
	t       testing.TB
	control *controltest.Store
	meshes  *meshtest.Cluster
	nodes   map[mesh.NodeID]*testNode
}

func newTestCluster(t testing.TB, nodeCount int, cameraCount media.CameraID) *testCluster {
	c := &testCluster{t: t, control: controltest.NewStore(), meshes: meshtest.New(t, nodeCount), nodes: map[mesh.NodeID]*testNode{}}
	var ops []control.Op
	for index := range cameraCount {
		ops = append(ops, ownership.NewRecordOp(index+1, testKey))
	}
	_, err := c.control.Commit(t.Context(), ops...)
	require.NoError(t, err)
	for index := range mesh.NodeID(nodeCount) {
		c.control.PutNode(control.NodeInfo{ID: index + 1})
		c.startNode(index + 1)
	}
	c.waitUntil("every heartbeat lists all peers", func() bool {
		return !slices.ContainsFunc(c.meshes.Meshes, func(m *mesh.Mesh) bool {
			return slices.ContainsFunc(m.Peers(), func(peer mesh.PeerState) bool { return len(peer.Reaches) < nodeCount-1 })
		})
	})
	return c
}

func (c *testCluster) startNode(id mesh.NodeID) {
	node := &testNode{registry: prometheus.NewPedanticRegistry()}
	node.health.Store(&mesh.Health{})
	service, err := ownership.New(ownership.Config{
		Control: c.control, Mesh: c.meshes.Meshes[id-1], Store: node, Logger: slog.New(slog.DiscardHandler), Registerer: node.registry,
		GetHealth: func() mesh.Health { return *node.health.Load() },
		Publish: func(_ media.Epoch, delivery media.Delivery) {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			node.published = append(node.published, delivery.Sequence)
		},
		OnDurable: func(_ media.CameraID, _ media.Epoch, sequences media.SequenceRange) {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			node.durable.Add(sequences)
		},
	})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(c.t, service.Run(ctx)) })
	node.Service, node.stop = service, func() { cancel(); group.Wait() }
	c.t.Cleanup(node.stop)
	c.nodes[id] = node
}

func (c *testCluster) killNodes(ids ...mesh.NodeID) {
	for _, id := range ids {
		c.nodes[id].stop()
		delete(c.nodes, id)
	}
	for _, id := range ids {
		c.meshes.Stop(int(id - 1))
	}
}

func (c *testCluster) restartNode(id mesh.NodeID) {
	c.meshes.Restart(int(id - 1))
	c.startNode(id)
}

func (c *testCluster) setHealth(id mesh.NodeID, health mesh.Health) {
	c.nodes[id].health.Store(&health)
	c.meshes.SetHealth(int(id-1), health)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, 30*time.Second, 2*time.Millisecond, description)
}

// getNonMember returns a running node that is not in pair.
func (c *testCluster) getNonMember(pair ownership.Pair) *testNode {
	for id, node := range c.nodes {
		if !pair.HasNode(id) {
			return node
		}
	}
	require.FailNow(c.t, "every running node is a member")
	return nil
}

// waitForRecord returns camera's record once it satisfies condition on every running node.
func (c *testCluster) waitForRecord(camera media.CameraID, condition func(*ownership.Record) bool) (record *ownership.Record) {
	c.t.Helper()
	c.waitUntil("record satisfies the condition on every node", func() bool {
		for _, node := range c.nodes {
			if record, _ = node.Lookup(camera); !condition(record) {
				return false
			}
		}
		return true
	})
	return record
}

func (c *testCluster) claimCamera(camera media.CameraID) *ownership.Record {
	c.getNonMember(ownership.Pair{}).Claim(camera, testSpool)
	return c.waitForRecord(camera, (*ownership.Record).IsAssigned)
}

func newRequest(run media.RunID, incarnation media.Incarnation) ownership.Request {
	return ownership.Request{PublicKey: testKey, Hello: wire.Hello{Spool: testSpool, Run: run, Incarnation: incarnation}}
}

func newLiveFrame(incarnation media.Incarnation, counter uint32) media.Delivery {
	frame := media.Frame{Camera: testCamera, Sequence: media.NewSequence(incarnation, counter), Payload: []byte{1, 2, 3}}
	if counter == 0 {
		frame.Flags = media.FlagKeyframe
	}
	return media.Delivery{Frame: frame, Live: true}
}

// startStream admits testCamera on its owner and waits until frameCount live frames are published.
func (c *testCluster) startStream(record *ownership.Record, frameCount uint32) ownership.Grant {
	owner := c.nodes[record.Owner.Node]
	grant, err := owner.Admit(testCamera, newRequest(1, 0))
	require.NoError(c.t, err)
	for counter := range frameCount {
		require.NoError(c.t, owner.Submit(grant.Epoch, newLiveFrame(grant.Incarnation, counter)))
	}
	c.waitUntil("frames are published", func() bool { return owner.hasPublished(media.NewSequence(grant.Incarnation, frameCount-1)) })
	return grant
}
