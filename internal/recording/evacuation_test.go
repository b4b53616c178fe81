package recording

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func (c *testCluster) drainNode(index int) {
	row, err := control.NodeSchema.Read(c.t.Context(), c.control, control.NodeID(index+1).String())
	require.NoError(c.t, err)
	row.Value.Draining = true
	c.control.PutNode(row.Value)
}

func getNodeStatus(status repair.Status, index int) repair.NodeStatus {
	if found := slices.IndexFunc(status.Nodes, func(node repair.NodeStatus) bool { return int(node.Node) == index+1 }); found >= 0 {
		return status.Nodes[found]
	}
	return repair.NodeStatus{}
}

func (c *testCluster) waitForEvacuation(index int) {
	c.t.Helper()
	c.waitUntil("any node reports the evacuation", func() bool {
		return slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.stop != nil && getNodeStatus(node.Status(), index).Evacuated })
	})
}

// requireFailedEvacuation waits until no node has anything to copy, and checks that none reports the evacuation.
func (c *testCluster) requireFailedEvacuation(index int) {
	c.t.Helper()
	c.waitForStatus(func(status repair.Status) bool {
		require.False(c.t, getNodeStatus(status, index).Evacuated)
		return status.RepairComplete && getNodeStatus(status, index).IsEvacuationStuck
	})
}

// failDisk makes the disk of the node at index refuse all writes, until it counts as failed.
func (c *testCluster) failDisk(index int) {
	var isReadOnly atomic.Bool
	c.stopNode(index)
	c.restartNode(index, errorfs.Wrap(c.nodes[index].storeConfig.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isReadOnly.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(op.Path, "/index") {
			return syscall.EROFS
		}
		return nil
	})))
	c.t.Cleanup(func() { isReadOnly.Store(false) })
	isReadOnly.Store(true)
	local := c.nodes[index].config.Store
	c.waitUntil("the disk has failed", func() bool {
		_ = local.Append(storetest.NewStream(9).Frame(0), 1)
		return local.Disks()[0].Failed
	})
}

func TestNodeWithAFailedDiskIsEvacuatedOnlyAfterRepair(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 3, Config{RepairBytesPerSecond: 4000}), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.waitForRepair()
	c.drainNode(2) // Repair has no target.
	c.failDisk(0)
	c.drainNode(0)
	for range 3 {
		c.waitForStatus(func(status repair.Status) bool {
			require.False(t, getNodeStatus(status, 0).Evacuated)
			return status.UnderReplicatedBytes > 0
		})
	}
	c.control.PutNode(control.NodeInfo{ID: 3})
	c.waitForEvacuation(0)
	require.Equal(t, media.SequenceSet{stream.Sequences(0, 50)}, c.nodes[2].config.Store.Sequences(1))
}

func TestFailedDiskWithTheOnlyCopyIsNotEvacuated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: time.Hour})
	c.storeFrames(storetest.NewStream(1).Frames(0, 50), 0, 1)
	c.waitForRepair()
	c.stopNode(1)
	c.failDisk(0)
	c.restartNode(1, vfs.NewMem())
	c.drainNode(0)
	c.requireFailedEvacuation(0)
	deletion, err := c.nodes[1].CheckNodeRemoval(t.Context(), 1, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.InDelta(t, 5, deletion.VideoSeconds, 0.3)
}

func TestNodeWithoutACatalogAsksBeforeItRemovesTheLastHolder(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{2, 3} {
		c := startCluster(t, nodeCount, Config{RepairDelay: time.Hour})
		c.storeFrames(storetest.NewStream(1).Frames(0, 50), 0, 1)
		c.waitForRepair()
		c.stopNode(0)
		c.stopNode(1)
		c.restartNode(1, vfs.NewMem())
		c.drainNode(0)
		c.requireFailedEvacuation(0)
		deletion, err := c.nodes[1].CheckNodeRemoval(t.Context(), 1, false)
		require.ErrorIs(t, err, retention.ErrUnconfirmed)
		require.Equal(t, nodeCount-2, deletion.CameraCount, "only a third node's catalog lists the footage")
		require.Equal(t, nodeCount == 2, deletion.IsIncomplete)
	}
}

