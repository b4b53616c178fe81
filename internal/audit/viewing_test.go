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
	"example.com/fieldcam/internal/index/indextest"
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
		Index:       indextest.StartService(t, cluster.Meshes[0]),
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

func openLogWithClock(t *testing.T) *Log {
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	log.config.Now = func() media.Timestamp { return media.NewTimestamp(time.Now()) }
	return log
}

func TestEventsOfASeriesHaveItsLatestDetailAndEnd(t *testing.T) {
	log := openLogWithClock(t)
	runLog(t, log)
	var series, single Series
	log.RecordStep(&single, Event{Time: 1, Detail: "single"}, []Event{{Time: 1, Camera: 1, Detail: "single"}})
	log.RecordStep(&series, Event{Time: 2, Detail: "0 to 6"}, []Event{{Time: 2, Camera: 1, Detail: "0 to 6"}})
	log.RecordStep(&series, Event{Time: 3, Detail: "0 to 11"}, nil)
	require.NoError(t, log.CommitEvents(t.Context()))
	page, err := log.SearchPage(t.Context(), Query{Cameras: []media.CameraID{1}}, 3, waitTimeout)
	require.NoError(t, err)
	require.Len(t, page.Events, 2)
	require.Equal(t, Event{Time: 2, Camera: 1, Detail: "0 to 11", Until: 3, Viewing: series.id}, page.Events[0])
	require.Equal(t, Event{Time: 1, Camera: 1, Detail: "single", Viewing: single.id}, page.Events[1])
}

func TestRequiredViewingFailsIfTheQueueIsFull(t *testing.T) {
	log := openLogWithClock(t)
	for range maxQueuedEvents {
		log.Record(Event{})
	}
	_, err := log.RequireViewings([]Event{{Camera: 1}})
	require.ErrorIs(t, err, errQueueFull)
	runLog(t, log)
}
