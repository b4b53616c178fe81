package recording

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store/storetest"
)

func TestARepeatedTimelineReadsNoSpeechButTheLossBesideIt(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := startCluster(t, 1, Config{GetBacklog: reportBacklogNow(stream.Times(0, 100))})
	resumed, events := stream, stream.WithSeries(media.SeriesEvent).Frames(0, 12)
	resumed.Start = stream.Time(30)
	for index := range events {
		events[index].Track, events[index].Payload = media.TrackSpeech, make([]byte, 3000)
	}
	// The last frame of speech shares a span with the loss.
	events[10].CaptureTime = stream.Time(200)
	events[11].Track, events[11].CaptureTime = media.TrackEvent, stream.Time(255)-1
	events[11].Payload = media.Loss{Times: media.TimeRange{Start: stream.Time(224) + 1, End: stream.Time(255)}, FrameCount: 30}.Encode()
	c.storeFrames(slices.Concat(stream.Frames(0, 225), resumed.Frames(225, 250), events), 0)
	registry := prometheus.NewRegistry()
	registry.MustRegister(c.nodes[0].replayedBytes)
	readCounter := func() float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		return families[0].GetMetric()[0].GetCounter().GetValue()
	}
	countReadBytes := func() float64 {
		before := readCounter()
		require.Equal(t, []footage.State{footage.StateSaved, footage.StateLost, footage.StateSaved}, c.listStates(0, stream.Times(0, 270)))
		return readCounter() - before
	}
	require.Greater(t, countReadBytes(), 11*3000.0)
	require.Less(t, countReadBytes(), 2*3000.0)
}
