package recording

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testCluster runs real stores and services on loopback meshes. Odd cameras are in the group "odd", and
// the others in "even".
type testCluster struct {
	t       testing.TB
	config  Config
	meshes  *meshtest.Cluster
	control *controltest.Store
	nodes   []*testNode
}

type testNode struct {
	*Service
	storeConfig store.Config
	// bucket is nil for a node without the archive setting.
	bucket bucket.Bucket
	// mirror, unless it is nil, replaces the cluster's control store.
	mirror control.Store
	// stop is nil while the node is down.
	stop func()
}

func startCluster(t testing.TB, nodeCount int, config Config, adjustStore ...func(*store.Config)) *testCluster {
	return startNodes(t, controltest.NewStore(), make([]control.NodeInfo, nodeCount), config, adjustStore...)
}

// startNodes sets the IDs and names of infos.
func startNodes(t testing.TB, state *controltest.Store, infos []control.NodeInfo, config Config, adjustStore ...func(*store.Config)) *testCluster {
	for index := range infos {
		infos[index].ID, infos[index].Name = control.NodeID(index+1), fmt.Sprint("node", index)
	}
	config.InventoryInterval = cmp.Or(config.InventoryInterval, 50*time.Millisecond)
	config.RetentionInterval = cmp.Or(config.RetentionInterval, 50*time.Millisecond)
	config.ExportKey, config.Logger = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), slog.New(slog.DiscardHandler)
	if config.FindCamera == nil {
		config.FindCamera = func(id media.CameraID) (footage.Camera, bool) {
			return footage.Camera{Group: []string{"even", "odd"}[id%2]}, true
		}
	}
	c := &testCluster{t: t, config: config, meshes: meshtest.NewWithNodes(t, infos), control: state}
	for _, info := range infos {
		c.control.PutNode(info)
		node := &testNode{storeConfig: store.Config{FS: vfs.NewMem(), Directories: []string{"/data"}, CommitInterval: pollInterval,
			Logger: config.Logger}}
		if config.ReadClocks != nil {
			node.storeConfig.Now = func() media.Timestamp { return config.ReadClocks().ClusterTime }
		}
		for _, adjust := range adjustStore {
			adjust(&node.storeConfig)
		}
		c.nodes = append(c.nodes, node)
	}
	for index := range infos {
		c.startNode(index)
	}
	return c
}

func (c *testCluster) startNode(index int) {
	node, config := c.nodes[index], c.config
	local, err := store.Open(node.storeConfig)
	require.NoError(c.t, err)
	config.Store, config.Mesh, config.Control = local, c.meshes.Meshes[index], cmp.Or[control.Store](node.mirror, c.control)
	var closeArchive func()
	config.Archive, closeArchive = node.configureArchive(config)
	service, err := New(config)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = local.Run(ctx) })
	group.Go(func() { _ = service.Run(ctx) })
	node.Service, node.stop = service, sync.OnceFunc(func() {
		cancel()
		group.Wait()
		closeArchive()
		require.NoError(c.t, local.Close())
	})
	c.t.Cleanup(node.stop)
	c.t.Cleanup(func() { c.meshes.Stop(index) }) // It runs first, so that no request reaches a closed archive.
}

func (c *testCluster) stopNode(index int) {
	c.meshes.Stop(index)
	c.nodes[index].stop()
	c.nodes[index].stop = nil
}

// restartNode starts a stopped node on disk.
func (c *testCluster) restartNode(index int, disk vfs.FS) {
	c.meshes.Restart(index)
	c.nodes[index].storeConfig.FS = disk
	c.startNode(index)
}

// storeFrames makes frames durable on the nodes with the given indexes. Like replication, it queues each
// frame on all of them at the same time.
func (c *testCluster) storeFrames(frames []media.Frame, indexes ...int) {
	for _, frame := range frames {
		for _, index := range indexes {
			require.NoError(c.t, c.nodes[index].config.Store.Append(frame, 1))
		}
	}
	for _, index := range indexes {
		c.nodes[index].config.Store.Commit()
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(pollInterval) {
		require.Less(c.t, time.Since(start), waitTimeout, "timeout waiting until %s", description)
	}
}

// waitForStatus waits until every running node has compared the frames stored so far and has a status
// that meets condition.
func (c *testCluster) waitForStatus(condition func(repair.Status) bool) {
	c.t.Helper()
	for _, node := range c.nodes {
		if node.stop != nil {
			start := node.GetClusterTime()
			c.waitUntil("the status meets its condition", func() bool {
				status := node.Status()
				return status.CheckedAt > start && condition(status)
			})
		}
	}
}

func (c *testCluster) waitForRepair() {
	c.t.Helper()
	c.waitForStatus(func(status repair.Status) bool { return status.RepairComplete })
}

// countCopies returns the least and the greatest number of running nodes that have one of the frames
// [start, end) in their files.
func (c *testCluster) countCopies(stream storetest.Stream, start, end int) [2]int {
	counts := make([]int, end-start)
	for _, node := range c.nodes {
		var stored media.SequenceSet
		require.NoError(c.t, store.ScanFrames(node.storeConfig.FS, node.storeConfig.Directories, func(frame media.Frame) {
			if frame.Camera == stream.Camera {
				stored.AddSequence(frame.Sequence)
			}
		}))
		for i := range counts {
			if node.stop != nil && stored.Contains(stream.Sequences(start+i, end).Start) {
				counts[i]++
			}
		}
	}
	return [2]int{slices.Min(counts), slices.Max(counts)}
}

// collectReplay replays camera 1 through the node at index.
func (c *testCluster) collectReplay(index int, times media.TimeRange, series ...media.Series) (frames []media.Frame, gaps []footage.Interval) {
	c.t.Helper()
	for item, err := range c.nodes[index].Replay(c.t.Context(), 1, times, series...) {
		require.NoError(c.t, err)
		if item.Gap != nil {
			gaps = append(gaps, *item.Gap)
		} else {
			frames = append(frames, item.Frame)
		}
	}
	return frames, gaps
}

// listStates returns the timeline of camera 1 from the node at index.
func (c *testCluster) listStates(index int, times media.TimeRange) (states []footage.State) {
	timeline, err := c.nodes[index].Timeline(c.t.Context(), 1, times)
	require.NoError(c.t, err)
	for _, interval := range timeline {
		states = append(states, interval.State)
	}
	return states
}

// disableCommitTimer makes each storeFrames call one commit.
func disableCommitTimer(config *store.Config) { config.CommitInterval = time.Hour }

const day = 24 * time.Hour
