package recording

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestRepairRestoresTwoCopies(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	for name, injectFault := range map[string]func(c *testCluster, oldDisk vfs.FS){
		"empty disk":  func(c *testCluster, _ vfs.FS) { c.stopNode(0); c.restartNode(0, vfs.NewMem()) },
		"old disk":    func(c *testCluster, oldDisk vfs.FS) { c.stopNode(0); c.restartNode(0, oldDisk) },
		"absent node": func(c *testCluster, _ vfs.FS) { c.stopNode(0) },
		"flipped bit": func(c *testCluster, _ vfs.FS) {
			storetest.CorruptPayload(c.t, c.nodes[0].storeConfig.FS, "/data", stream.Frame(42).Payload)
			c.waitUntil("scrubbing has caused a repair", func() bool { return c.countCopies(stream, 42, 43)[0] == 2 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, Config{RepairDelay: 200 * time.Millisecond}, func(config *store.Config) {
				config.FS, config.ScrubPause, config.SegmentDuration = vfs.NewCrashableMem(), 100*time.Millisecond, time.Millisecond
			})
			c.storeFrames(stream.Frames(0, 35), 0, 1)
			oldDisk := c.nodes[0].storeConfig.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100,
				RNG: rand.New(rand.NewPCG(1, 1))})
			c.storeFrames(stream.Frames(35, 70), 0, 1)
			c.storeFrames(stream.Frames(70, 100), 0, 2)
			c.waitForRepair()
			injectFault(c, oldDisk)
			c.waitForRepair()
			require.Equal(t, 2, c.countCopies(stream, 0, 100)[0])
			c.stopNode(1)
			frames, _ := c.collectReplay(2, stream.Times(0, 100))
			require.Equal(t, stream.Frames(0, 100), frames)
		})
	}
}

func TestNodeThatReturnsWithinTheRepairDelayCausesNoCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: time.Hour})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.waitForRepair()
	c.storeFrames(stream.Frames(50, 100), 0, 1)
	c.stopNode(0)
	for range 3 {
		c.waitForStatus(func(status Status) bool {
			return !status.RepairComplete && status.UnderReplicatedBytes == collectSpans(stream.Frames(0, 100)).Bytes() &&
				status.RepairProgress == 0 && !status.Nodes[0].Reachable && !status.Nodes[0].Evacuated
		})
	}
	c.restartNode(0, c.nodes[0].storeConfig.FS)
	c.waitForRepair()
	require.Equal(t, [2]int{2, 2}, c.countCopies(stream, 0, 100))
}

func TestDrainingNodesAreEvacuated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{RepairDelay: time.Hour, RepairBytesPerSecond: 4000})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.storeFrames(stream.Frames(50, 100), 0, 2)
	c.control.PutNode(control.NodeInfo{ID: 1, Draining: true})
	c.control.PutNode(control.NodeInfo{ID: 2, Draining: true})
	c.waitUntil("both nodes are evacuated", func() bool {
		nodes := c.nodes[3].Status().Nodes
		return len(nodes) > 0 && nodes[0].Evacuated && nodes[1].Evacuated
	})
	for _, node := range c.nodes[2:] {
		require.Equal(t, media.SequenceSet{stream.Sequences(0, 100)}, node.config.Store.Sequences(1))
	}
}

func TestTargetSelection(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	newNode := func(id control.NodeID, domain string, disk store.DiskStatus) *nodeState {
		return &nodeState{info: control.NodeInfo{ID: id, FailureDomain: domain}, isPresent: true, disks: []store.DiskStatus{disk}}
	}
	free := store.DiskStatus{FreeBytes: 1 << 40}
	nodes := []*nodeState{newNode(1, "a", free), newNode(2, "a", free), newNode(3, "b", free), newNode(4, "b", free),
		newNode(5, "c", store.DiskStatus{Full: true})}
	countTargets := func(avoided map[mesh.NodeID]bool) map[mesh.NodeID]int {
		counts := map[mesh.NodeID]int{}
		for camera := range media.CameraID(1000) {
			counts[selectTarget(nodes, nodes[0], avoided, camera, stream.Sequences(10, 20)).ID]++
		}
		return counts
	}
	require.InDeltaMapValues(t, map[mesh.NodeID]int{3: 500, 4: 500}, countTargets(nil), 60)
	require.Equal(t, map[mesh.NodeID]int{2: 1000}, countTargets(map[mesh.NodeID]bool{3: true, 4: true}))
	nodes[3].current = store.Inventory{}
	for camera := range media.CameraID(1000) {
		nodes[3].current[camera] = collectSpans(stream.Frames(9, 10))
	}
	require.Equal(t, map[mesh.NodeID]int{4: 1000}, countTargets(nil))
}

func TestDaysLeftFollowsNetGrowth(t *testing.T) {
	t.Parallel()
	var growth growthEstimator
	now, bytes := time.Now(), int64(0)
	recordFor := func(duration time.Duration, bytesPerMinute int64) {
		for range duration / time.Minute {
			now, bytes = now.Add(time.Minute), bytes+bytesPerMinute
			growth.addSample(now, bytes)
		}
	}
	recordFor(3*time.Minute, 1000)
	require.Nil(t, growth.estimateDaysLeft(1, true), "the window is too short to average out deletions")
	require.InDelta(t, 2, *growth.estimateDaysLeft(2*24*60*1000, false), 0.001)
	recordFor(25*time.Hour, 0)
	require.Nil(t, growth.estimateDaysLeft(1, true))

	newNode := func(freeBytes int64) *nodeState {
		return &nodeState{isPresent: true, disks: []store.DiskStatus{{FreeBytes: freeBytes}}}
	}
	require.EqualValues(t, 140, computeCapacity([]*nodeState{newNode(100), newNode(100), newNode(100)}, 20))
	require.EqualValues(t, 30, computeCapacity([]*nodeState{newNode(1000), newNode(10), newNode(20)}, 0), "two copies need two nodes")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(new(storetest.NewStream(1).Frame(9)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, err := readFrame(bufio.NewReader(bytes.NewReader(data))); err == nil {
			require.Equal(t, data[:frame.EncodedSize()], frame.Append(nil))
		}
	})
}
