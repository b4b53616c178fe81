package recording

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func TestDestroyedFootageIsLostAcrossRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 30), 1, 2)
	c.storeFrames(stream.Frames(30, 60), 0, 1)
	c.waitForRepair()
	c.restartAll(0, 1)
	for range 2 {
		c.waitForRepair()
		require.Equal(t, []footage.State{footage.StateSaved, footage.StateLost}, c.listStates(2, stream.Times(0, 59)))
		require.Equal(t, []footage.State{footage.StateSaved, footage.StateLost}, c.listStates(0, stream.Times(0, 59)))
		c.restartAll()
	}
}

func TestHoldAfterDeletionDoesNotMakeExpiredFootageLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 30), 0, 1)
	c.waitForRepair()
	c.stopNode(2)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, stream, 0, 30)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(0, 29)})
	require.NoError(t, err)
	c.restartNode(2, c.nodes[2].storeConfig.FS)
	c.waitForRepair()
	require.Equal(t, []footage.State{footage.StateExpired}, c.listStates(2, stream.Times(0, 29)))
	require.Zero(t, c.nodes[2].Status().UnavailableBytes)
}

func TestOnlyCountedLossesExplainTheGapBetweenRuns(t *testing.T) {
	t.Parallel()
	first := storetest.NewStream(1)
	second := first
	second.Incarnation++
	c := startCluster(t, 1, Config{GetBacklog: func(context.Context,
		media.CameraID) footage.Backlog {
		return footage.Backlog{ReportedAt: first.Time(9000)}
	}})
	c.storeFrames(slices.Concat(first.Frames(0, 30), second.Frames(300, 330)), 0)
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateUnknown, footage.StateSaved}, c.listStates(0, first.Times(0, 320)))

	events := second.WithSeries(media.SeriesEvent).Frames(0, 3)
	events[0].CaptureTime, events[0].Payload = first.Time(100)-1, media.Loss{Times: first.Times(30, 100), FrameCount: 70}.Encode()
	// An agent of spool format version 2 also presumes a loss after a crash, and that nothing is captured between its runs.
	events[1].CaptureTime, events[1].Payload = first.Time(112)-1, media.Loss{Times: first.Times(100, 112)}.Encode()
	events[2].CaptureTime, events[2].Payload = first.Time(300)-1, fmt.Appendf(nil, "idle:%d %d", first.Time(112), first.Time(300))
	c.storeFrames(events, 0)
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateLost, footage.StateUnknown, footage.StateSaved}, c.listStates(0, first.Times(0, 320)))
	require.Equal(t, []footage.State{footage.StateUnknown}, c.listStates(0, first.Times(100, 300)))
	require.Equal(t, []footage.State{footage.StateLost}, c.listStates(0, first.Times(40, 50)))

	for _, held := range []media.TimeRange{first.Times(40, 50), first.Times(200, 210)} {
		_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
		require.NoError(t, err)
	}
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, second, 300, 330)
	require.Equal(t, []footage.State{footage.StateLost, footage.StateExpired, footage.StateUnknown}, c.listStates(0, first.Times(40, 210)), "a hold keeps the records of its gaps")
}

func TestHeldGapAndReportedBacklogAreNotExpired(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	backlog := footage.Backlog{ReportedAt: stream.Time(9000), Pending: []media.TimeRange{stream.Times(300, 400)}}
	c := startCluster(t, 1, Config{GetBacklog: func(context.Context, media.CameraID) footage.Backlog { return backlog }})
	c.storeFrames(stream.Frames(300, 330), 0)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(100, 200)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, stream, 300, 330)
	require.Equal(t, []footage.State{footage.StateUnknown, footage.StateExpired, footage.StateUnknown, footage.StateNotUploaded}, c.listStates(0, stream.Times(100, 400)))
}

func TestNodeThatFailsToAnswerCausesARetryableError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 30), 0)
	c.nodes[0].endpoints.summary.Handle = func(context.Context, media.CameraID) (summaryResponse, error) {
		return summaryResponse{}, errors.New("timeout")
	}
	_, err := c.nodes[0].Timeline(t.Context(), 1, stream.Times(0, 20))
	require.ErrorIs(t, err, footage.ErrUnavailable)
}

func TestBriefAbsenceOfBothHoldersRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.storeFrames(storetest.NewStream(1).Frames(0, 30), 0, 1)
	c.waitForRepair()
	stoppedAt := time.Now()
	c.stopNode(0)
	c.stopNode(1)
	c.waitUntil("the footage is reported", func() bool { return c.nodes[2].Status().UnavailableBytes > 0 })
	require.GreaterOrEqual(t, time.Since(stoppedAt), peercall.MaxPartitionWait)
}

func TestRunUploadedAgainByARestoredSpoolIsReplayedOnce(t *testing.T) {
	t.Parallel()
	for _, shift := range []time.Duration{0, -time.Second, time.Minute} {
		c := startCluster(t, 1, Config{})
		stream := storetest.NewStream(1)
		original, repeated := markEstimated(stream.Frames(0, 40)), markEstimated(stream.Frames(0, 50))
		for i := range repeated {
			repeated[i].Sequence = media.NewSequence(stream.Incarnation+1, uint32(i+7))
			repeated[i].CaptureTime = repeated[i].CaptureTime.Add(shift)
		}
		c.storeFrames(slices.Concat(original, repeated), 0)
		frames, _ := c.collectReplay(0, stream.Times(-100, 1000))
		require.Equal(t, slices.Concat(original, repeated[40:]), frames)
	}
}
