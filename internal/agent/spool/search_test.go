package spool

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const searchFrameInterval = 100 * time.Millisecond

// appendVideo appends frames that follow the last of frames by pause, and returns all of them without payloads.
func (f *fixture) appendVideo(frames []media.Frame, pause time.Duration, count, gopLength int) []media.Frame {
	for number := range count {
		frame := media.Frame{CaptureTime: 1e15, Payload: f.buildPayload(len(frames))}
		if len(frames) > 0 {
			frame.CaptureTime, pause = frames[len(frames)-1].CaptureTime.Add(searchFrameInterval+pause), 0
		}
		if number%gopLength == 0 {
			frame.Flags = media.FlagKeyframe
		}
		index, err := f.Append(frame)
		require.NoError(f.t, err)
		frame.Sequence, frame.Payload = f.FindSequence(media.SeriesMain, index), nil
		frames = append(frames, frame)
		f.advanceTime(searchFrameInterval)
	}
	return frames
}

func (f *fixture) finishSearch(times media.TimeRange) (found media.SequenceSet, result SearchResult) {
	search := f.NewSearch(times)
	for attempt := 0; f.AdvanceSearch(search); attempt++ {
		require.Less(f.t, attempt, 100, "the search makes no progress")
	}
	return media.NewSequenceSet(f.AppendSequences(nil, search)...), f.MeasureSearch(search)
}

func (f *fixture) checkRandomSearch(random *rand.Rand, seed uint64, frames []media.Frame, gopLength int) {
	first := random.IntN(len(frames))
	last := min(first+random.IntN(100), len(frames)-1)
	times := media.TimeRange{Start: frames[first].CaptureTime - media.Timestamp(random.IntN(2)), End: frames[last].CaptureTime + 1}
	found, result := f.finishSearch(times)
	for !frames[first].IsKeyframe() {
		first--
	}
	pendingCount := 0
	for index, frame := range frames {
		if !f.Sendable().Contains(frame.Sequence) {
			continue
		}
		if index >= first && index <= last {
			require.True(f.t, found.Contains(frame.Sequence), "seed %d: frame %d of [%d, %d] is missing", seed, index, first, last)
		}
		if found.Contains(frame.Sequence) {
			pendingCount++
			isNearStart := index >= first-gopLength || frame.CaptureTime > times.Start.Add(-2*maxGOPDuration)
			require.True(f.t, isNearStart && frame.CaptureTime < times.End.Add(media.MaxFrameInterval), "seed %d: frame %d is far from [%d, %d]", seed, index, first, last)
		}
	}
	require.Equal(f.t, pendingCount, result.SendableFrames, "seed %d", seed)
}

func TestSearchFindsEveryPendingFrameOfAPeriodFromItsKeyframe(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newOpenFixture(t), rand.New(rand.NewPCG(seed, 0))
		gopLength := 1 + random.IntN(40)
		var frames []media.Frame
		for range 1 + random.IntN(6) {
			if random.IntN(2) == 0 {
				require.NoError(t, f.Close())
				f.startRun()
			}
			frames = f.appendVideo(frames, time.Duration(random.IntN(2)*random.IntN(3600))*time.Second, 1+random.IntN(300), gopLength)
		}
		for range random.IntN(6) {
			first := frames[random.IntN(len(frames))].Sequence
			f.Acknowledge(media.SequenceRange{Start: first, End: first + media.Sequence(random.IntN(80))}, func(media.RunID, uint32, media.Sequence) {})
		}
		for range 20 {
			f.checkRandomSearch(random, seed, frames, gopLength)
		}
	}
}

func TestSearchReadsFewSegmentsOfALongBacklog(t *testing.T) {
	f := newOpenFixture(t)
	frames := f.appendVideo(nil, 0, 12_000, 20)
	require.NoError(t, f.Close())
	f.startRun()
	readCount := 0
	f.injectError = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen {
			readCount++
		}
		return nil
	}
	_, result := f.finishSearch(media.TimeRange{Start: frames[7010].CaptureTime, End: frames[7610].CaptureTime})
	require.Equal(t, 611, result.PendingFrames)
	require.Greater(t, len(f.listSegments()), 100)
	require.LessOrEqual(t, readCount, 4)
}

func TestSearchPassesAnUnreadableSegmentAndCountsItsFrames(t *testing.T) {
	f := newOpenFixture(t)
	frames := f.appendVideo(nil, 0, 300, 20)
	broken := f.current.Logs[media.SeriesMain].findSegment(150)
	f.injectError = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, broken.fileName()) {
			return syscall.EIO
		}
		return nil
	}
	found, result := f.finishSearch(media.TimeRange{Start: frames[150].CaptureTime, End: frames[250].CaptureTime})
	require.False(t, slices.ContainsFunc(frames[140:250], func(frame media.Frame) bool { return !found.Contains(frame.Sequence) }))
	require.Equal(t, int(broken.end-broken.first), result.PendingFrames-result.SendableFrames)
}
