package check

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/history"
)

// falseDegradedAge is the picture age below which a mark other than live counts as false.
const falseDegradedAge = time.Second

// cameraLive adds one camera's subscriptions to the totals of the run and of the camera's group.
type cameraLive struct {
	totals                  [2]*liveTotals
	captureTimes            [media.TrackCount][]media.Instant
	frameCount, onTimeCount int
	// starts and ends delimit the capture times that count for each subscription.
	starts, ends []media.Instant
}

func (l *cameraLive) indexCaptureTimes(device *history.Device) {
	for _, frames := range device.Series {
		for i := range frames {
			l.captureTimes[frames[i].Track] = append(l.captureTimes[frames[i].Track], frames[i].Captured)
		}
	}
}

func (l *cameraLive) countFramesBefore(track media.Track, instant media.Instant) int {
	count, _ := slices.BinarySearch(l.captureTimes[track], instant)
	return count
}

// addFrames adds, for one subscription, the frames captured in [start, end).
func (l *cameraLive) addFrames(view *view, start, end media.Instant) {
	if start >= end {
		return
	}
	l.starts, l.ends = append(l.starts, start), append(l.ends, end)
	firstIndex, endIndex := l.countFramesBefore(media.TrackVideo, start), l.countFramesBefore(media.TrackVideo, end)
	l.frameCount += endIndex - firstIndex
	isOnTime := make([]bool, endIndex-firstIndex)
	for _, decodable := range view.decodable {
		frame := decodable.frame
		if decodable.location.Device != 0 {
			continue
		}
		if start <= frame.Captured && frame.Captured < end {
			for _, totals := range l.totals {
				totals.addDecodable(view, decodable)
			}
		}
		if !frame.Track.IsVideo() || decodable.time.Sub(frame.Captured) > bound.OnTimeLimit {
			continue
		}
		// A picture stands for the main frames up to the next capture of its own track.
		coveredEnd := endIndex
		if next := l.countFramesBefore(frame.Track, frame.Captured+1); next < len(l.captureTimes[frame.Track]) {
			coveredEnd = min(endIndex, l.countFramesBefore(media.TrackVideo, l.captureTimes[frame.Track][next]))
		}
		for i := max(firstIndex, l.countFramesBefore(media.TrackVideo, frame.Captured)); i < coveredEnd; i++ {
			if !isOnTime[i-firstIndex] {
				isOnTime[i-firstIndex] = true
				l.onTimeCount++
			}
		}
	}
	for _, totals := range l.totals {
		totals.AudioCount += l.countFramesBefore(media.TrackAudio, end) - l.countFramesBefore(media.TrackAudio, start)
		totals.SubscribedSeconds += end.Sub(start).Seconds()
	}
}

func (t *liveTotals) addDecodable(view *view, decodable arrival) {
	frame := decodable.frame
	delay := decodable.time.Sub(frame.Captured)
	if frame.Track == media.TrackVideo {
		t.Delay.Add(delay)
	}
	switch {
	case delay > bound.OnTimeLimit:
	case frame.Track == media.TrackAudio:
		t.AudioOnTimeCount++
	case frame.Track == media.TrackVideo:
		t.OnTimeBytes += int64(frame.Size)
		if view.isFullRate(decodable) {
			t.FullRateCount++
		}
	}
}

func (l *cameraLive) addSample(age, displayedAge time.Duration, hasPicture, isLive bool) {
	for _, totals := range l.totals {
		totals.SampleCount++
		totals.PictureAge.Add(age)
		totals.DisplayedAge.Add(displayedAge)
		if !isLive {
			totals.DegradedCount++
			if hasPicture && age < falseDegradedAge {
				totals.FalseDegradedCount++
			}
		}
	}
}

// finishCamera adds the camera's on-time counts, and those of an ideal sender for the same subscriptions.
func (l *cameraLive) finishCamera(countBound func(getWeight func(media.Instant) int) int) {
	if l.frameCount == 0 {
		return
	}
	slices.Sort(l.starts)
	slices.Sort(l.ends)
	lastCaptureTime := slices.Max(l.captureTimes[media.TrackVideo])
	boundCount := countBound(func(captureTime media.Instant) int {
		if captureTime > lastCaptureTime {
			return 0 // The run ended before a late event loop reached this frame.
		}
		startedCount, _ := slices.BinarySearch(l.starts, captureTime+1)
		endedCount, _ := slices.BinarySearch(l.ends, captureTime+1)
		return startedCount - endedCount
	})
	for _, totals := range l.totals {
		totals.FrameCount += l.frameCount
		totals.OnTimeCount += l.onTimeCount
		totals.BoundCount += boundCount
		totals.CameraRatios = append(totals.CameraRatios, float64(l.onTimeCount)/float64(l.frameCount))
	}
}
