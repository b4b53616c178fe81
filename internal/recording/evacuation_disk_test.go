package recording

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/store/storetest"
)

func TestRepairCopiesFootageThatIsArchivedInARefusedBucket(t *testing.T) {
	t.Parallel()
	var isRefused atomic.Bool
	c, stream := startCluster(t, 3, Config{}), storetest.NewStream(1)
	shared := interceptedBucket{&unreadableBucket{}, func(context.Context, string, bool) error {
		if isRefused.Load() {
			return bucket.ErrMisconfigured
		}
		return nil
	}}
	c.config.Archive.ObjectDuration = time.Second
	for _, node := range c.nodes {
		node.bucket = shared
	}
	c.restartAll()
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
	c.waitForArchive(func(status *driver.Status) bool { return isAllArchived(status) && status.KeyInBackup })
	isRefused.Store(true)
	c.stopNode(0)
	c.restartNode(0, vfs.NewMem())
	c.waitUntil("the frames have two local copies", func() bool { return c.countCopies(stream, 0, 50)[0] >= 2 })
}

func (c *testCluster) fillDisk(index int) {
	var isFull atomic.Bool
	c.stopNode(index)
	c.restartNode(index, errorfs.Wrap(c.nodes[index].storeConfig.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite && !strings.Contains(op.Path, "/index") {
			return syscall.ENOSPC
		}
		return nil
	})))
	isFull.Store(true)
	c.waitUntil("the disk is full", func() bool {
		_ = c.nodes[index].config.Store.Append(storetest.NewStream(9).Frame(0), 1)
		return c.nodes[index].config.Store.Health().Full
	})
}

func TestDrainIsStuckOnlyIfAnUnwritableNodeLacksItsFootage(t *testing.T) {
	t.Parallel()
	for secondHolder, isStuck := range map[int]bool{1: true, 2: false} {
		c := startCluster(t, 3, Config{})
		c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, secondHolder)
		c.waitForRepair()
		c.fillDisk(2)
		c.drainNode(0)
		c.waitForStatus(func(status repair.Status) bool {
			node := getNodeStatus(status, 0)
			require.False(t, isStuck && node.Evacuated || !isStuck && node.IsEvacuationStuck, "%+v", node)
			return node.Evacuated || node.IsEvacuationStuck
		})
	}
}

func TestRepairedDisksStayRepairedAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{RepairDelay: pollInterval})
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, 1)
	for _, index := range []int{2, 3} {
		c.waitForRepair()
		c.stopNode(index)
		config := &c.nodes[index].storeConfig
		config.Directories = append(config.Directories, "/failed")
		c.restartNode(index, errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasPrefix(op.Path, "/failed") {
				return syscall.EIO
			}
			return nil
		})))
		c.waitForStatus(func(status repair.Status) bool {
			return status.RepairComplete && getNodeStatus(status, index).EvacuationBlocker == ""
		})
	}
	c.restartAll()
	c.drainNode(3)
	c.waitForStatus(func(status repair.Status) bool { return getNodeStatus(status, 3).Evacuated })
}

func TestDrainOfAFailedDiskBesideAFullOneIsStuck(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: pollInterval})
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, 1)
	c.waitForRepair()
	c.fillDisk(2)
	c.failDisk(0)
	c.drainNode(0)
	c.waitForStatus(func(status repair.Status) bool { return getNodeStatus(status, 0).IsEvacuationStuck })
}

func TestDrainBesideAFullDiskIsStuckWhileUploadsFail(t *testing.T) {
	t.Parallel()
	for _, areReadsFailing := range []bool{true, false} {
		var isFailing atomic.Bool
		c := startCluster(t, 3, Config{})
		shared := interceptedBucket{&unreadableBucket{}, func(_ context.Context, _ string, isWrite bool) error {
			if isFailing.Load() && (isWrite || areReadsFailing) {
				return bucket.ErrUnavailable
			}
			return nil
		}}
		c.config.Archive.ObjectDuration = time.Second
		for _, node := range c.nodes {
			node.bucket = shared
		}
		c.restartAll()
		c.storeFrames(storetest.NewStream(2).Frames(0, 20), 0, 1)
		c.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
		c.waitForArchive(func(status *driver.Status) bool { return isAllArchived(status) && status.KeyInBackup })
		c.fillDisk(2)
		isFailing.Store(true)
		c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, 1)
		c.drainNode(0)
		c.waitForStatus(func(status repair.Status) bool { return getNodeStatus(status, 0).IsEvacuationStuck })
		isFailing.Store(false)
		c.waitForStatus(func(status repair.Status) bool { return getNodeStatus(status, 0).Evacuated })
	}
}
