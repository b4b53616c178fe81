package store

import (
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// Fixes are added, written and deleted at random, and the store restarts. The model is a map.
func TestReportedFixesMatchAModel(t *testing.T) {
	random, start := rand.New(rand.NewPCG(3, 4)), media.NewTimestamp(time.Date(2025, 3, 1, 12, 0, 0, 0, time.UTC))
	config := Config{FS: vfs.NewMem(), Directories: []string{"/data"}, Logger: slog.New(slog.DiscardHandler)}
	s, err := Open(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	allTimes, model := media.TimeRange{Start: start, End: start.Add(time.Hour)}, map[Fix]bool{}
	drawTimes := func() media.TimeRange {
		first := start.Add(time.Duration(random.IntN(1200)) * time.Second)
		return media.TimeRange{Start: first, End: first.Add(time.Duration(1+random.IntN(300)) * time.Second)}
	}
	for range 60 {
		added, obsolete := drawTimes(), drawTimes()
		for at := added.Start; at < added.End; at = at.Add(7 * time.Second) {
			s.reported.AddFixes([]Fix{{Camera: 1, Time: at}})
			model[Fix{Camera: 1, Time: at}] = true
		}
		require.NoError(t, s.reported.Flush(t.Context()))
		if random.IntN(4) == 0 {
			require.NoError(t, s.Close())
			s, err = Open(config)
			require.NoError(t, err)
		}
		require.NoError(t, s.reported.DeleteFixes(t.Context(), func(media.CameraID) []media.TimeRange { return []media.TimeRange{obsolete} },
			func(media.CameraID, media.TimeRange) bool { return true }))
		stored, err := s.reported.ListFixes(1, allTimes, math.MaxInt)
		require.NoError(t, err)
		covered := s.reported.ListTimes(allTimes)[1]
		for fix := range model {
			if !slices.Contains(stored, fix) {
				require.True(t, obsolete.Contains(fix.Time), "a fix outside the obsolete times was deleted")
				delete(model, fix)
				continue
			}
			require.False(t, obsolete.Contains(fix.Time.Add(-time.Minute)) && obsolete.Contains(fix.Time.Add(time.Minute)), "an obsolete fix was kept")
			require.True(t, slices.ContainsFunc(covered, fix.getTimes().Overlaps), "a fix that is not listed would never be deleted")
		}
		require.Subset(t, slices.Collect(maps.Keys(model)), stored)
	}
}

// BenchmarkReportedMinute writes a minute of 1,000 moving cameras, which is a node's share of 30,000 on 60 nodes.
func BenchmarkReportedMinute(b *testing.B) {
	s, err := Open(Config{Directories: []string{b.TempDir()}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer s.Close()
	now := media.NewTimestamp(time.Now())
	for b.Loop() {
		for range 60 {
			fixes := make([]Fix, 1000)
			now = now.Add(time.Second)
			for i := range fixes {
				fixes[i] = Fix{Camera: media.CameraID(1 + i), Time: now, Position: media.Position{Latitude: rand.Float64(), Longitude: rand.Float64()}}
			}
			s.reported.AddFixes(fixes)
		}
		require.NoError(b, s.reported.Flush(b.Context()))
	}
}
