package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

// The last picture before a pause of the source is complete only at the pause's end, so later positions precede it in sequence.
func TestHeldPictureReplaysAfterThePositionThatOvertookItIsDeleted(t *testing.T) {
	t.Parallel()
	stream, c := storetest.NewStream(1), startCluster(t, 1, Config{GetBacklog: reportBacklogNow()}, disableCommitTimer)
	frames := stream.Frames(0, 60)
	const positionIndex, pictureIndex = 22, 23
	for index := range frames {
		if index > pictureIndex {
			frames[index].CaptureTime = stream.Time(index + 16)
		}
	}
	frames[positionIndex].Track, frames[positionIndex].CaptureTime = media.TrackPosition, stream.Time(38)
	frames[pictureIndex].Track, frames[pictureIndex].CaptureTime = media.TrackVideo, stream.Time(22)
	for _, commit := range [][]media.Frame{frames[:positionIndex], frames[positionIndex:pictureIndex], frames[pictureIndex : pictureIndex+1], frames[pictureIndex+1:]} {
		c.storeFrames(commit, 0)
	}
	held := stream.Times(10, 24)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
	require.NoError(t, err)
	expectedFrames, _ := c.collectReplay(0, held)
	require.Contains(t, expectedFrames, frames[pictureIndex])
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.deleteExpired()
	require.False(t, c.nodes[0].config.Store.Sequences(1).Contains(frames[positionIndex].Sequence), "the position was kept")

	replayed, _ := c.collectReplay(0, held)
	isPosition := func(frame media.Frame) bool { return frame.Track == media.TrackPosition }
	require.Equal(t, slices.DeleteFunc(expectedFrames, isPosition), slices.DeleteFunc(replayed, isPosition))
	require.Equal(t, []footage.State{footage.StateSaved}, c.listStates(0, media.TimeRange{Start: held.Start, End: stream.Time(22) + 1}))
}
