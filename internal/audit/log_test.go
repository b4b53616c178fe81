package audit

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

const (
	testDirectory = "/audit"
	waitTimeout   = 30 * time.Second
	pollInterval  = 5 * time.Millisecond
)

func openLog(t testing.TB, peers index.Mesh, fs vfs.FS) *Log {
	return openLogOn(t, indextest.StartService(t, peers), fs)
}

func openLogOn(t testing.TB, service *index.Service, fs vfs.FS) *Log {
	log, err := Open(Config{Directories: []string{testDirectory}, FS: fs, Index: service, Now: readZeroClock, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return log
}

func runLog(t testing.TB, log *Log) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- log.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}

func searchDetails(t testing.TB, log *Log, query Query) (details []string) {
	for match, err := range log.Search(t.Context(), query) {
		require.NoError(t, err)
		details = append(details, match.Detail)
	}
	return details
}

func waitForDetails(t *testing.T, log *Log, expected ...string) {
	require.Eventually(t, func() bool {
		page, err := log.SearchPage(t.Context(), Query{}, len(expected)+1, waitTimeout)
		return err == nil && slices.EqualFunc(expected, page.Events,
			func(detail string, event Event) bool { return detail == event.Detail })
	}, waitTimeout, pollInterval)
}

func requireProgress(t testing.TB, log *Log, isReached func(progress) bool) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.True(t, log.waitForProgress(ctx, isReached))
}

func TestEventsOfALostNodeAreRelayedToAnEmptyDisk(t *testing.T) {
	cluster := meshtest.New(t, 3)
	var (
		logs  []*Log
		stops []func()
	)
	for index, mesh := range cluster.Meshes {
		log := openLog(t, mesh, vfs.NewMem())
		logs, stops = append(logs, log), append(stops, runLog(t, log))
		log.Record(Event{Time: media.Timestamp(index + 1), Detail: fmt.Sprint("node ", index)})
	}
	for _, log := range logs {
		waitForDetails(t, log, "node 2", "node 1", "node 0")
	}

	cluster.Stop(0)
	stops[0]()
	stops[2]()
	cluster.Restart(2)
	replacement := openLog(t, cluster.Meshes[2], vfs.NewMem())
	runLog(t, replacement)
	replacement.Record(Event{Time: 4, Detail: "after restart"})
	for _, log := range []*Log{logs[1], replacement} {
		waitForDetails(t, log, "after restart", "node 2", "node 1", "node 0")
	}
}

func TestDurableEventSurvivesPowerLoss(t *testing.T) {
	cluster := meshtest.New(t, 2)
	disks := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem()}
	log := openLog(t, cluster.Meshes[0], disks[0])
	runLog(t, log)
	runLog(t, openLog(t, cluster.Meshes[1], disks[1]))
	log.Record(Event{Time: 1, Detail: "export"})
	requireProgress(t, log, func(p progress) bool { return p.synced == 1 && p.replicated == 1 })

	for _, disk := range disks {
		recovered := openLog(t, meshtest.New(t, 1).Meshes[0], disk.CrashClone(vfs.CrashCloneCfg{}))
		runLog(t, recovered)
		require.Equal(t, []string{"export"}, searchDetails(t, recovered, Query{}))
	}
}

func TestRecordNeverBlocksAndStopStoresTheQueue(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, meshtest.New(t, 1).Meshes[0], disk)
	for range maxQueuedEvents + 1 {
		log.Record(Event{Time: 1})
	}
	runLog(t, log)()

	reopened := openLog(t, meshtest.New(t, 1).Meshes[0], disk)
	runLog(t, reopened)
	counts, err := reopened.database.getCounts(nil)
	require.NoError(t, err)
	require.Equal(t, index.Cursors{log.origin: maxQueuedEvents}, counts)
}

func TestInsertIgnoresDuplicatesAndGaps(t *testing.T) {
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	runLog(t, log)
	events := []Event{{Detail: "a"}, {Detail: "b"}, {Detail: "c"}}
	for _, step := range []struct{ firstIndex, endIndex, expectedCount uint64 }{{1, 3, 0}, {0, 2, 2}, {0, 1, 2}, {1, 3, 3}} {
		count, err := log.database.insertBatch(eventBatch{Origin: 1, FirstIndex: step.firstIndex,
			Events: events[step.firstIndex:step.endIndex]})
		require.NoError(t, err)
		require.Equal(t, step.expectedCount, count)
	}
	require.Equal(t, []string{"c", "b", "a"}, searchDetails(t, log, Query{}))
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	disk, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	database, err := openDatabase("/", disk, logger)
	require.NoError(t, err)
	require.NoError(t, database.pebble.Set([]byte{keyVersion}, encodeIntegers(nil, 3), pebble.Sync))
	require.NoError(t, database.close())
	_, err = openDatabase("/", disk, logger)
	require.ErrorContains(t, err, "format version 3")
}

// BenchmarkRecord times what one of 300 concurrent callers waits for on a cluster of three nodes.
func BenchmarkRecord(b *testing.B) {
	const callerCount = 300
	var log *Log
	for _, mesh := range meshtest.New(b, 3).Meshes {
		var err error
		log, err = Open(Config{Directories: []string{b.TempDir()}, Index: indextest.StartService(b, mesh), Now: readZeroClock, Logger: slog.Default()})
		require.NoError(b, err)
		runLog(b, log)
	}
	for _, isDurable := range []bool{false, true} {
		b.Run(fmt.Sprint("durable=", isDurable), func(b *testing.B) {
			var totalWait atomic.Int64
			for b.Loop() {
				var callers sync.WaitGroup
				for range callerCount {
					callers.Go(func() {
						start := time.Now()
						log.Record(Event{Time: media.NewTimestamp(start), Actor: "desk1", Action: "footage.view", Camera: 1})
						if isDurable {
							log.WaitUntilDurable(b.Context())
						}
						totalWait.Add(int64(time.Since(start)))
					})
				}
				callers.Wait()
				log.WaitUntilDurable(b.Context())
			}
			b.ReportMetric(float64(totalWait.Load())/float64(b.N*callerCount), "ns/caller")
		})
	}
}

func openDatabase(directory string, fileSystem vfs.FS, logger *slog.Logger) (*database, error) {
	d := newDatabase(fileSystem, logger)
	return d, d.openOrReplace(directory)
}

func readZeroClock() media.Timestamp { return 0 }
