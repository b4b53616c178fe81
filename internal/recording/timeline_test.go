package recording

import (
	"slices"
	"testing"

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
	for name, test := range map[string]struct {
		after    []media.Frame
		coverage coverage
		expected State
	}{
		"consecutive sequences":      {afterPause, coverage{}, StateNeverCaptured},
		"missing sequences":          {afterHole, coverage{isComplete: true, backlog: uploaded}, StateNotUploaded},
		"restart without a report":   {afterRestart, coverage{isComplete: true}, StateNotUploaded},
		"restart with empty backlog": {afterRestart, coverage{isComplete: true, backlog: uploaded}, StateNeverCaptured},
		"restart with backlog":       {afterRestart, coverage{isComplete: true, backlog: Backlog{stream.Time(1000), []media.TimeRange{stream.Times(0, 100)}}}, StateNotUploaded},
		"deleted":                    {afterHole, coverage{isComplete: true, deletedBefore: stream.Time(100)}, StateExpired},
		"held past retention":        {afterHole, coverage{isComplete: true, expiry: store.Expiry{Before: stream.Time(200), Holds: []media.TimeRange{stream.Times(0, 200)}}}, StateNotUploaded},
		"holders unknown":            {afterRestart, coverage{backlog: uploaded}, StateUnavailable},
		"holder known to be absent":  {afterHole, coverage{isComplete: true, unavailable: collectSpans(stream.Frames(10, 110))}, StateUnavailable},
	} {
		test.coverage.readable = collectSpans(stream.Frames(0, 20), test.after)
		require.Equal(t, []Interval{
			{media.TimeRange{Start: stream.Time(5), End: stream.Time(19) + 1}, StateSaved},
			{media.TimeRange{Start: stream.Time(19) + 1, End: stream.Time(100)}, test.expected},
			{stream.Times(100, 110), StateSaved},
		}, test.coverage.buildTimeline(stream.Times(5, 110)), name)
	}
}
