package recording

import (
	"context"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// listReports returns the positions of stream in the frames [start, end).
func listReports(stream storetest.Stream, start, end int) (fixes []Fix) {
	for _, frame := range stream.Frames(start, end) {
		if position, err := media.ParsePosition(frame.Payload); err == nil {
			fixes = append(fixes, Fix{Camera: frame.Camera, Time: frame.CaptureTime + 1000, Position: position})
		}
	}
	return fixes
}

func (c *testCluster) countReportingNodes() (count int) {
	for _, index := range c.listRunningIndexes() {
		count += len(c.nodes[index].config.Store.ReportedFixes().ListTimes(footage.AllTimes))
	}
	return count
}

func TestReportedPositionsStandInForDeferredFootage(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	getBacklog := func(context.Context, media.CameraID) footage.Backlog {
		return footage.Backlog{ReportedAt: stream.Time(10_000), Pending: []media.TimeRange{stream.Times(0, 3000)}}
	}
	c := startDividedCluster(t, "0av 0bv 1av 1a 1b", Config{GetBacklog: getBacklog})
	c.assignPair(1, 2, 4)
	reports, searched := listReports(stream, 0, 1500), stream.Times(100, 1400)
	c.nodes[2].config.Store.ReportedFixes().AddFixes(reports)
	c.nodes[2].copyFixes(t.Context(), reports)
	require.Len(t, c.nodes[4].config.Store.ReportedFixes().ListTimes(footage.AllTimes), 1, "the second copy is in the other domain")
	requireTrack := func() {
		t.Helper()
		sightings, err := c.nodes[0].FindCameras(t.Context(), store.NewCircle(reports[70].Position, 100), searched)
		require.NoError(t, err)
		require.Len(t, sightings, 1)
		require.InDelta(t, 0, sightings[0].Closest.Time.Sub(reports[70].Time), float64(duplicateFixMargin))
		fixes, err := c.nodes[0].ListFixes(t.Context(), 1, searched)
		require.NoError(t, err)
		require.Len(t, fixes, 130)
		require.Empty(t, c.nodes[0].FindPositionGap(t.Context(), 1, searched))
	}
	c.waitForRepair()
	requireTrack()
	require.Equal(t, PositionsNotUploaded, c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(100, 2000)), "it stopped reporting")

	// The owner fails, and the second node restarts.
	c.stopNodes(2, 4)
	c.restartNode(4, c.nodes[4].storeConfig.FS)
	c.waitForReachability()
	c.waitUntil("the node has opened its database", func() bool { return c.countReportingNodes() == 1 })
	c.waitUntil("the nodes have caught up", func() bool { return c.nodes[3].GetView().IsCaughtUp && c.nodes[4].GetView().IsCaughtUp })
	requireTrack()

	c.storeFrames(stream.Frames(500, 900), 3, 4)
	c.waitForRepair()
	requireTrack()
	c.storeFrames(slices.Concat(stream.Frames(0, 500), stream.Frames(900, 1500)), 3, 4)
	c.waitUntil("the uploaded footage has replaced the reports", func() bool { return c.countReportingNodes() == 0 })
	requireTrack()
}

func TestReportedPositionsExpireUnlessTheyAreHeld(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 1, Config{}), storetest.NewStream(1)
	reported := c.nodes[0].config.Store.ReportedFixes()
	reported.AddFixes(listReports(stream, 0, 3000))
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(2700, 2800)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	fixes, err := c.nodes[0].ListFixes(t.Context(), 1, stream.Times(0, 3000))
	require.NoError(t, err)
	require.Equal(t, listReports(stream, 2700, 2800), fixes)

	// A hold keeps the time in which its keyframe may be, which is unknown until the footage arrives.
	reported.AddFixes(listReports(stream, 6000, 7200))
	c.waitUntil("the expired fixes are deleted", func() bool {
		expired, err := reported.ListFixes(1, stream.Times(4000, 8000), driver.MaxFixes)
		return err == nil && len(expired)+len(reported.ListTimes(stream.Times(4000, 8000))) == 0
	})
	stored, err := reported.ListFixes(1, stream.Times(2700, 8000), driver.MaxFixes)
	require.NoError(t, err)
	require.ElementsMatch(t, listReports(stream, 2700, 3000), stored, "the rest of the held minute stays")
}

func TestSamplerThinsTheReportsOfACameraThatStandsStill(t *testing.T) {
	t.Parallel()
	var sampler fixSampler
	counts, start := map[media.CameraID]int{}, storetest.NewStream(1).Start
	for second := range 60 {
		now := start.Add(time.Duration(second) * time.Second)
		for _, fix := range sampler.selectFixes(now, []Fix{
			{Camera: 1, Time: now},
			{Camera: 2, Time: now, Position: media.Position{Latitude: float64(second) / 1000}},
			{Camera: 3, Time: start},
			{Camera: 4, Time: start.Add(-time.Minute)},
		}) {
			counts[fix.Camera]++
		}
	}
	require.Equal(t, map[media.CameraID]int{1: 6, 2: 60, 3: 1}, counts)
}

func TestRetentionChangeCountsTheBacklogsOnCameras(t *testing.T) {
	t.Parallel()
	backlog := footage.Backlog{Pending: []media.TimeRange{storetest.NewStream(1).Times(0, 600)}, Bytes: 5000}
	c := startCluster(t, 2, Config{
		ListIndexNodes: func() []mesh.NodeID { return []mesh.NodeID{2} },
		ListWaitingBacklogs: func(context.Context) iter.Seq2[media.CameraID, footage.Backlog] {
			return maps.All(map[media.CameraID]footage.Backlog{1: backlog, 2: backlog})
		},
	})
	deletion, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.Equal(t, retention.Deletion{
		Horizon: retention.MinDeletionHorizon, CameraCount: 1, Bytes: 5000, VideoSeconds: 60, Times: backlog.Pending[0], Basis: deletion.Basis,
	}, deletion)
}
