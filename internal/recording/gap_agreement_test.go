package recording

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func reportBacklogNow(pending ...media.TimeRange) func(context.Context, media.CameraID) footage.Backlog {
	return func(context.Context, media.CameraID) footage.Backlog {
		return footage.Backlog{ReportedAt: media.NewTimestamp(time.Now()), Pending: pending}
	}
}

func TestHeldFramesThatBecomeUnreadableDuringAReplayAreUnavailable(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 1, Config{}), storetest.NewStream(1)
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(0, 100)})
	require.NoError(t, err)
	spans := footagetest.CollectSpans(stream.Frames(0, 100))
	var states []footage.State
	r := replay{
		service: c.nodes[0].Service, camera: 1, times: hold.TimeRange, yieldedUntil: hold.Start, reportsGaps: true,
		coverage: &coverage{camera: 1, Evidence: footage.Evidence{
			Missing: spans, IsComplete: true, DeletedBefore: stream.Time(900), Held: []media.TimeRange{hold.TimeRange},
		}},
		yield: func(item Item, _ error) bool { states = append(states, item.Gap.State); return true },
	}
	r.skipUnavailable(spans[0], &readRequest{Sequences: spans[0].Sequences})
	require.Equal(t, []footage.State{footage.StateUnavailable}, states)
}

func TestHoldReportsFramesThatTheCameraHasLost(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 2, Config{GetBacklog: reportBacklogNow()}), storetest.NewStream(1)
	c.storeFrames(slices.Concat(stream.Frames(0, 30), stream.Frames(60, 90)), 0, 1)
	c.waitForRepair()
	gaps := c.nodes[0].ListDeletedFootage(t.Context(), retention.Hold{Cameras: []media.CameraID{1}, TimeRange: stream.Times(0, 80)})[0]
	require.Len(t, gaps, 1)
	require.Equal(t, footage.StateLost, gaps[0].State)
}

func TestPositionsThatAReplacedDeviceMayHoldAreIncomplete(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := startCluster(t, 2, Config{GetBacklog: reportBacklogNow(),
		FindCamera: func(media.CameraID) (footage.Camera, bool) {
			return footage.Camera{SharedKeyEnd: stream.Time(100)}, true
		}})
	c.storeFrames(stream.Frames(0, 30), 0, 1)
	c.waitForRepair()
	require.Equal(t, PositionsNoContact, c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(40, 90)))
	require.Empty(t, c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(0, 20)))
	require.Empty(t, c.nodes[0].FindPositionGap(t.Context(), 1, stream.Times(100, 200)))
}

func TestBacklogThatIsReportedAfterADeletionIsNotExpired(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := startCluster(t, 1, Config{GetBacklog: reportBacklogNow(stream.Times(0, 50))})
	c.storeFrames(stream.Frames(100, 130), 0)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, stream, 100, 130)
	require.Equal(t, []footage.State{footage.StateNotUploaded, footage.StateExpired}, c.listStates(0, stream.Times(0, 120)))
}

func TestReportedLossBetweenConsecutiveSequencesIsLost(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 1, Config{GetBacklog: reportBacklogNow()}), storetest.NewStream(1)
	resumed, event := stream, stream.WithSeries(media.SeriesEvent).Frame(0)
	resumed.Start = stream.Time(30)
	event.CaptureTime, event.Payload = stream.Time(55)-1, media.Loss{Times: stream.Times(25, 55), FrameCount: 30}.Encode()
	c.storeFrames(slices.Concat(stream.Frames(0, 25), resumed.Frames(25, 50), []media.Frame{event}), 0)
	require.Equal(t, []footage.State{footage.StateLost}, c.listStates(0, stream.Times(30, 50)))
}

func TestReplayAfterAPauseWithinAGOPStartsAtItsKeyframe(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 1, Config{}), storetest.NewStream(1)
	frames := stream.Frames(0, 30)
	for _, pausedAt := range []int{12, 14} {
		for i := pausedAt; i < len(frames); i++ {
			frames[i].CaptureTime = frames[i].CaptureTime.Add(3 * time.Second)
		}
	}
	c.storeFrames(frames, 0)
	for _, start := range []media.Timestamp{frames[14].CaptureTime.Add(-time.Second), frames[16].CaptureTime} {
		replayed, _ := c.collectReplay(0, media.TimeRange{Start: start, End: stream.Time(200)})
		require.Equal(t, frames[10:], replayed)
	}
}

