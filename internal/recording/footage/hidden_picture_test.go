package footage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func requireState(t *testing.T, expected State, timeline []Interval, at media.Timestamp) {
	t.Helper()
	for _, interval := range timeline {
		if interval.Contains(at) {
			require.Equal(t, expected, interval.State, "%v in %v", at, timeline)
			return
		}
	}
	require.Failf(t, "no interval has the time", "%v in %v", at, timeline)
}

func TestPictureThatAPositionHasOvertakenIsNotUploaded(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	frames := stream.Frames(0, 20)
	require.Equal(t, media.TrackPosition, frames[19].Track)
	pending := stream.Times(19, 35)
	for name, evidence := range map[string]Evidence{
		"live edge":      {GatheredAt: pending.End},
		"offline camera": {GatheredAt: pending.End.Add(time.Hour), Backlog: Backlog{ReportedAt: pending.End.Add(time.Minute), Pending: []media.TimeRange{pending}}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, lead := range []time.Duration{storetest.FrameInterval / 2, 8 * storetest.FrameInterval} {
				frames[19].CaptureTime = pending.Start.Add(lead)
				evidence.IsComplete, evidence.IsExhaustive, evidence.Readable = true, true, footagetest.CollectSpans(frames)
				timeline := evidence.BuildTimeline(stream.Times(10, 35))
				requireState(t, StateSaved, timeline, stream.Time(18))
				requireState(t, StateNotUploaded, timeline, pending.Start)
			}
		})
	}
}

func TestDeletedFirstPictureOfAnIncarnationIsExpired(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	next := stream
	next.Incarnation, next.Start = stream.Incarnation+1, stream.Time(9)
	later := next.Frames(0, 15)
	// The span that remains after a cut reaches to the deleted picture.
	readable := footagetest.CollectSpans(stream.Frames(0, 9), later).Remove(store.NewSpan(&later[0]))
	evidence := Evidence{IsComplete: true, IsExhaustive: true, Readable: readable, DeletedBefore: later[0].CaptureTime + 1}
	requireState(t, StateExpired, evidence.BuildTimeline(stream.Times(0, 20)), later[0].CaptureTime)
}

func TestLastPositionsOfARunProveNoPause(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	frames := stream.Frames(0, 20)
	for range 7 {
		position := frames[len(frames)-1]
		position.Sequence, position.CaptureTime = position.Sequence+1, position.CaptureTime.Add(time.Second)
		frames = append(frames, position)
	}
	evidence := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(frames), Backlog: Backlog{ReportedAt: stream.Time(1000)}}
	timeline := evidence.BuildTimeline(stream.Times(0, 100))
	requireState(t, StateNeverCaptured, timeline, stream.Time(30))
	requireState(t, StateUnknown, timeline, stream.Time(80))
}

func TestLossIsNoPauseUntilItsReportIsStored(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	resumed := stream
	resumed.Start = stream.Time(30)
	readable := footagetest.CollectSpans(stream.Frames(0, 15), resumed.Frames(15, 16))
	evidence := Evidence{IsComplete: true, IsExhaustive: true, Readable: readable, GatheredAt: resumed.Time(16)}
	requireState(t, StateNotUploaded, evidence.BuildTimeline(stream.Times(0, 46)), stream.Time(30))
}

func TestPositionThatLeadsSeveralStoredPicturesProvesNoPause(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	frames := stream.Frames(0, 24)
	frames[19].CaptureTime = stream.Time(50)
	evidence := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(frames), GatheredAt: stream.Time(60)}
	timeline := evidence.BuildTimeline(stream.Times(10, 60))
	requireState(t, StateSaved, timeline, stream.Time(22))
	requireState(t, StateNotUploaded, timeline, stream.Time(30))
}

func TestGatewayWhosePushHasEndedProvesNoPause(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	backlog := Backlog{ReportedAt: stream.Time(200), IdleSince: stream.Time(15), HasSourceEnded: true}
	evidence := Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(stream.Frames(0, 15)), Backlog: backlog}
	requireState(t, StateUnknown, evidence.BuildTimeline(stream.Times(0, 200)), stream.Time(50))
}
