package check

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

// falseDegradedAge is the picture age below which a mark other than live counts as false.
const falseDegradedAge = time.Second

// liveTotals accumulates the live figures of a set of cameras.
type liveTotals struct {
	frameCount, onTimeCount, boundCount            int
	sampleCount, degradedCount, falseDegradedCount int
	fullRateCount, audioCount, audioOnTimeCount    int
	switches                                       switchRate
	onTimeBytes                                    int64
	subscribedSeconds                              float64
	cameraRatios                                   []float64
	delay, pictureAge                              report.Distribution
}

func (t *liveTotals) summarize() report.Live {
	live := report.Live{
		OnTimeRatio:        report.Divide(t.onTimeCount, t.frameCount),
		OnTimeBound:        report.Divide(t.boundCount, t.frameCount),
		DelayMs:            t.delay.Summarize(),
		PictureAgeMs:       t.pictureAge.Summarize(),
		OnTimeKbps:         report.Divide(float64(t.onTimeBytes)*8/1000, t.subscribedSeconds),
		DegradedRatio:      report.Divide(t.degradedCount, t.sampleCount),
		FalseDegradedRatio: report.Divide(t.falseDegradedCount, t.sampleCount),
		FullRateRatio:      report.Divide(t.fullRateCount, t.frameCount),
		SwitchesPerMinute:  t.switches.summarize(),
		AudioOnTimeRatio:   report.Divide(t.audioOnTimeCount, t.audioCount),
	}
	if len(t.cameraRatios) > 0 {
		slices.Sort(t.cameraRatios)
		live.CameraP5OnTimeRatio = &t.cameraRatios[report.NearestRank(5, len(t.cameraRatios))-1]
	}
	return live
}

// switchRate accumulates the changes of the displayed track.
type switchRate struct{ count, minutes float64 }

func (r *switchRate) addView(view *view, start, end media.Instant) {
	if start < end {
		r.count += float64(view.countSwitches(start, end))
		r.minutes += end.Sub(start).Minutes()
	}
}

func (r *switchRate) summarize() *float64 { return report.Divide(r.count, r.minutes) }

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
		totals.audioCount += l.countFramesBefore(media.TrackAudio, end) - l.countFramesBefore(media.TrackAudio, start)
		totals.subscribedSeconds += end.Sub(start).Seconds()
	}
}

func (t *liveTotals) addDecodable(view *view, decodable arrival) {
	frame := decodable.frame
	delay := decodable.time.Sub(frame.Captured)
	if frame.Track == media.TrackVideo {
		t.delay.Add(delay)
	}
	switch {
	case delay > bound.OnTimeLimit:
	case frame.Track == media.TrackAudio:
		t.audioOnTimeCount++
	case frame.Track == media.TrackVideo:
		t.onTimeBytes += int64(frame.Size)
		if view.isFullRate(decodable) {
			t.fullRateCount++
		}
	}
}

func (l *cameraLive) addSample(age time.Duration, hasPicture, isLive bool) {
	for _, totals := range l.totals {
		totals.sampleCount++
		totals.pictureAge.Add(age)
		if !isLive {
			totals.degradedCount++
			if hasPicture && age < falseDegradedAge {
				totals.falseDegradedCount++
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
		totals.frameCount += l.frameCount
		totals.onTimeCount += l.onTimeCount
		totals.boundCount += boundCount
		totals.cameraRatios = append(totals.cameraRatios, float64(l.onTimeCount)/float64(l.frameCount))
	}
}