func TestRunUploadedAgainWithMeasuredTimesIsReplayedOnce(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	renumber := func(frames []media.Frame) []media.Frame {
		for i := range frames {
			frames[i].Sequence = media.NewSequence(stream.Incarnation+1, uint32(i))
			frames[i].CaptureTime = frames[i].CaptureTime.Add(time.Millisecond)
		}
		return frames
	}
	for _, original := range [][]media.Frame{stream.Frames(0, 40), markEstimated(stream.Frames(0, 40))} {
		c, repeated := startCluster(t, 1, Config{}), renumber(stream.Frames(20, 50))
		c.storeFrames(slices.Concat(original, repeated), 0)
		frames, _ := c.collectReplay(0, stream.Times(-100, 1000))
		require.Equal(t, slices.Concat(original, repeated[20:]), frames)
	}

	// Backfill of a still scene has the payloads of other frames, and not their times.
	c, still := startCluster(t, 1, Config{}), slices.Concat(stream.Frames(0, 3), stream.Frames(6, 9), renumber(stream.Frames(2, 6)))
	for i := range still {
		still[i].Payload = still[0].Payload
	}
	c.storeFrames(still, 0)
	frames, _ := c.collectReplay(0, stream.Times(-100, 1000))
	require.Len(t, frames, 9)
}

func TestExpiredPositionOfAStatusIsNotFound(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 1, Config{}), storetest.NewStream(1)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	sightings, err := c.nodes[0].FindCameras(t.Context(), Area{South: -1, North: 1, West: -1, East: 1}, stream.Times(0, 10),
		Fix{Camera: 1, Time: stream.Time(5)}, Fix{Camera: 2, Time: stream.Time(5)})
	require.NoError(t, err)
	require.Len(t, sightings, 1)
	require.EqualValues(t, 2, sightings[0].Last.Camera)
}

func TestBacklogOfACameraThatIsOfflineSinceADeletionIsNotExpired(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	backlog := footage.Backlog{ReportedAt: stream.Time(130), Pending: []media.TimeRange{stream.Times(0, 50), stream.Times(125, 130)}}
	c := startCluster(t, 1, Config{GetBacklog: func(context.Context, media.CameraID) footage.Backlog { return backlog }})
	c.storeFrames(stream.Frames(100, 130), 0)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, stream, 100, 130)
	require.Equal(t, []footage.State{footage.StateUnknown, footage.StateExpired}, c.listStates(0, stream.Times(0, 129)))
}

func TestLongerPeriodOfAFormerGroupDoesNotMakeDeletedFootageLost(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	stream.Start = media.NewTimestamp(time.Now().Add(-2 * time.Hour))
	moved := footage.Camera{Group: "current", FormerGroups: map[string]media.Timestamp{"former": stream.Time(100)}}
	c := startCluster(t, 3, Config{FindCamera: func(media.CameraID) (footage.Camera, bool) { return moved, true }})
	c.storeFrames(stream.Frames(0, 30), 0, 1)
	c.waitForRepair()
	c.stopNode(2)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "former", Period: time.Hour}))
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "current", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, stream, 0, 30)
	c.waitForRepair()
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "former", Period: 24 * time.Hour}))
	c.restartNode(2, c.nodes[2].storeConfig.FS)
	c.waitForRepair()
	require.Equal(t, []footage.State{footage.StateExpired}, c.listStates(2, stream.Times(0, 20)))
}

func TestFootageThatAFormerGroupKeepsIsNotExpired(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	restarted := stream
	restarted.Incarnation++
	// The camera was in the group "short" until an hour after frame -100, and then in "unlimited".
	moved := footage.Camera{Group: "short", FormerGroups: map[string]media.Timestamp{"short": stream.Time(35_900), "unlimited": stream.Time(40_000)}}
	c := startCluster(t, 1, Config{GetBacklog: reportBacklogNow(), FindCamera: func(media.CameraID) (footage.Camera, bool) { return moved, true }})
	node, kept := c.nodes[0], stream.Times(0, 325)
	c.storeFrames(slices.Concat(stream.Frames(0, 30), restarted.Frames(300, 330), restarted.Frames(50_000, 50_030)), 0)
	require.NoError(t, node.SetRetention(t.Context(), retention.Rule{Group: "short", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, restarted, 50_000, 50_030)
	c.waitForStatus(func(repair.Status) bool { return true })
	require.Equal(t, []footage.State{footage.StateExpired, footage.StateUnknown, footage.StateSaved, footage.StateUnknown, footage.StateSaved}, c.listStates(0, stream.Times(-200, 325)))
	require.Empty(t, node.FindPositionGap(t.Context(), 1, kept))
	hold, err := node.AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: kept})
	require.NoError(t, err)
	require.Zero(t, hold.FindExpiryEnd(1))
}

func TestReplayThatStartsWithinAPauseHasItsEarlierSequencedEvents(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 1, Config{}, disableCommitTimer), storetest.NewStream(1)
	events := stream.WithSeries(media.SeriesEvent).Frames(0, 3)
	events[1].CaptureTime = stream.Time(8)
	events[2].CaptureTime, events[2].Payload = stream.Time(12)-1, media.Pause{Times: stream.Times(2, 12)}.Encode()
	for _, event := range events {
		c.storeFrames([]media.Frame{event}, 0)
	}
	replayed, _ := c.collectReplay(0, stream.Times(5, 20), media.SeriesEvent)
	require.Equal(t, events[1:], replayed)
}
