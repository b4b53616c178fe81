package recording

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/store/storetest"
)

func TestRepairCopiesInheritedFootageBeforeATakeOver(t *testing.T) {
	t.Parallel()
	shared, stream := &buckettest.Memory{}, storetest.NewStream(1)
	original := startCluster(t, 2, Config{})
	original.storeFrames(stream.Frames(0, 20), 0, 1)
	original.enableArchive(shared, 0, 1)
	original.evictAll()
	original.stopNode(0)
	original.stopNode(1)

	restored := startCluster(t, 2, Config{})
	restored.commitOps(control.RestoreSchema.PutOp("", control.Restore{}))
	restored.enableArchive(shared, 0, 1)
	restored.commitOps(control.BackupSchema.PutOp("", control.Backup{}))
	isInherited := func(status *driver.Status) bool {
		return status.AwaitsTakeOver && status.KeyInBackup && isAllArchived(status)
	}
	restored.waitForArchive(isInherited)
	restored.storeFrames(stream.Frames(0, 20), 0, 1)
	restored.waitForArchive(isInherited)
	restored.stopNode(1)
	restored.restartNode(1, vfs.NewMem())
	restored.waitForArchive(isInherited)
	restored.waitUntil("the footage has two copies", func() bool { return restored.countCopies(stream, 0, 20) == [2]int{2, 2} })

	require.NoError(t, restored.nodes[0].TakeOverArchive(t.Context()))
	restored.evictAll()
}
