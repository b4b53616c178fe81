package audit

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

func selectCameras(first, last media.CameraID) func(media.CameraID) string {
	return func(camera media.CameraID) string {
		if camera < first || camera > last {
			return ""
		}
		return fmt.Sprint("Engine ", 700+camera)
	}
}

// searchMarkedTimes reads all pages of two markers each.
func searchMarkedTimes(t *testing.T, log *Log, query IncidentQuery) (times []media.Timestamp) {
	for {
		page, err := log.SearchIncidents(t.Context(), query, 2)
		require.NoError(t, err)
		require.False(t, page.IsIndexing)
		for _, marker := range page.Markers {
			times = append(times, marker.Added.Marker.Time)
		}
		if query.Before = page.Next; page.Next == nil {
			return times
		}
	}
}

var incidentEvents = []Event{
	{Time: 100, Action: ActionAlert, Camera: 1, Detail: "Shots fired", Marker: MarkerReference{Number: 1, Time: 30, Press: 7}},
	{Time: 101, Action: ActionBookmark, Camera: 2, Detail: "Arrest at Café O’Neil", Marker: MarkerReference{Number: 1, Time: 10}},
	{Time: 102, Action: ActionBookmark, Camera: 9, CameraName: "Unit 214", Detail: "arrest", Marker: MarkerReference{Number: 1, Time: 40}},
	{Time: 103, Action: ActionBookmark, Camera: 3, Actor: "desk1", Detail: "pick-up, plate ABC-1234", Marker: MarkerReference{Number: 1, Time: 30}},
	{Time: 104, Action: ActionAcknowledge, Camera: 1, Marker: MarkerReference{Number: 1, Time: 30, Press: 7}},
	// These repeat the first event after a failover, and from a restored spool.
	{Time: 105, Action: ActionAlert, Camera: 1, Detail: "Shots fired", Marker: MarkerReference{Number: 1, Time: 31, Press: 7}},
	{Time: 106, Action: ActionAlert, Camera: 1, Detail: "Shots fired", Marker: MarkerReference{Number: 2, Time: 32, Press: 7}},
}

func TestIncidentSearchListsEachMatchOnceByMarkedTime(t *testing.T) {
	log, all := newFilledLog(t, incidentEvents...), selectCameras(1, 9)
	for name, test := range map[string]struct {
		query    IncidentQuery
		expected []media.Timestamp
	}{
		"all":                       {IncidentQuery{GetVisibleName: all}, []media.Timestamp{40, 30, 30, 10}},
		"no camera":                 {IncidentQuery{Cameras: []media.CameraID{}, GetVisibleName: all}, nil},
		"no visible camera":         {IncidentQuery{GetVisibleName: selectCameras(0, 0)}, nil},
		"without hyphens":           {IncidentQuery{GetVisibleName: all, Text: "abc1234 pickup"}, []media.Timestamp{30}},
		"with other hyphens":        {IncidentQuery{GetVisibleName: all, Text: "abc-12-34 pick up"}, []media.Timestamp{30}},
		"one camera of a partition": {IncidentQuery{Cameras: []media.CameraID{9}, GetVisibleName: all}, []media.Timestamp{40}},
		"alerts":                    {IncidentQuery{GetVisibleName: all, Action: ActionAlert}, []media.Timestamp{30}},
		"folded words in any order": {IncidentQuery{GetVisibleName: all, Text: "o'neil  CAFE"}, []media.Timestamp{10}},
		"text and camera name":      {IncidentQuery{GetVisibleName: all, Text: "214 rest"}, []media.Timestamp{40}},
		"text and current name":     {IncidentQuery{GetVisibleName: all, Text: "engine 709 rest"}, []media.Timestamp{40}},
		"actor":                     {IncidentQuery{GetVisibleName: all, Text: "desk1"}, []media.Timestamp{30}},
		"half-open period":          {IncidentQuery{GetVisibleName: all, Period: media.TimeRange{Start: 30, End: 40}}, []media.Timestamp{30, 30}},
		"cursor before the period":  {IncidentQuery{GetVisibleName: all, Period: media.TimeRange{Start: 30}, Before: encodeDescendingTime(nil, 5)}, nil},
	} {
		require.Equal(t, test.expected, searchMarkedTimes(t, log, test.query), name)
	}
}

