package check

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

// addTrack adds a frame of track every 200 ms, with a keyframe each second at least, and delivers the
// frames [start, end) 40 ms after their capture. It keeps each gap before the delivery that followed it.
func (f *fixture) addTrack(track media.Track, start, end int) {
	series, s := track.Series(), f.subscription
	for i := range 55 {
		captured := media.Instant(i) * 200 * millisecond
		frame := history.Frame{
			Track: track, Captured: captured, FirstSent: captured, Acknowledged: media.Never, Size: 200, Hash: history.Hash(i),
			Sequence:   media.NewSequence(media.Incarnation(512).WithSeries(series), uint32(i)),
			IsKeyframe: i%5 == 0 || track == media.TrackAudio,
		}
		if series.IsBackfilled() {
			frame.Acknowledged, frame.AckEpoch, frame.CopyCount = captured+300*millisecond, 2, 2
			f.camera.FinalReplay.Frames = append(f.camera.FinalReplay.Frames,
				history.ReplayedFrame{Sequence: frame.Sequence, Hash: frame.Hash, CaptureTime: f.Origin.Add(captured.Sub(0)), IsKeyframe: true})
		}
		f.device.Series[series] = append(f.device.Series[series], frame)
		if start <= i && i < end {
			s.Deliveries = append(s.Deliveries,
				history.Delivery{Time: captured + 40*millisecond, Sequence: frame.Sequence, Hash: frame.Hash, Epoch: 2, IsKeyframe: frame.IsKeyframe})
		}
	}
	slices.SortStableFunc(s.Deliveries, func(a, b history.Delivery) int { return cmp.Compare(a.Time, b.Time) })
	for i, gap := range s.Gaps {
		s.Gaps[i].DeliveryCount = f.findDelivery(gap.Range.End)
	}
}

func (f *fixture) findDelivery(sequence media.Sequence) int {
	return slices.IndexFunc(f.subscription.Deliveries, func(d history.Delivery) bool { return d.Sequence == sequence })
}

func TestLowRatePictureKeepsMainFramesOnTime(t *testing.T) {
	f := newFixture()
	f.dropDeliveries(20, 50, [2]int{20, 50})
	f.addTrack(media.TrackLowVideo, 10, 24) // Main frames 48 and 49 have no picture.
	r := f.evaluate()
	assert.Zero(t, r.CountViolations())
	assert.Equal(t, new(83.0/85), r.Live.OnTimeRatio)
	assert.Equal(t, new(55.0/85), r.Live.FullRateRatio)
	assert.InDelta(t, 12, *r.Live.SwitchesPerMinute, 1e-9)
	assert.Equal(t, 380.0, r.Live.PictureAgeMs.Max)
	assert.Equal(t, new(1.1), r.Uplink.OverheadRatio)
}

func TestHiddenFramesAreOnTimeButNotAtTheFullRate(t *testing.T) {
	f := newFixture()
	for i := 20; i < 50; i++ {
		f.subscription.Deliveries[i].IsHidden = true
	}
	f.addTrack(media.TrackLowVideo, 10, 15)
	r := f.evaluate()
	assert.Equal(t, new(1.0), r.Live.OnTimeRatio)
	assert.Equal(t, new(55.0/85), r.Live.FullRateRatio)
	assert.Equal(t, 7, r.Violations[report.UnmarkedDelay], "the mark is judged by the displayed picture")
}

func TestAudioIsMeasuredAndCheckedLikeVideo(t *testing.T) {
	f := newFixture()
	f.addTrack(media.TrackAudio, 0, 55)
	audio := f.device.Series[media.SeriesAudio]
	missing := f.findDelivery(audio[20].Sequence)
	f.subscription.Deliveries = slices.Delete(f.subscription.Deliveries, missing, missing+1)
	f.camera.FinalReplay.Frames = f.camera.FinalReplay.Frames[:len(f.camera.FinalReplay.Frames)-1]
	audio[3].CopyCount = 1
	r := f.evaluate()
	assert.Equal(t, new(42.0/43), r.Live.AudioOnTimeRatio)
	assert.Equal(t, new(1.0), r.Uplink.OverheadRatio)
	for _, violation := range []report.Violation{report.UnreportedGap, report.AcknowledgedLost, report.RecordingGap, report.UnderReplicated} {
		assert.Equal(t, 1, r.Violations[violation], violation)
	}
}

func TestEstimatedCaptureTimeMustBeWithinItsUncertainty(t *testing.T) {
	f := newFixture()
	for i, uncertaintyMs := range []uint32{5000, 4999, 5000} {
		replayed := &f.camera.FinalReplay.Frames[i]
		replayed.CaptureTime += 5e6
		replayed.IsEstimated, replayed.UncertaintyMs = i < 2, uncertaintyMs
	}
	assert.Equal(t, 2, f.evaluate().Violations[report.CaptureTimeError])
}

func TestIncompleteJoinLastsUntilTheFeedCloses(t *testing.T) {
	f := newFixture()
	f.camera.Subscriptions = append(f.camera.Subscriptions, &history.Subscription{Start: second, End: 3 * second})
	assert.Equal(t, newConstant(2000), f.evaluate().Join.LiveMs)
}
