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
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/wire"
)

const (
	testCamera media.CameraID = 1
	testSpool  media.SpoolID  = 77
)

var testKey = wire.PublicKey{1}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNode is a Service on a real mesh, with a data plane that synchronizes every epoch at once.
type testNode struct {
	*ownership.Service
	stop   func()
	health atomic.Pointer[mesh.Health]
	// appliedEpochs maps each camera to the last epoch that the data plane was given.
	appliedEpochs sync.Map
}

// hasSealed reports whether the data plane was given a later configuration than that of earlier.
func (n *testNode) hasSealed(earlier *ownership.Record) bool {
	epoch, _ := n.appliedEpochs.Load(earlier.Camera)
	return epoch.(media.Epoch) >= earlier.GetEndEpoch()
}

func (n *testNode) runDataPlane(ctx context.Context, updates <-chan coordinator.Update) {
	for {
		select {
		case <-ctx.Done():
			return
		case update := <-updates:
			n.HandleReport(coordinator.Report{Record: update.Record, Status: replication.Status{IsSynchronized: true}})
		}
	}
}

type testCluster struct {
	t       testing.TB
	control *controltest.Store
	meshes  *meshtest.Cluster
	nodes   map[mesh.NodeID]*testNode
}

func newTestCluster(t testing.TB, nodeCount int, cameraCount media.CameraID) *testCluster {
	return newTestClusterWithNodes(t, make([]control.NodeInfo, nodeCount), cameraCount)
}

func newTestClusterWithNodes(t testing.TB, nodes []control.NodeInfo, cameraCount media.CameraID) *testCluster {
	c := &testCluster{t: t, control: controltest.NewStore(), meshes: meshtest.NewWithNodes(t, nodes), nodes: map[mesh.NodeID]*testNode{}}
	var ops []control.Op
	for index := range cameraCount {
		ops = append(ops, ownership.NewRecordOp(index+1, testKey))
	}
	_, err := c.control.Commit(t.Context(), ops...)
	require.NoError(t, err)
	for _, node := range c.meshes.Nodes {
		c.control.PutNode(node)
		c.startNode(node.ID)
	}
	c.waitUntil("every heartbeat lists all peers", func() bool {
		return !slices.ContainsFunc(c.meshes.Meshes, func(m *mesh.Mesh) bool {
			return slices.ContainsFunc(m.Peers(), func(peer mesh.PeerState) bool { return len(peer.Reaches) < len(m.Peers()) })
		})
	})
	return c
}

func (c *testCluster) startNode(id mesh.NodeID) {
	node := &testNode{}
	node.health.Store(&mesh.Health{})
	updates := make(chan coordinator.Update, 1000)
	node.Service = ownership.New(ownership.Config{
		Control:    c.control,
		Mesh:       c.meshes.Meshes[id-1],
		Health:     func() mesh.Health { return *node.health.Load() },
		Logger:     slog.New(slog.DiscardHandler),
		Registerer: prometheus.NewPedanticRegistry(),
		ApplyUpdate: func(update coordinator.Update) {
			node.appliedEpochs.Store(update.Camera, update.Record.Epoch)
			updates <- update
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(c.t, node.Run(ctx)) })
	group.Go(func() { node.runDataPlane(ctx, updates) })
	node.stop = func() { cancel(); group.Wait() }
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

// getNonMember returns a running node that is no member of configuration.
func (c *testCluster) getNonMember(configuration ownership.Configuration) *testNode {
	for id, node := range c.nodes {
		if !configuration.HasNode(id) {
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
	c.getNonMember(ownership.Configuration{}).HandleReport(coordinator.Report{Record: record.New(camera, testKey), Spool: testSpool})
	return c.waitForRecord(camera, (*ownership.Record).IsAssigned)
}
