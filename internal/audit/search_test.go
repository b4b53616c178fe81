package audit

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

func newFilledLog(t *testing.T, events ...Event) *Log {
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	runLog(t, log)
	for _, event := range events {
		log.RecordWithBackpressure(event)
	}
	requireProgress(t, log, func(p progress) bool { return p.written == uint64(len(events)) })
	return log
}

func TestSearchAppliesEveryFilter(t *testing.T) {
	log := newFilledLog(t,
		Event{Time: 10, Actor: "desk1", Action: "footage.view", Camera: 1, Group: "patrol", Detail: "a"},
		Event{Time: 30, Actor: "desk10", Action: "footage.export", Camera: 1, Group: "patrol", Detail: `Case "É<7>"`},
		Event{Time: 20, Actor: "desk1", Action: "footage.export", Camera: 2, Group: "fire", Detail: "b"},
	)
	const quoted = `Case "É<7>"`
	for name, test := range map[string]struct {
		query    Query
		expected []string
	}{
		"none":             {Query{}, []string{quoted, "b", "a"}},
		"actor":            {Query{Actor: "desk1"}, []string{"b", "a"}},
		"action":           {Query{Action: "footage.export"}, []string{quoted, "b"}},
		"camera and actor": {Query{Cameras: []media.CameraID{1}, Actor: "desk1"}, []string{"a"}},
		"actor and action": {Query{Actor: "desk1", Action: "footage.export"}, []string{"b"}},
		"period":           {Query{Period: media.TimeRange{Start: 20, End: 30}}, []string{"b"}},
		"reversed period":  {Query{Period: media.TimeRange{Start: 30, End: 20}}, nil},
		"escaped text":     {Query{Text: `case "é<7`}, []string{quoted}},
		"two cameras":      {Query{Cameras: []media.CameraID{2, 3}}, []string{"b"}},
		"folded text":      {Query{Text: "“e<7"}, []string{quoted}},
		"action label":     {Query{Text: "Viewed", ActionLabels: map[string]string{"footage.view": "Viewed live"}}, []string{"a"}},
		"JSON field name":  {Query{Text: "detail"}, nil},
		"group":            {Query{CoversGroup: func(group string) bool { return group == "fire" }}, []string{"b"}},
	} {
		require.Equal(t, test.expected, searchDetails(t, log, test.query), name)
	}
}

func TestEventOfSeveralCamerasIsFoundUnderEach(t *testing.T) {
	log := newFilledLog(t, Event{Time: 10, Cameras: []media.CameraID{1, 2}, Detail: "a"})
	page, err := log.SearchPage(t.Context(), Query{
		Cameras: []media.CameraID{2}, GetCameraName: func(id media.CameraID) string { return fmt.Sprint("Unit ", id) },
	}, 10, waitTimeout)
	require.NoError(t, err)
	require.Equal(t, []Event{{Time: 10, Camera: 2, CameraName: "Unit 2", Detail: "a"}}, page.Events)
	require.Empty(t, searchDetails(t, log, Query{Cameras: []media.CameraID{3, 4}}))
	require.Empty(t, searchDetails(t, log, Query{}))
}

func TestSearchResumesAmongEventsWithTheSameTime(t *testing.T) {
	events := make([]Event, 2*keysPerScan+1)
	for index := range events {
		events[index] = Event{Time: 1, Actor: "desk1", Detail: fmt.Sprint(index)}
	}
	log := newFilledLog(t, events...)
	all := searchDetails(t, log, Query{})
	require.Len(t, all, len(events))
	page, err := log.SearchPage(t.Context(), Query{}, 3, waitTimeout)
	require.NoError(t, err)
	require.Len(t, page.Events, 3)
	require.Equal(t, all[3:], searchDetails(t, log, Query{Actor: "desk1", Before: page.Next}))

	page, err = log.SearchPage(t.Context(), Query{Text: "absent"}, 3, 0)
	require.NoError(t, err)
	require.Empty(t, page.Events)
	require.Equal(t, all[keysPerScan:], searchDetails(t, log, Query{Before: page.Next}))
}

func TestCSVKeepsFormulasAsText(t *testing.T) {
	log := newFilledLog(t, Event{Time: 1e6, Node: "n1", Actor: "desk1", Action: "hold.add", Camera: 7, CameraName: `A, "B"`,
		Detail: " =1+1"})
	var output strings.Builder
	require.NoError(t, WriteCSV(&output, log.Search(t.Context(), Query{})))
	require.Equal(t, "\ufefftime,actor,action,camera_id,camera_name,group,detail,source,node,until,unfinished\n"+
		`1970-01-01T00:00:01Z,desk1,hold.add,7,"A, ""B""",,' =1+1,,n1,,`+"\n", output.String())
}

// BenchmarkSearch reads the first 100 matches among a million events on disk.
func BenchmarkSearch(b *testing.B) {
	const eventCount = 1_000_000
	log, err := Open(Config{Directories: []string{b.TempDir()}, Index: indextest.StartService(b, meshtest.New(b, 1).Meshes[0]), Now: readZeroClock, Logger: slog.Default()})
	require.NoError(b, err)
	runLog(b, log)
	for index := range eventCount {
		camera := media.CameraID(1 + index*7919%4000)
		log.RecordWithBackpressure(Event{
			Time: media.Timestamp(index+1) * 864_123, Node: "node1", Actor: fmt.Sprint("desk", index%600), Source: fmt.Sprint("192.0.2.",
				index%200),
			Action: "footage.view", Camera: camera, CameraName: fmt.Sprint("Unit ", camera), Group: "patrol",
		})
	}
	requireProgress(b, log, func(p progress) bool { return p.synced == eventCount })
	b.Logf("%d bytes per event on disk", log.database.pebble.Metrics().Total().TablesSize/eventCount)

	for name, query := range map[string]Query{
		"newest": {}, "actor": {Actor: "desk7"}, "camera": {Cameras: []media.CameraID{214}}, "absent text": {Text: "27-00431"},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				matchCount := 0
				for _, err := range log.Search(b.Context(), query) {
					require.NoError(b, err)
					if matchCount++; matchCount == 100 {
						break
					}
				}
			}
		})
	}
}
