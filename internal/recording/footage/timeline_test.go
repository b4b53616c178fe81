package footage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/store/storetest"
)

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
		evidence Evidence
		expected State
	}{
		"consecutive sequences":    {afterPause, Evidence{}, StateNeverCaptured},
		"hole without a report":    {afterHole, Evidence{IsComplete: true, IsExhaustive: true}, StateNotUploaded},
		"hole in the backlog":      {afterHole, Evidence{IsComplete: true, IsExhaustive: true, Backlog: pending}, StateNotUploaded},
		"hole in no backlog":       {afterHole, Evidence{IsComplete: true, IsExhaustive: true, Backlog: uploaded}, StateLost},
		"restart without a report": {afterRestart, Evidence{IsComplete: true}, StateNotUploaded},
		"restart without proof":    {afterRestart, Evidence{IsComplete: true, Backlog: uploaded}, StateUnknown},
		"restart with backlog":     {afterRestart, Evidence{IsComplete: true, Backlog: pending}, StateNotUploaded},
		"deleted":                  {afterHole, Evidence{IsComplete: true, DeletedBefore: stream.Time(100)}, StateExpired},
		"holders unknown":          {afterRestart, Evidence{Backlog: uploaded}, StateUnavailable},
		"holder known to be absent": {afterHole, Evidence{IsComplete: true, Missing: footagetest.CollectSpans(stream.Frames(10, 110))},
			StateUnavailable},
	} {
		test.evidence.Readable = footagetest.CollectSpans(stream.Frames(0, 20), test.after)
		savedEnd := stream.Time(19) + 1
		if test.after[0].Sequence == afterHole[0].Sequence || len(test.evidence.Backlog.Pending) > 0 {
			savedEnd = stream.Time(18) + 1 // The position at index 19 may have overtaken a missing picture.
		}
		require.Equal(t, []Interval{
			{media.TimeRange{Start: stream.Time(5), End: savedEnd}, StateSaved},
			{media.TimeRange{Start: savedEnd, End: stream.Time(100)}, test.expected},
			{stream.Times(100, 110), StateSaved},
		}, test.evidence.BuildTimeline(stream.Times(5, 110)), name)
	}
}
