package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

var testAlert = Event{Time: 2, Action: ActionAlert, Camera: 1, Detail: "alert", Marker: MarkerReference{Number: 1, Time: 2}}

// newFaultyDisk returns a file system whose writes under /first call injectFault while isFaulty is set.
func newFaultyDisk(isFaulty *atomic.Bool, injectFault func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFaulty.Load() && strings.HasPrefix(op.Path, "/first") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return injectFault(op)
		}
		return nil
	}))
}

func startLogIn(t *testing.T, peers index.Mesh, disk vfs.FS, directories ...string) (*Log, func()) {
	log, err := Open(Config{Directories: directories, FS: disk, Index: indextest.StartService(t, peers), Logger: slog.New(slog.DiscardHandler),
		Now: func() media.Timestamp { return 0 }})
	require.NoError(t, err)
	return log, runLog(t, log)
}

func TestLogLeavesAStalledDisk(t *testing.T) {
	t.Parallel()
	for _, directories := range [][]string{{"/first/audit"}, {"/first/audit", "/second/audit"}} {
		t.Run(fmt.Sprint(len(directories), " disks"), func(t *testing.T) {
			t.Parallel()
			var isStalled atomic.Bool
			stall, endStall := context.WithCancel(t.Context())
			defer endStall()
			cluster := meshtest.New(t, 2)
			peer, _ := startLogIn(t, cluster.Meshes[0], vfs.NewMem(), testDirectory)
			log, _ := startLogIn(t, cluster.Meshes[1], newFaultyDisk(&isStalled, func(errorfs.Op) error {
				<-stall.Done()
				return nil
			}), directories...)
			isStalled.Store(true)
			views := slices.Repeat([]string{strings.Repeat("v", maxTextSize)}, 600)
			for _, detail := range views {
				log.Record(Event{Time: 1, Detail: detail})
			}
			waitForDetails(t, peer, views...)
			peer.Record(testAlert)
			require.Eventually(t, func() bool {
				return len(log.GetOpenAlerts().Alerts) == 1
			}, waitTimeout, pollInterval, "the node does not list the alert")
			endStall()
			waitForDetails(t, log, append([]string{"alert"}, views...)...)
		})
	}
}

func TestLogStartsWithAFullDisk(t *testing.T) {
	t.Parallel()
	for _, directories := range [][]string{{"/first/audit"}, {"/first/audit", "/second/audit"}} {
		t.Run(fmt.Sprint(len(directories), " disks"), func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			cluster, disk := meshtest.New(t, 2), newFaultyDisk(&isFull, func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			})
			log, stop := startLogIn(t, meshtest.New(t, 1).Meshes[0], disk, directories...)
			log.Record(Event{Time: 1, Detail: "before"})
			stop()
			isFull.Store(true)
			peer, _ := startLogIn(t, cluster.Meshes[0], vfs.NewMem(), testDirectory)
			log, _ = startLogIn(t, cluster.Meshes[1], disk, directories...)
			log.Record(testAlert)
			// The peer may also have the event that a read-only merge has found on the full disk.
			require.Eventually(t, func() bool { return slices.Contains(searchDetails(t, peer, Query{}), "alert") }, waitTimeout, pollInterval)
			isFull.Store(false)
			waitForDetails(t, log, "alert", "before")
		})
	}
}

func TestFailedDiskIsNotACopy(t *testing.T) {
	t.Parallel()
	var isFailed atomic.Bool
	isFailed.Store(true)
	meshes := meshtest.New(t, 3).Meshes
	log, _ := startLogIn(t, meshes[0], newFaultyDisk(&isFailed, func(errorfs.Op) error { return syscall.EROFS }), "/first/audit")
	startLogIn(t, meshes[1], vfs.NewMem(), testDirectory)
	require.NoError(t, log.CommitEvents(t.Context(), testAlert))
	ctx, cancel := context.WithTimeout(t.Context(), 3*reopenInterval)
	defer cancel()
	require.False(t, log.WaitForSecondCopy(ctx))
	startLogIn(t, meshes[2], vfs.NewMem(), testDirectory)
	ctx, cancel = context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.True(t, log.WaitForSecondCopy(ctx))
}

