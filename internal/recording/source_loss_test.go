package recording

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store/storetest"
)

func TestLossBetweenConsecutiveSequencesIsLostWithinThePendingTimes(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := startCluster(t, 1, Config{GetBacklog: reportBacklogNow(stream.Times(0, 100))})
	resumed, event := stream, stream.WithSeries(media.SeriesEvent).Frame(0)
	resumed.Start = stream.Time(30)
	event.CaptureTime, event.Payload = stream.Time(55)-1, media.Loss{Times: stream.Times(25, 55), FrameCount: 30}.Encode()
	c.storeFrames(slices.Concat(stream.Frames(0, 25), resumed.Frames(25, 50), []media.Frame{event}), 0)
	require.Equal(t, []footage.State{footage.StateLost}, c.listStates(0, stream.Times(30, 50)))
	require.Equal(t, []footage.State{footage.StateNotUploaded}, c.listStates(0, stream.Times(90, 100)))
}

func TestPauseThatMayBeALossIsUnknownWithinThePendingTimes(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := startCluster(t, 1, Config{GetBacklog: reportBacklogNow(stream.Times(0, 100))})
	resumed, event := stream, stream.WithSeries(media.SeriesEvent).Frame(0)
	resumed.Start = stream.Time(30)
	event.CaptureTime, event.Payload = stream.Time(55)-1, media.Pause{Times: stream.Times(25, 55)}.Encode()
	event.Flags |= media.FlagEstimatedTime
	c.storeFrames(slices.Concat(stream.Frames(0, 25), resumed.Frames(25, 50), []media.Frame{event}), 0)
	require.Equal(t, []footage.State{footage.StateUnknown}, c.listStates(0, stream.Times(30, 50)))
	require.Equal(t, []footage.State{footage.StateNotUploaded}, c.listStates(0, stream.Times(90, 100)))
}
