package check

import (
	"slices"
	"sort"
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
	}
	if len(t.cameraRatios) > 0 {
		slices.Sort(t.cameraRatios)
		live.CameraP5OnTimeRatio = &t.cameraRatios[report.NearestRank(5, len(t.cameraRatios))-1]
	}
	return live
}

// cameraLive adds one camera's subscriptions to the totals of the run and of the camera's group.
type cameraLive struct {
	totals                  [2]*liveTotals
	frames                  []history.Frame
	frameCount, onTimeCount int
	// starts and ends delimit the capture times that count for each subscription.
	starts, ends []media.Instant
}

// addFrames adds, for one subscription, the frames captured in [start, end).
func (l *cameraLive) addFrames(view *view, start, end media.Instant) {
	if start >= end {
		return
	}
	l.starts, l.ends = append(l.starts, start), append(l.ends, end)
	l.frameCount += l.countFramesBefore(end) - l.countFramesBefore(start)
	var onTimeBytes int64
	for _, decodable := range view.decodable {
		frame := decodable.frame
		if decodable.location.Device != 0 || frame.Captured < start || frame.Captured >= end {
			continue
		}
		delay := decodable.time.Sub(frame.Captured)
		if delay <= bound.OnTimeLimit {
			l.onTimeCount++
			onTimeBytes += int64(frame.Size)
		}
		for _, totals := range l.totals {
			totals.delay.Add(delay)
		}
	}
	for _, totals := range l.totals {
		totals.onTimeBytes += onTimeBytes
		totals.subscribedSeconds += end.Sub(start).Seconds()
	}
}

func (l *cameraLive) countFramesBefore(instant media.Instant) int {
	return sort.Search(len(l.frames), func(i int) bool { return l.frames[i].Captured >= instant })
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
	boundCount := countBound(func(captureTime media.Instant) int {
		if captureTime > l.frames[len(l.frames)-1].Captured {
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
