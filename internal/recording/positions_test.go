package recording

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestPositionsAreMergedAcrossNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	first, second := storetest.NewStream(1), storetest.NewStream(2)
	c.storeFrames(slices.Concat(first.Frames(0, 20), second.Frames(0, 40)), 0, 1)
	c.storeFrames(first.Frames(20, 40), 1, 2)
	fixes, err := c.nodes[0].ListFixes(t.Context(), 1, first.Times(0, 35))
	require.NoError(t, err)
	require.Len(t, fixes, 3)
	require.Equal(t, Fix{Camera: 1, Time: first.Time(29), Position: media.Position{Latitude: 0.029, Longitude: 1}}, fixes[2])
	sightings, err := c.nodes[2].FindCameras(t.Context(), Area{West: 0.5, East: 1.5, North: 1}, first.Times(0, 35))
	require.NoError(t, err)
	require.Equal(t, []Sighting{{First: fixes[0], Last: fixes[2]}}, sightings)
	_, err = c.nodes[2].FindCameras(t.Context(), Area{North: 91}, first.Times(0, 35))
	require.ErrorIs(t, err, footage.ErrInvalidArgument)
}

func TestQueryIsRepeatedToNodesThatAreBrieflyUnreachable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.storeFrames(storetest.NewStream(1).Frames(0, 20), 0, 1)
	c.waitForRepair()
	var query peercall.Endpoint[int, int]
	for _, node := range c.nodes {
		var callCount atomic.Int32
		query = peercall.RegisterEndpoint(node.peers, "test", waitTimeout, func(context.Context, int) (int, error) {
			if callCount.Add(1) == 1 {
				return 0, peercall.ErrUnreachable
			}
			return 1, nil
		})
	}
	_, err := queryAllNodes(t.Context(), c.nodes[2].Service, query, 0)
	require.NoError(t, err)
	c.stopNode(0)
	c.stopNode(1)
	_, err = queryAllNodes(t.Context(), c.nodes[2].Service, query, 0)
	require.ErrorIs(t, err, footage.ErrUnavailable)
}

func TestSightingsAreRankedByClosestApproach(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	// Both drive north on one meridian. The first stops short of the center, and the second passes through it.
	stopping, passing := storetest.NewStream(1), storetest.NewStream(181)
	c.storeFrames(slices.Concat(stopping.Frames(0, 30), passing.Frames(0, 100)), 0, 1)
	reported := Fix{Camera: 5, Time: passing.Time(50), Position: media.Position{Latitude: 0.04, Longitude: 1}}
	area := store.NewCircle(media.Position{Latitude: 0.039, Longitude: 1}, 10_000)
	sightings, err := c.nodes[0].FindCameras(t.Context(), area, passing.Times(0, 100), reported, Fix{Camera: 6, Time: reported.Time})
	require.NoError(t, err)
	require.Len(t, sightings, 3)
	require.Equal(t, Fix{Camera: 181, Time: passing.Time(39), Position: area.Center}, sightings[0].Closest)
	require.Equal(t, reported, sightings[1].Closest)
}

func TestPositionGapFollowsTheCameraReport(t *testing.T) {
	t.Parallel()
	now := media.NewTimestamp(time.Now())
	newRange := func(start, end time.Duration) media.TimeRange {
		return media.TimeRange{Start: now.Add(start), End: now.Add(end)}
	}
	tests := []struct {
		backlog  footage.Backlog
		expected PositionGap
	}{
		{footage.Backlog{ReportedAt: now, Pending: []media.TimeRange{newRange(-time.Second, 0)}}, ""},
		{footage.Backlog{ReportedAt: now, Pending: []media.TimeRange{newRange(-time.Hour, -2*time.Minute)}}, ""},
		{footage.Backlog{ReportedAt: now, Pending: []media.TimeRange{newRange(-30*time.Second, 0)}}, PositionsNotUploaded},
		{footage.Backlog{ReportedAt: now.Add(-30 * time.Second)}, PositionsNoContact},
		{footage.Backlog{}, PositionsNoContact},
	}
	c := startCluster(t, 1, Config{
		GetBacklog: func(_ context.Context, camera media.CameraID) footage.Backlog { return tests[camera].backlog },
		ReadClocks: func() retention.ClockReading { return retention.ClockReading{ClusterTime: now} },
	})
	for index, test := range tests {
		require.Equal(t, test.expected, c.nodes[0].FindPositionGap(t.Context(), media.CameraID(index), newRange(-time.Minute, time.Minute)), index)
	}
}

func TestPositionsLostOnTheCameraAreAGap(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := startCluster(t, 2, Config{GetBacklog: func(context.Context, media.CameraID) footage.Backlog {
		return footage.Backlog{ReportedAt: stream.Time(9000)}
	}})
	// The sequences show the first loss. Only an event shows the one at the end of the run.
	events := stream.WithSeries(media.SeriesEvent).Frames(0, 1)
	events[0].CaptureTime, events[0].Payload = stream.Time(200)-1, media.Loss{Times: stream.Times(130, 200), FrameCount: 70}.Encode()
	c.storeFrames(slices.Concat(stream.Frames(0, 30), stream.Frames(100, 130), events), 0, 1)
	findGap := func(start, end int) PositionGap {
		return c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(start, end))
	}
	require.Eventually(t, func() bool {
		return findGap(40, 50) == PositionsLost && findGap(150, 160) == PositionsLost
	}, waitTimeout, 10*time.Millisecond)
	require.Empty(t, findGap(100, 120))
	require.Empty(t, findGap(300, 400))
}

func TestCameraThatHasNeverConnectedMayHavePositions(t *testing.T) {
	c := startCluster(t, 1, Config{FindCamera: func(media.CameraID) (footage.Camera, bool) { return footage.Camera{HasUnusedKey: true}, true }})
	require.Equal(t, PositionsNoContact, c.nodes[0].FindPositionGap(t.Context(), 1, storetest.NewStream(1).Times(0, 100)))
}

// FindPositionGap is FindPositionGaps for one camera. It returns "" if there is no gap.
func (s *Service) FindPositionGap(ctx context.Context, camera media.CameraID, times media.TimeRange) PositionGap {
	return s.FindPositionGaps(ctx, []media.CameraID{camera}, times)[camera]
}
