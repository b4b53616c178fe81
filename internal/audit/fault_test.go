package audit

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/store/storetest"
)

// corruptFiles inverts one bit of each database file whose name contains pattern.
func corruptFiles(t *testing.T, disk vfs.FS, pattern string) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) })
	require.NotEmpty(t, names)
	for _, name := range names {
		storetest.FlipBit(t, disk, disk.PathJoin(testDirectory, name), func(content []byte) int { return min(20, len(content)-1) })
	}
}

func TestCorruptDatabaseIsKeptAndReplacedFromPeers(t *testing.T) {
	for _, pattern := range []string{".sst", "MANIFEST-"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			cluster, disk := meshtest.New(t, 2), vfs.NewMem()
			peer, log := openLog(t, cluster.Meshes[0], vfs.NewMem()), openLog(t, cluster.Meshes[1], disk)
			runLog(t, peer)
			stop := runLog(t, log)
			peer.Record(Event{Time: 1, Detail: "before"})
			waitForDetails(t, log, "before")
			require.NoError(t, log.database.runOperation((*pebble.DB).Flush))
			stop()
			corruptFiles(t, disk, pattern)

			cluster.Restart(1)
			log = openLog(t, cluster.Meshes[1], disk)
			runLog(t, log)
			log.Record(Event{Time: 2, Detail: "after"})
			waitForDetails(t, log, "after", "before")
			waitForDetails(t, peer, "after", "before")
			directories, err := disk.List("/")
			require.NoError(t, err)
			require.Len(t, directories, 2)
		})
	}
}

func TestCorruptionFoundWhileRunningLosesNoEvent(t *testing.T) {
	t.Parallel()
	cluster, disk := meshtest.New(t, 2), vfs.NewMem()
	peer, log := openLog(t, cluster.Meshes[0], vfs.NewMem()), openLog(t, cluster.Meshes[1], disk)
	runLog(t, peer)
	runLog(t, log)
	log.Record(Event{Time: 1, Detail: "before"})
	requireProgress(t, log, func(p progress) bool { return p.synced == 1 && p.replicated == 1 })
	require.NoError(t, log.database.runOperation((*pebble.DB).Flush))
	corruptFiles(t, disk, ".sst")

	_, err := log.SearchPage(t.Context(), Query{}, 10, waitTimeout)
	require.ErrorContains(t, err, "checksum mismatch")
	log.Record(Event{Time: 2, Detail: "after"})
	waitForDetails(t, peer, "after", "before")
	waitForDetails(t, log, "after", "before")
}

func TestEventsWaitForAFullDiskAndAreStoredOnce(t *testing.T) {
	for name, isFailing := range map[string]func(errorfs.OpKind) bool{
		"write": func(kind errorfs.OpKind) bool { return kind.ReadOrWrite() == errorfs.OpIsWrite },
		"sync":  func(kind errorfs.OpKind) bool { return kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			var errorCount atomic.Int32
			log := openLog(t, meshtest.New(t, 1).Meshes[0], errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFull.Load() && isFailing(op.Kind) {
					errorCount.Add(1)
					return syscall.ENOSPC
				}
				return nil
			})))
			runLog(t, log)
			log.Record(Event{Time: 1, Detail: "before"})
			requireProgress(t, log, func(p progress) bool { return p.synced == 1 })

			isFull.Store(true)
			log.Record(Event{Time: 2, Detail: "failed commit"})
			// The second error comes from an attempt to reopen the database.
			require.Eventually(t, func() bool { return errorCount.Load() >= 2 }, waitTimeout, pollInterval)
			log.Record(Event{Time: 3, Detail: "closed database"})
			isFull.Store(false)
			waitForDetails(t, log, "closed database", "failed commit", "before")
		})
	}
}

// Pebble continues after a hidden error, and must not remove the files that the manifest on disk names.
func TestSyncedEventsSurviveAnErrorInAnyWriteOperation(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	for failingIndex, wasInjected := int32(1), true; wasInjected; failingIndex++ {
		var operationCount atomic.Int32
		disk := vfs.NewMem()
		database, err := openDatabase(testDirectory, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && operationCount.Add(1) == failingIndex {
				return syscall.EIO
			}
			return nil
		})), logger)
		var syncedCount uint64
		for err == nil && syncedCount < 3 {
			_, err = database.insertBatch(eventBatch{Origin: 1, FirstIndex: syncedCount, Events: []Event{{}}})
			if err = errors.Join(err, database.sync()); err == nil {
				syncedCount++
				err = database.runOperation((*pebble.DB).Flush)
			}
		}
		_ = database.close()
		wasInjected = operationCount.Load() >= failingIndex

		database, err = openDatabase(testDirectory, disk, logger)
		require.NoError(t, err, "operation %d", failingIndex)
		batch, err := database.readBatch(1, 0, syncedCount)
		require.NoError(t, errors.Join(err, database.close()))
		require.Len(t, batch.Events, int(syncedCount), "operation %d", failingIndex)
	}
}
