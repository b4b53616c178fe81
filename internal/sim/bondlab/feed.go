package bondlab

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/plan"
)

const (
	sampleInterval = 100 * time.Millisecond
	// failoverWindow is how long after a node fault a picture age counts toward its peak.
	failoverWindow = 10 * time.Second
)

// feed measures one subscription by the definitions of docs/simulator.md.
type feed struct {
	plan.Interval
	camera *camera
	// frames is a copy of the camera's, in which a video frame's liveAt is when this feed got it.
	frames frameTable
	// pictures are the displayed frames, in order.
	pictures []*capturedFrame
	// displayTimes holds the time at which each of pictures left the jitter buffer.
	displayTimes []media.Instant
	playout      media.Playout
}

// newFeed replays the camera's live deliveries as fan-out does: it forwards one video series at a time.
func newFeed(c *camera, interval plan.Interval) *feed {
	f := &feed{Interval: interval, camera: c}
	for series := range f.frames {
		f.frames[series] = slices.Clone(c.frames[series])
	}
	var newest [media.SeriesCount]media.Instant
	var unsent [media.SeriesCount][]*capturedFrame
	current := media.SeriesMain
	for _, sequence := range c.viewer.liveSequences {
		frame, series := f.frames.findFrame(sequence), sequence.Series()
		if !frame.Track.IsVideo() {
			continue
		}
		now := frame.liveAt
		frame.liveAt = media.Never
		newest[series] = frame.earliestCapture
		unsent[series] = append(unsent[series], frame)
		newestMain := newest[media.SeriesMain]
		current = media.ChooseVideoSeries(current, media.SeriesMain, newest[media.SeriesLow].Sub(newestMain), now.Sub(newestMain))
		f.forwardFrames(now, unsent[current])
		unsent[current] = unsent[current][:0]
	}
	return f
}

// forwardFrames starts at the last keyframe that is not newer than the displayed picture.
func (f *feed) forwardFrames(now media.Instant, frames []*capturedFrame) {
	entryIndex, sourceDelay := 0, media.SourceDelay(0).Duration()
	for index, frame := range frames {
		if frame.IsKeyframe && frame.earliestCapture.Add(-sourceDelay) <= f.playout.Newest().EarliestCapture {
			entryIndex = index
		}
	}
	for _, frame := range frames[entryIndex:] {
		frame.liveAt = now
		picture := media.Picture{
			Track:           frame.Track,
			CaptureTime:     media.Timestamp(0).Add(time.Duration(frame.CaptureTime)),
			IsTimeSettled:   true,
			SourceDelay:     sourceDelay,
			EarliestCapture: frame.earliestCapture.Add(-sourceDelay),
			ReceivedAt:      now,
		}
		if delay, isDisplayed := f.playout.SchedulePicture(picture); isDisplayed && now >= f.Start.Add(-bound.OnTimeLimit) {
			f.pictures, f.displayTimes = append(f.pictures, frame), append(f.displayTimes, now.Add(delay))
		}
	}
}

// getWeight returns 1 for the frames that the ratios count, else 0.
func (f *feed) getWeight(captureTime media.Instant) int {
	if captureTime >= max(f.Start, f.camera.schedule.Measured.Start) && captureTime.Add(bound.OnTimeLimit) < f.End {
		return 1
	}
	return 0
}

// measureVideo adds the figures that count main frames.
func (f *feed) measureVideo(r *Result) {
	lowFrames, pictures := f.frames[media.SeriesLow], f.pictures
	isLowOnTime := false
	for index := range f.frames[media.SeriesMain] {
		frame := &f.frames[media.SeriesMain][index]
		for ; len(lowFrames) > 0 && lowFrames[0].CaptureTime <= frame.CaptureTime; lowFrames = lowFrames[1:] {
			isLowOnTime = lowFrames[0].isOnTime()
		}
		for len(pictures) > 0 && pictures[0].CaptureTime < frame.CaptureTime {
			pictures = pictures[1:]
		}
		if frame.Track != media.TrackVideo || f.getWeight(frame.CaptureTime) == 0 {
			continue
		}
		r.FrameCount++
		if frame.liveAt != media.Never {
			r.Delay.add(frame.liveAt.Sub(frame.CaptureTime))
		}
		if frame.isOnTime() || isLowOnTime {
			r.OnTimeCount++
		}
		if frame.isOnTime() {
			r.OnTimeBytes += frame.Size
			if len(pictures) > 0 && pictures[0] == frame {
				r.FullRateCount++
			}
		}
	}
}

