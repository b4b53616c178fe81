package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func collectSpans(frames ...[]media.Frame) (spans store.SpanSet) {
	for _, frame := range slices.Concat(frames...) {
		spans = spans.Add(store.NewSpan(&frame))
	}
	return spans
}

func TestGapStates(t *testing.T) {
	stream := storetest.NewStream(1)
	paused, restarted := stream, stream
	paused.Start = stream.Time(80)
	restarted.Start, restarted.Incarnation = stream.Time(100), stream.Incarnation+1
	afterPause, afterHole, afterRestart := paused.Frames(20, 40), stream.Frames(100, 120), restarted.Frames(0, 20)
	uploaded := Backlog{ReportedAt: stream.Time(1000)}
	pending := Backlog{ReportedAt: stream.Time(1000), Pending: []media.TimeRange{stream.Times(0, 100)}}
	for name, test := range map[string]struct {
		after    []media.Frame
		coverage coverage
		expected State
	}{
		"consecutive sequences":    {afterPause, coverage{}, StateNeverCaptured},
		"hole without a report":    {afterHole, coverage{isComplete: true, isExhaustive: true}, StateNotUploaded},
		"hole in the backlog":      {afterHole, coverage{isComplete: true, isExhaustive: true, backlog: pending}, StateNotUploaded},
		"hole in no backlog":       {afterHole, coverage{isComplete: true, isExhaustive: true, backlog: uploaded}, StateLost},
		"restart without a report": {afterRestart, coverage{isComplete: true}, StateNotUploaded},
		"restart without proof":    {afterRestart, coverage{isComplete: true, backlog: uploaded}, StateUnknown},
		"restart with backlog":     {afterRestart, coverage{isComplete: true, backlog: pending}, StateNotUploaded},
		"deleted":                  {afterHole, coverage{isComplete: true, deletedBefore: stream.Time(100)}, StateExpired},
		"holders unknown":          {afterRestart, coverage{backlog: uploaded}, StateUnavailable},
		"holder known to be absent": {afterHole, coverage{isComplete: true, missing: collectSpans(stream.Frames(10, 110))},
			StateUnavailable},
	} {
		test.coverage.readable = collectSpans(stream.Frames(0, 20), test.after)
		savedEnd := stream.Time(19) + 1
		if test.after[0].Sequence == afterHole[0].Sequence {
			savedEnd = stream.Time(18) + 1 // The position at index 19 may have overtaken a missing picture.
		}
		require.Equal(t, []Interval{
			{media.TimeRange{Start: stream.Time(5), End: savedEnd}, StateSaved},
			{media.TimeRange{Start: savedEnd, End: stream.Time(100)}, test.expected},
			{stream.Times(100, 110), StateSaved},
		}, test.coverage.buildTimeline(stream.Times(5, 110)), name)
	}
}

func TestTimesBeforeRegistrationAndConnectionHaveTheirOwnStates(t *testing.T) {
	stream := storetest.NewStream(1)
	c := startCluster(t, 1, Config{FindCamera: func(media.CameraID) (Camera, bool) {
		return Camera{Group: "odd", CreatedAt: stream.Time(50), HasUnusedKey: true}, true
	}})
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), RetentionRule{"odd", time.Hour}))
	require.Equal(t, []State{StateNeverCaptured, StateNeverConnected}, c.listStates(0, stream.Times(0, 100)))
}
