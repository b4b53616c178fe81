package audit

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
)

func TestSearchListsEveryViewingThatOverlapsItsPeriod(t *testing.T) {
	const day = 24 * time.Hour
	var elapsed atomic.Int64
	origin := media.NewTimestamp(time.Now())
	readClock := func() media.Timestamp { return origin.Add(time.Duration(elapsed.Load())) }
	cluster := meshtest.New(t, 2)
	server, err := Open(Config{
		Directories: []string{testDirectory},
		Now:         readClock,
		FS:          vfs.NewMem(),
		Mesh:        cluster.Meshes[0],
		Logger:      slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	survivor := openLog(t, cluster.Meshes[1], vfs.NewMem())
	stopServer := runLog(t, server)
	runLog(t, survivor)
	startViewing := func(name string) func() {
		return server.StartViewing(Event{Time: readClock(), Camera: 1, Detail: name})
	}
	advanceTo := func(target time.Duration) {
		for elapsed.Load() < int64(target) {
			elapsed.Add(int64(heartbeatInterval))
			server.confirmViewings()
		}
	}

	startViewing("crashed")
	endShort, endLong := startViewing("short"), startViewing("long")
	advanceTo(time.Minute)
	endShort()
	advanceTo(day / 2)
	endLong()
	advanceTo(day + time.Hour)
	requireProgress(t, server, func(p progress) bool { return p.replicated == p.queued })
	stopServer()

	for start, expected := range map[time.Duration][]string{
		-time.Minute:                        nil,
		59 * time.Second:                    {"short", "long", "crashed"},
		61 * time.Second:                    {"long", "crashed"},
		day/2 - time.Minute:                 {"long", "crashed"},
		day/2 + time.Second:                 {"crashed"},
		day + time.Hour + heartbeatInterval: {"crashed"},
		day + time.Hour + 2*time.Minute:     nil,
	} {
		period := media.TimeRange{Start: origin.Add(start), End: origin.Add(start + time.Second)}
		assert.ElementsMatch(t, expected, searchDetails(t, survivor, Query{Period: period}), "from %v", start)
		assert.ElementsMatch(t, expected, searchDetails(t, survivor, Query{Period: period, Cameras: []media.CameraID{1}}), "from %v", start)
	}
}