func (f *feed) measureAudio(r *Result) {
	for _, frame := range f.frames[media.SeriesAudio] {
		weight := f.getWeight(frame.CaptureTime)
		r.AudioFrameCount += weight
		if frame.isOnTime() {
			r.AudioOnTimeCount += weight
		}
	}
}

// measurePictures adds the figures that follow the displayed picture.
func (f *feed) measurePictures(r *Result) {
	measured := plan.Interval{Start: max(f.Start, f.camera.schedule.Measured.Start), End: f.End}
	r.FeedSeconds += max(measured.End.Sub(measured.Start), 0).Seconds()
	r.WatchedSeconds += max(measured.End.Sub(measured.Start)-bound.OnTimeLimit, 0).Seconds()
	displayed, pictures := (*capturedFrame)(nil), f.pictures
	for now := measured.Start; now < measured.End; now = now.Add(sampleInterval) {
		for ; len(pictures) > 0 && pictures[0].liveAt <= now; displayed, pictures = pictures[0], pictures[1:] {
			if displayed != nil && pictures[0].Track != displayed.Track && pictures[0].liveAt > measured.Start {
				r.SwitchCount++
			}
		}
		if displayed == nil {
			r.PictureAge.add(now.Sub(f.Start))
		} else {
			r.PictureAge.add(now.Sub(displayed.CaptureTime))
		}
	}
	if measured.Contains(f.Start) {
		r.JoinDelay.add(f.findTimeToLive(f.Start))
	}
	for _, reconnect := range f.camera.plan.ListReconnects() {
		if measured.Contains(reconnect) {
			r.ReconnectDelay.add(f.findTimeToLive(reconnect))
		}
	}
	for _, fault := range f.camera.network.cluster.faults {
		if measured.Contains(fault.Start) {
			r.FailoverPictureAge.add(f.findPeakAge(fault.Start))
		}
	}
}

// measurePlayout adds the figures that follow the jitter buffer.
func (f *feed) measurePlayout(r *Result) {
	start := max(f.Start, f.camera.schedule.Measured.Start)
	previous, captureTime, sampleTime := f.Start, f.Start, start
	for index, next := range append(f.displayTimes, f.End) {
		r.FrozenSeconds += bound.MeasureFreeze(previous, next, start, f.End).Seconds()
		for ; sampleTime < min(next, f.End); sampleTime = sampleTime.Add(sampleInterval) {
			r.DisplayedAge.add(sampleTime.Sub(captureTime))
		}
		if index < len(f.pictures) {
			previous, captureTime = next, f.pictures[index].CaptureTime
		}
	}
}

// findTimeToLive returns how long after start the picture is first within the live deadline.
func (f *feed) findTimeToLive(start media.Instant) time.Duration {
	for _, picture := range f.pictures {
		if shownAt := max(picture.liveAt, start); shownAt.Sub(picture.CaptureTime) <= bound.OnTimeLimit {
			return min(shownAt, f.End).Sub(start)
		}
	}
	return f.End.Sub(start)
}

func (f *feed) findPeakAge(faultStart media.Instant) (peak time.Duration) {
	for index := 1; index < len(f.pictures); index++ {
		previous, picture := f.pictures[index-1], f.pictures[index]
		if picture.liveAt >= faultStart && previous.CaptureTime < faultStart.Add(failoverWindow) {
			peak = max(peak, picture.liveAt.Sub(previous.CaptureTime))
		}
	}
	return peak
}
