package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func collectSpans(frames []media.Frame) (spans SpanSet) {
	for i := range frames {
		spans = spans.Add(NewSpan(&frames[i]))
	}
	return spans
}

func TestSpanSetMatchesASetOfFrames(t *testing.T) {
	stream := storetest.NewStream(1)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var spans SpanSet
		var expected media.SequenceSet
		for range 20 {
			start := random.IntN(100)
			end := start + 1 + random.IntN(20)
			if operand := collectSpans(stream.Frames(start, end)); random.IntN(3) == 0 {
				spans = spans.Remove(operand...)
				expected.Remove(stream.Sequences(start, end))
			} else {
				spans = spans.Add(operand...)
				expected.Add(stream.Sequences(start, end))
			}
		}
		require.Len(t, spans, len(expected), "seed %d", seed)
		for i, span := range spans {
			require.Equal(t, expected[i], span.Sequences, "seed %d", seed)
			first, last := stream.Time(int(span.Sequences.Start.Counter())), stream.Time(int(span.Sequences.End.Counter())-1)
			require.True(t, span.Time.Contains(first) && span.Time.Contains(last), "seed %d", seed)
			require.LessOrEqual(t, span.Time.End.Sub(span.Time.Start), last.Sub(first)+2*storetest.FrameInterval, "seed %d", seed)
		}
	}
}

func TestSpansSplitAtPausesInVideoUpToALimit(t *testing.T) {
	frames := storetest.NewStream(1).Frames(0, 100)
	for i := 20; i < 60; i++ {
		frames[i].Track = media.TrackPosition
	}
	spans := collectSpans(frames)
	require.Len(t, spans, 2)
	require.Equal(t, frames[18].CaptureTime+1, spans[0].Video.End)
	require.Equal(t, frames[60].CaptureTime, spans[1].Video.Start)

	frames = storetest.NewStream(1).Frames(0, maxSpansSplitByTime+100)
	for i := range frames {
		frames[i].CaptureTime = frames[i].CaptureTime.Add(time.Duration(i) * 5 * time.Second)
	}
	require.Len(t, collectSpans(frames), maxSpansSplitByTime)
}

func FuzzSpanSet(f *testing.F) {
	f.Add(appendSpans(nil, collectSpans(storetest.NewStream(1).Frames(0, 3))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var spans SpanSet
		if spans.UnmarshalBinary(data) == nil {
			require.Equal(t, data, appendSpans([]byte{}, spans))
			require.Empty(t, SpanSet{}.Add(spans...).Remove(spans...))
		}
	})
}
