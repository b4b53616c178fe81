package recording

import (
	"iter"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

const (
	// maxWithheldDuration limits one gap of withheld video, so that a long replay keeps sending data.
	maxWithheldDuration = time.Minute
	// lastPictureDuration is how long the last picture of such a gap lasts, unless something follows it sooner.
	lastPictureDuration = time.Second
)

// WithholdVideo replaces the pictures of items whose codec is not in codecs with gaps within period.
func WithholdVideo(items iter.Seq2[Item, error], codecs media.VideoCodecSet, period media.TimeRange) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		w := videoWithholder{codecs: codecs, period: period, yield: yield}
		for item, err := range items {
			if err != nil {
				yield(item, err)
				return
			}
			if !w.addItem(item) {
				return
			}
		}
		_ = w.flushGap(media.TrackVideo, period.End) && w.flushGap(media.TrackLowVideo, period.End)
	}
}

// videoWithholder is the state of WithholdVideo. Its methods return false once yield has.
type videoWithholder struct {
	codecs media.VideoCodecSet
	period media.TimeRange
	yield  func(Item, error) bool
	// withheld has, by track, the times of the withheld pictures for which no gap has been yielded.
	withheld [media.TrackCount]media.TimeRange
}

func (w *videoWithholder) addItem(item Item) bool {
	if item.Gap != nil {
		return w.flushGap(item.GapTrack, item.Gap.Start) && w.yield(item, nil)
	}
	track, captureTime := item.Frame.Track, item.Frame.CaptureTime
	if w.codecs.Contains(item.Frame.VideoCodec()) {
		return w.flushGap(track, captureTime) && w.yield(item, nil)
	}
	times := &w.withheld[track]
	if captureTime.Sub(times.Start) >= maxWithheldDuration && !w.flushGap(track, captureTime) {
		return false
	}
	if times.End == 0 {
		times.Start = captureTime
	}
	times.Start, times.End = min(times.Start, captureTime), max(times.End, captureTime.Add(lastPictureDuration))
	return true
}

// flushGap yields the withheld times of track before end.
func (w *videoWithholder) flushGap(track media.Track, end media.Timestamp) bool {
	times := media.TimeRange{Start: max(w.withheld[track].Start, w.period.Start), End: min(w.withheld[track].End, end, w.period.End)}
	w.withheld[track] = media.TimeRange{}
	return times.Start >= times.End ||
		w.yield(Item{Gap: &footage.Interval{TimeRange: times, State: client.ReasonUnsupportedCodec}, GapTrack: track}, nil)
}
