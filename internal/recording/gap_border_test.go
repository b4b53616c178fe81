package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func TestBacklogBesideARecordedLossIsNotUploaded(t *testing.T) {
	stream := storetest.NewStream(1)
	c := coverage{isComplete: true, isExhaustive: true, readable: collectSpans(stream.Frames(0, 20))}
	c.records.lost[media.SeriesMain] = []media.TimeRange{stream.Times(100, 130)}
	require.Equal(t, []Interval{
		{stream.Times(50, 100), StateNotUploaded},
		{stream.Times(100, 130), StateLost},
		{stream.Times(130, 200), StateNotUploaded},
	}, c.buildTimeline(stream.Times(50, 200)))
}

func TestLonePositionProvesNothingAboutVideo(t *testing.T) {
	stream := storetest.NewStream(1)
	position := stream.Frames(60, 61)
	position[0].Track = media.TrackPosition
	c := coverage{isComplete: true, isExhaustive: true, readable: collectSpans(stream.Frames(0, 20), position)}
	require.Equal(t, []Interval{{stream.Times(50, 70), StateNotUploaded}}, c.buildTimeline(stream.Times(50, 70)))
}