func TestIncidentSearchIsIncompleteUntilUnindexedEventsAreBackfilled(t *testing.T) {
	log, query := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem()), IncidentQuery{GetVisibleName: selectCameras(1, 9)}
	_, err := log.database.insertBatch(eventBatch{Origin: 1, Events: incidentEvents[:3]})
	require.NoError(t, err)
	require.NoError(t, log.database.pebble.DeleteRange([]byte{keyIncident}, []byte{keyIndexedCount + 1}, pebble.Sync))
	_, err = log.database.insertBatch(eventBatch{Origin: 2, Events: incidentEvents[3:]})
	require.NoError(t, err)
	isComplete := func() bool {
		page, err := log.SearchIncidents(t.Context(), query, 1)
		return err == nil && !page.IsIndexing
	}
	require.False(t, isComplete())
	runLog(t, log)
	require.Eventually(t, isComplete, waitTimeout, pollInterval)
	require.Equal(t, []media.Timestamp{40, 30, 30, 10}, searchMarkedTimes(t, log, query))
}

// BenchmarkSearchIncidents reads one page from a million markers on disk: 100,000 unevenly busy cameras.
func BenchmarkSearchIncidents(b *testing.B) {
	const markerCount, cameraCount, interval = 1_000_000, 100_000, 30 * time.Second
	log, err := Open(Config{
		Directories: []string{b.TempDir()}, Index: indextest.StartService(b, meshtest.New(b, 1).Meshes[0]), Logger: slog.New(slog.DiscardHandler),
		Now: func() media.Timestamp { return 0 },
	})
	require.NoError(b, err)
	runLog(b, log)
	random, start := rand.New(rand.NewPCG(1, 2)), media.Timestamp(0).Add(56*365*24*time.Hour)
	cameras := rand.NewZipf(random, 1.1, 20, cameraCount-1)
	phrases := []string{"Traffic stop", "Arrest, one in custody", "Officer needs help", "Pursuit ended", "Witness statement taken"}
	batch := eventBatch{Origin: 1}
	for index := range markerCount {
		camera, markedAt := media.CameraID(cameras.Uint64()+1), start.Add(time.Duration(index)*interval+time.Duration(random.Int64N(int64(interval))))
		batch.Events = append(batch.Events, Event{
			Time: markedAt, Action: ActionBookmark, Actor: fmt.Sprint("desk", random.IntN(600)), Camera: camera, CameraName: fmt.Sprint("Unit ", camera),
			Detail: fmt.Sprintf("%s, plate %06X, call 27-%06d", phrases[random.IntN(len(phrases))], random.IntN(1<<24), index),
			Marker: MarkerReference{Number: random.Uint64(), Time: markedAt},
		})
		if len(batch.Events) == maxEventsPerBatch {
			batch.FirstIndex, err = log.database.insertBatch(batch)
			require.NoError(b, err)
			batch.Events = nil
		}
	}
	all, day := selectCameras(1, cameraCount), media.TimeRange{Start: start.Add(2400 * time.Hour), End: start.Add(2424 * time.Hour)}
	for name, query := range map[string]IncidentQuery{
		"rare text": {GetVisibleName: all, Text: "27-000007"}, "common text": {GetVisibleName: all, Text: "arrest"}, "period": {GetVisibleName: all, Period: day},
		"one unit": {Cameras: []media.CameraID{cameraCount - 1}, GetVisibleName: all}, "small group": {GetVisibleName: selectCameras(cameraCount-100, cameraCount)},
		"small group and text": {GetVisibleName: selectCameras(cameraCount-100, cameraCount), Text: "arrest"},
	} {
		b.Run(name, func(b *testing.B) {
			var slowest time.Duration
			for b.Loop() {
				startedAt := time.Now()
				page, err := log.SearchIncidents(b.Context(), query, 100)
				slowest = max(slowest, time.Since(startedAt))
				require.NoError(b, err)
				require.NotEmpty(b, page.Markers)
			}
			b.ReportMetric(slowest.Seconds()*1000, "max-ms")
		})
	}
	b.Run("backfill", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, log.database.pebble.DeleteRange([]byte{keyIncident}, []byte{keyIndexedCount + 1}, pebble.Sync))
			require.NoError(b, log.backfillIncidentIndex(b.Context()))
		}
	})
}