func TestEventsCrossACutLink(t *testing.T) {
	t.Parallel()
	meshes := meshtest.New(t, 3).Meshes
	first, _ := startLogIn(t, (&indextest.CutMesh{Mesh: meshes[0]}).SetCutNodes(3), vfs.NewMem(), testDirectory)
	middle, _ := startLogIn(t, meshes[1], vfs.NewMem(), testDirectory)
	last, _ := startLogIn(t, (&indextest.CutMesh{Mesh: meshes[2]}).SetCutNodes(1), vfs.NewMem(), testDirectory)
	middle.Record(Event{Time: 1, Detail: "first round"})
	waitForDetails(t, last, "first round")
	first.Record(testAlert)
	waitForDetails(t, last, "alert", "first round")
	first.Record(Event{Time: 3, Detail: "view"})
	waitForDetails(t, middle, "view", "alert", "first round")
	require.Eventually(t, func() bool {
		coverage, err := last.WaitUntilCaughtUp(t.Context(), Recorded)
		if err == nil {
			assert.Equal(t, []mesh.NodeID{1}, coverage.Unreachable)
			assert.Len(t, searchDetails(t, last, Query{}), 3, "the search precedes the relay")
		}
		return err == nil
	}, waitTimeout, pollInterval)
}

func TestDamagedCopiesCompleteEachOther(t *testing.T) {
	t.Parallel()
	events := make([]Event, 2000)
	for index := range events {
		events[index] = Event{Time: media.Timestamp(index + 1), Detail: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index)))}
	}
	createDamagedDisk := func(eventIndex int) vfs.FS {
		disk := vfs.NewMem()
		database, err := openDatabase(testDirectory, disk, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		_, err = database.insertBatch(eventBatch{Origin: 1, Events: events})
		require.NoError(t, err)
		require.NoError(t, database.runOperation((*pebble.DB).Flush))
		require.NoError(t, database.close())
		names, err := disk.List(testDirectory)
		require.NoError(t, err)
		table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
		storetest.FlipBit(t, disk, disk.PathJoin(testDirectory, table), func(content []byte) (offset int) {
			for ; offset <= 0; eventIndex++ { // Compression changes some details.
				offset = bytes.Index(content, []byte(events[eventIndex].Detail[20:32]))
			}
			return offset
		})
		return disk
	}
	// Both disks are ready first, because the first log doubles its merge retry interval until the second supplies the damaged events.
	firstDisk, secondDisk, cluster := createDamagedDisk(400), createDamagedDisk(1600), meshtest.New(t, 2)
	first, _ := startLogIn(t, cluster.Meshes[0], firstDisk, testDirectory)
	require.Eventually(t, func() bool {
		incomplete, _ := first.WaitUntilCaughtUp(t.Context(), Recorded)
		return slices.Contains(incomplete.Unreachable, cluster.Meshes[0].Self().Node)
	}, waitTimeout, pollInterval, "the damage is not found, or not reported")
	second, _ := startLogIn(t, cluster.Meshes[1], secondDisk, testDirectory)
	for _, log := range []*Log{first, second} {
		require.Eventually(t, func() bool {
			// A search at each poll would take more CPU time than the repair.
			if incomplete, err := log.WaitUntilCaughtUp(t.Context(), Recorded); err != nil || len(incomplete.Unreachable) > 0 {
				return false
			}
			page, err := log.SearchPage(t.Context(), Query{}, len(events), waitTimeout)
			return err == nil && len(page.Events) == len(events)
		}, waitTimeout, 10*pollInterval)
	}
}

func TestViewingKeepsItsNewestDetailInAnyOrderOfArrival(t *testing.T) {
	viewing := viewingID{Process: 1, Number: 1}
	log := newFilledLog(t,
		Event{Time: 3, Action: actionHeartbeat, Viewing: viewing, Detail: "10 minutes"},
		Event{Time: 1, Action: "footage.replay", Viewing: viewing, Detail: "1 minute"},
		Event{Time: 2, Action: actionHeartbeat, Viewing: viewing, Detail: "3 minutes"})
	require.Equal(t, []string{"10 minutes"}, searchDetails(t, log, Query{}))
}

func TestDamagedLastManifestRecordLosesNoEvent(t *testing.T) {
	t.Parallel()
	cluster, disk := meshtest.New(t, 2), vfs.NewMem()
	peer, _ := startLogIn(t, cluster.Meshes[0], vfs.NewMem(), testDirectory)
	log, stop := startLogIn(t, cluster.Meshes[1], disk, testDirectory)
	peer.Record(Event{Time: 1, Detail: "flushed"})
	waitForDetails(t, log, "flushed")
	require.NoError(t, log.database.runOperation((*pebble.DB).Flush))
	peer.Record(Event{Time: 2, Detail: "logged"})
	waitForDetails(t, log, "logged", "flushed")
	stop()
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	// The flushed write-ahead log is kept only until it is reused.
	require.NoError(t, disk.Remove(disk.PathJoin(testDirectory, names[0])))
	description, err := pebble.Peek(testDirectory, disk)
	require.NoError(t, err)
	storetest.FlipBit(t, disk, description.ManifestFilename, func(content []byte) int { return len(content) - 1 })

	cluster.Restart(1)
	log, _ = startLogIn(t, cluster.Meshes[1], disk, testDirectory)
	waitForDetails(t, log, "logged", "flushed")
}