func TestForcedRemovalCountsTheNewestFrames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.waitForRepair()
	c.drainNode(1) // Repair has no target.
	c.storeFrames(storetest.NewStream(1).Frames(0, 5), 0)
	_, err := c.nodes[1].CheckNodeRemoval(t.Context(), 1, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
}

func TestTwoAbsentNodesAreNotEvacuated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, Config{RepairDelay: time.Millisecond})
	c.waitForRepair()
	c.stopNode(0)
	c.stopNode(1)
	c.drainNode(0)
	c.requireFailedEvacuation(0)
	require.Equal(t, []footage.State{footage.StateUnavailable}, c.listStates(2, storetest.NewStream(1).Times(0, 50)))
	deletion, err := c.nodes[2].CheckNodeRemoval(t.Context(), 1, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.True(t, deletion.IsIncomplete)
}

func TestNodesThatWereDrainedWhileReachableStayEvacuated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{})
	c.storeFrames(storetest.NewStream(1).Frames(0, 50), 0, 1)
	c.drainNode(0)
	c.drainNode(1)
	areEvacuated := func(status repair.Status) bool {
		return getNodeStatus(status, 0).Evacuated && getNodeStatus(status, 1).Evacuated
	}
	c.waitForStatus(areEvacuated)
	c.stopNode(0)
	c.stopNode(1)
	c.waitForStatus(areEvacuated)
}

func TestDeadNodeIsEvacuatedAfterTheOthersRestartDespiteAnEarlierLoss(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 3, Config{RepairDelay: 200 * time.Millisecond}), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 30), 1, 2)
	c.waitForRepair()
	c.drainNode(0) // Repair has no target.
	c.restartAll(1, 2)
	c.control.PutNode(control.NodeInfo{ID: 1})
	c.storeFrames(stream.Frames(30, 60), 0, 1)
	c.waitForRepair()
	c.stopNode(0)
	for _, index := range []int{1, 2} {
		c.stopNode(index)
		c.restartNode(index, c.nodes[index].storeConfig.FS)
	}
	c.drainNode(0)
	c.waitForStatus(func(status repair.Status) bool { return getNodeStatus(status, 0).Evacuated })
	require.Equal(t, []footage.State{footage.StateLost, footage.StateSaved}, c.listStates(1, stream.Times(0, 59)))
}

func TestFootageOfANodeThatBecameVoterOnlyIsMoved(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 4, Config{}), storetest.NewStream(1)
	c.control.PutNode(control.NodeInfo{ID: 1, VoterOnly: true})
	c.control.PutNode(control.NodeInfo{ID: 2, VoterOnly: true})
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.waitForStatus(func(status repair.Status) bool { return getNodeStatus(status, 0).Evacuated })
	require.Equal(t, [2]int{4, 4}, c.countCopies(stream, 0, 50))
}

// unreadableBucket fails the reads of objects while isFailing is set.
type unreadableBucket struct {
	buckettest.Memory
	isFailing atomic.Bool
}

func (b *unreadableBucket) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if b.isFailing.Load() && strings.Contains(key, "objects/") {
		return nil, errors.New("InternalError")
	}
	return b.Memory.Get(ctx, key, offset, length)
}

func TestOnlyAVerifiedObjectReplacesTheCopyOfADrainingNode(t *testing.T) {
	t.Parallel()
	for isFailing, expectedCount := range map[bool]int{false: 2, true: 3} {
		c, shared, stream := startCluster(t, 3, Config{}), &unreadableBucket{}, storetest.NewStream(1)
		c.config.Archive.ObjectDuration = time.Second
		for _, node := range c.nodes {
			node.bucket = shared
		}
		c.restartAll()
		c.storeFrames(stream.Frames(0, 50), 0, 1)
		c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
		c.waitForArchive(func(status *driver.Status) bool { return isAllArchived(status) && status.KeyInBackup })
		shared.isFailing.Store(isFailing)
		c.drainNode(0)
		c.waitForEvacuation(0)
		require.Equal(t, [2]int{expectedCount, expectedCount}, c.countCopies(stream, 0, 50), "isFailing=%t", isFailing)
	}
}

