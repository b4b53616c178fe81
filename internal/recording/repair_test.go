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
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/repair"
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
		c.waitForStatus(func(status repair.Status) bool {
			return !status.RepairComplete && status.UnderReplicatedBytes == footagetest.CollectSpans(stream.Frames(0, 100)).Bytes() &&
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

func FuzzReadFrame(f *testing.F) {
	f.Add(new(storetest.NewStream(1).Frame(9)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, err := peercall.ReadFrame(bufio.NewReader(bytes.NewReader(data))); err == nil {
			require.Equal(t, data[:frame.EncodedSize()], frame.Append(nil))
		}
	})
}
