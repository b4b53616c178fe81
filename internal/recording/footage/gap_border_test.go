package footage

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestBacklogBesideARecordedLossIsNotUploaded(t *testing.T) {
	stream := storetest.NewStream(1)
	c := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(stream.Frames(0, 20))}
	c.Records.lost[media.SeriesMain] = []media.TimeRange{stream.Times(100, 130)}
	require.Equal(t, []Interval{
		{stream.Times(50, 100), StateNotUploaded},
		{stream.Times(100, 130), StateLost},
		{stream.Times(130, 200), StateNotUploaded},
	}, c.BuildTimeline(stream.Times(50, 200)))
}

func TestLonePositionProvesNothingAboutVideo(t *testing.T) {
	stream := storetest.NewStream(1)
	position := stream.Frames(60, 61)
	position[0].Track = media.TrackPosition
	c := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(stream.Frames(0, 20), position)}
	require.Equal(t, []Interval{{stream.Times(50, 70), StateNotUploaded}}, c.BuildTimeline(stream.Times(50, 70)))
}

func TestLossIsNotExtendedOverFramesThatAwaitUpload(t *testing.T) {
	frames := storetest.NewStream(1).Frames(0, 60)
	for i := range frames {
		frames[i].Track, frames[i].CaptureTime = media.TrackVideo, media.Timestamp(i+1)*30_000
	}
	c := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(frames[:20], frames[42:]), Missing: footagetest.CollectSpans(frames[20:40])}
	waiting := media.TimeRange{Start: frames[40].CaptureTime, End: frames[41].CaptureTime + 1}
	require.Equal(t, []Interval{{waiting, StateNotUploaded}}, c.BuildTimeline(waiting))
}

func TestMissingSequencesAloneProveNoLoss(t *testing.T) {
	video := storetest.NewStream(1)
	audio, resumed := video.WithSeries(media.SeriesAudio), video
	resumed.Start = video.Time(70)
	for series, readable := range map[media.Series]store.SpanSet{
		// Ten frames do not fill 8 s.
		media.SeriesMain: footagetest.CollectSpans(video.Frames(0, 20), resumed.Frames(30, 50)),
		// The camera's report does not list its audio backlog.
		media.SeriesAudio: footagetest.CollectSpans(audio.Frames(0, 20), audio.Frames(100, 120)),
	} {
		c := Evidence{IsComplete: true, IsExhaustive: true, Readable: readable, Backlog: Backlog{ReportedAt: video.Time(9000)}}
		assert.Equal(t, []Interval{{video.Times(20, 100), StateUnknown}}, c.BuildTimeline(video.Times(20, 100), series))
	}
}

func TestPauseOfOneDeviceProvesNothingAboutAnother(t *testing.T) {
	stream := storetest.NewStream(1)
	resumed := stream
	resumed.Start = stream.Time(80)
	c := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(stream.Frames(0, 20), resumed.Frames(20, 40))}
	assert.Equal(t, []Interval{{stream.Times(30, 90), StateNeverCaptured}}, c.BuildTimeline(stream.Times(30, 90)))
	c.Registration.SharedKeyEnd = stream.Time(50)
	expected := []Interval{{stream.Times(30, 50), StateNotUploaded}, {stream.Times(50, 90), StateNeverCaptured}}
	assert.Equal(t, expected, c.BuildTimeline(stream.Times(30, 90)))
}

func TestBacklogOfOneDeviceProvesNoLossOfAnother(t *testing.T) {
	stream := storetest.NewStream(1)
	c := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(stream.Frames(0, 20), stream.Frames(100, 120))}
	c.Backlog.ReportedAt = stream.Time(9000)
	hole := stream.Times(30, 90)
	assert.Equal(t, []Interval{{hole, StateLost}}, c.BuildTimeline(hole))
	c.Registration.SharedKeyEnd = stream.Time(200)
	assert.Equal(t, []Interval{{hole, StateUnknown}}, c.BuildTimeline(hole))
	c.Records.lost[media.SeriesMain] = []media.TimeRange{hole}
	assert.Equal(t, []Interval{{hole, StateLost}}, c.BuildTimeline(hole), "a loss record needs no backlog report")
}

func TestFrameIntervalBesideExpiredFootageIsNotLost(t *testing.T) {
	frames := storetest.NewStream(1).Frames(0, 60)
	for i := range frames {
		frames[i].Track, frames[i].CaptureTime = media.TrackVideo, media.Timestamp(i+1)*500_000
	}
	hole := media.TimeRange{Start: frames[19].CaptureTime + 1, End: frames[40].CaptureTime}
	c := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(frames[:20], frames[40:])}
	c.DeletedBefore, c.Backlog.ReportedAt = frames[39].CaptureTime+1, 100*hole.End
	assert.Equal(t, []Interval{{hole, StateExpired}}, c.BuildTimeline(hole))
	border := media.TimeRange{Start: hole.End - 1000, End: hole.End}
	assert.Equal(t, []Interval{{border, StateExpired}}, c.BuildTimeline(border))

	c.Held, c.DeletedBefore = []media.TimeRange{{End: hole.Start + 200_000}, {Start: hole.End - 200_000, End: 2 * hole.End}}, 3*hole.End
	assert.Equal(t, []Interval{{hole, StateExpired}}, c.BuildTimeline(hole), "holds that end and start between two frames")
	c.Held[1].Start = frames[37].CaptureTime
	expected := []Interval{
		{media.TimeRange{Start: hole.Start, End: c.Held[1].Start}, StateExpired},
		{media.TimeRange{Start: c.Held[1].Start, End: hole.End}, StateLost},
	}
	assert.Equal(t, expected, c.BuildTimeline(hole), "a hold that lacks three frames")
}

// One holder has cut its span at the deleted picture. The other has reloaded exact times, which begin with a position from before it.
func TestPositionBesideADeletedPictureDoesNotHideItsGap(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	frames := stream.Frames(0, 40)
	deleted := frames[18]
	frames[19].CaptureTime = deleted.CaptureTime.Add(-storetest.FrameInterval / 3)
	for i := 20; i < len(frames); i++ {
		frames[i].CaptureTime = stream.Time(i - 1)
	}
	exact := footagetest.CollectSpans(frames[:18], frames[19:])
	for _, readable := range []store.SpanSet{exact, footagetest.CollectSpans(frames).Remove(store.NewSpan(&deleted)).Add(exact...)} {
		c := Evidence{IsComplete: true, IsExhaustive: true, Readable: readable, DeletedBefore: deleted.CaptureTime + 1}
		timeline := c.BuildTimeline(stream.Times(10, 30))
		require.Len(t, timeline, 3)
		require.Equal(t, StateExpired, timeline[1].State)
		require.True(t, timeline[1].Contains(deleted.CaptureTime), "%v", timeline)
	}
}