func TestExpiredFramesBesideAHoldAreNeitherADeficitNorMissing(t *testing.T) {
	t.Parallel()
	video := storetest.NewStream(1)
	audio := video.WithSeries(media.SeriesAudio)
	audio.Start = video.Start.Add(storetest.FrameInterval / 2)
	// The hold starts between audio packets 59 and 60, which are in one extent or in two.
	for _, boundary := range []int{58, 60} {
		c := startCluster(t, 3, Config{}, func(config *store.Config) { config.CommitInterval = 200 * time.Millisecond })
		c.storeFrames(slices.Concat(video.Frames(0, boundary), audio.Frames(0, boundary)), 0, 1)
		c.storeFrames(slices.Concat(video.Frames(boundary, 65), audio.Frames(boundary, 65)), 0, 1)
		_, err := c.nodes[0].AddHold(t.Context(),
			retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: media.TimeRange{Start: video.Time(60) + 1, End: video.Time(65)}})
		require.NoError(t, err)
		c.waitForRepair()
		require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
		c.requireCopiesAfterDeletion(0, audio, 0, boundary)
		c.drainNode(0)
		c.waitForEvacuation(0)
		c.waitForRepair()
		require.Equal(t, [2]int{3, 3}, c.countCopies(audio, 60, 65))
		require.Zero(t, c.nodes[2].Status().UnavailableBytes)
	}
}

func TestStatusAdvancesWhileARepairReadHangs(t *testing.T) {
	t.Parallel()
	var isHanging, hasHung atomic.Bool
	resume := make(chan struct{})
	defer close(resume)
	c := startCluster(t, 2, Config{}, func(config *store.Config) {
		config.StallTimeout = time.Hour
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isHanging.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
				hasHung.Store(true)
				<-resume
			}
			return nil
		}))
	})
	isHanging.Store(true)
	c.storeFrames(storetest.NewStream(1).Frames(0, 10), 0)
	c.waitUntil("a read hangs", hasHung.Load)
	for range 3 {
		c.waitForStatus(func(status repair.Status) bool { return status.UnderReplicatedBytes > 0 })
	}
}

func TestDrainKeepsFootageInTwoFailureDomains(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 4, Config{}), storetest.NewStream(1)
	nodes := make([]control.NodeInfo, len(c.nodes))
	for index, domain := range []string{"a", "a", "b", "b"} {
		nodes[index] = control.NodeInfo{ID: control.NodeID(index + 1), Name: fmt.Sprint("node", index), FailureDomain: domain}
		c.control.PutNode(nodes[index])
	}
	c.storeFrames(stream.Frames(0, 20), 0, 1, 2)
	c.waitForRepair()
	nodes[2].Draining = true
	c.control.PutNode(nodes[2])
	c.waitForEvacuation(2)
	require.Equal(t, media.SequenceSet{stream.Sequences(0, 20)}, c.nodes[3].config.Store.Sequences(1))
}

func TestDrainWithOnlyOneRemainingNodeIsStuck(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: pollInterval})
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, 1)
	c.waitForRepair()
	c.stopNode(2)
	c.drainNode(0)
	c.waitForStatus(func(status repair.Status) bool { return getNodeStatus(status, 0).IsEvacuationStuck })
}

func TestDrainedAndStoppedNodesStayEvacuatedAfterARestartOfTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{})
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 2, 3)
	for _, index := range []int{2, 3} {
		c.drainNode(index)
		c.waitForEvacuation(index)
	}
	for _, index := range []int{2, 3, 0, 1} {
		c.stopNode(index)
	}
	c.restartNode(0, c.nodes[0].storeConfig.FS)
	c.restartNode(1, c.nodes[1].storeConfig.FS)
	c.waitForEvacuation(2)
	c.waitForEvacuation(3)
}
