package audit

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

func startOnTwoDisks(t *testing.T, fs vfs.FS) (log *Log, stop func()) {
	log, err := Open(Config{
		Directories:       []string{"/disk1/audit", "/disk2/audit"},
		FormerDirectories: []string{"/state/audit"},
		FS:                fs,
		Index:             indextest.StartService(t, meshtest.New(t, 1).Meshes[0]), Now: readZeroClock,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	stop = runLog(t, log)
	require.Eventually(t, func() bool {
		_, err := log.WaitUntilCaughtUp(t.Context(), Recorded)
		return err == nil
	}, waitTimeout, pollInterval)
	return log, stop
}

func TestLogOfVersion1MovesOutOfTheStateDirectory(t *testing.T) {
	disk := vfs.NewMem()
	former, err := openDatabase("/state/audit", disk, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	events := make([]Event, maxEventsPerBatch+1)
	for index := range events {
		events[index] = Event{Time: 1, Camera: 7, CameraName: "Unit 7", Detail: fmt.Sprint(index)}
	}
	for origin := range index.Origin(2) {
		_, err = former.insertBatch(eventBatch{Origin: origin, Events: events})
		require.NoError(t, err)
	}
	require.NoError(t, former.pebble.Set([]byte{keyVersion}, encodeIntegers(nil, 1), pebble.Sync))
	require.NoError(t, former.close())

	_, stop := startOnTwoDisks(t, disk)
	stop()
	require.NoError(t, disk.RemoveAll("/state"))
	log, _ := startOnTwoDisks(t, disk)
	require.Len(t, searchDetails(t, log, Query{}), 2*len(events))
	cameras, err := log.FindCameras(" unit  7")
	require.NoError(t, err)
	require.Equal(t, []media.CameraID{7}, cameras)
}

func TestLogMovesFromAFailedDiskAndMergesItOnItsReturn(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hasFailed.Load() && strings.HasPrefix(op.Path, "/disk1") {
			return syscall.EIO
		}
		return nil
	}))
	log, stop := startOnTwoDisks(t, disk)
	log.Record(Event{Time: 1, Detail: "before"})
	requireProgress(t, log, func(p progress) bool { return p.synced == 1 })
	hasFailed.Store(true)
	log.Record(Event{Time: 2, Detail: "during"})
	waitForDetails(t, log, "during")
	stop()

	hasFailed.Store(false)
	log, _ = startOnTwoDisks(t, disk)
	require.Equal(t, []string{"during", "before"}, searchDetails(t, log, Query{}))
}
