package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/history"
)

// arrival is a captured frame and the instant at which it arrived, or became decodable, at a viewer.
type arrival struct {
	time         media.Instant
	frame        *history.Frame
	location     history.FrameLocation
	isHidden     bool
	playoutDelay time.Duration
}

// view is what one subscription could show over time.
type view struct {
	start media.Instant
	// decodable holds every decodable frame of any track, and pictures those that were displayed. Both
	// are in order of time.
	decodable, pictures []arrival
}

// newView builds the view of a subscription to camera that began at start. It reuses the memory of arrivals.
func newView(camera *history.Camera, start media.Instant, arrivals []arrival) *view {
	slices.SortFunc(arrivals, func(a, b arrival) int {
		return cmp.Or(cmp.Compare(a.location.Device, b.location.Device), cmp.Compare(a.location.Series, b.location.Series),
			cmp.Compare(a.location.Index, b.location.Index), cmp.Compare(a.time, b.time))
	})
	v := &view{start: start, decodable: arrivals[:0]}
	var previous arrival // The last decodable frame.
	for _, next := range arrivals {
		if next.frame == previous.frame || next.frame.Track == media.TrackPosition {
			continue
		}
		if !next.frame.IsKeyframe {
			if previous.frame == nil || previous.frame != findPredecessor(camera, next.location) {
				continue
			}
			next.time = max(next.time, previous.time)
		}
		v.decodable, previous = append(v.decodable, next), next
	}
	slices.SortStableFunc(v.decodable, func(a, b arrival) int { return cmp.Compare(a.time, b.time) })
	for _, next := range v.decodable {
		if next.frame.Track.IsVideo() && !next.isHidden {
			v.pictures = append(v.pictures, next)
		}
	}
	return v
}

// applyPlayout returns the view's pictures at the times at which they left the jitter buffer, which keeps their order.
func (v *view) applyPlayout() *view {
	screen := &view{start: v.start, pictures: slices.Clone(v.pictures)}
	var displayedAt media.Instant
	for i, picture := range screen.pictures {
		displayedAt = max(displayedAt, picture.time.Add(picture.playoutDelay))
		screen.pictures[i].time = displayedAt
	}
	return screen
}

// measureFrozenTime returns the frozen part of [start, end). The wait for the first picture is a freeze like any other.
func (v *view) measureFrozenTime(start, end media.Instant) (total time.Duration) {
	previous := v.start
	for _, picture := range v.pictures {
		total += bound.MeasureFreeze(previous, picture.time, start, end)
		previous = picture.time
	}
	return total + bound.MeasureFreeze(previous, end, start, end)
}

// findPredecessor returns the previous frame of the same track and device, or nil.
func findPredecessor(camera *history.Camera, location history.FrameLocation) *history.Frame {
	frames := camera.Devices[location.Device].Series[location.Series]
	for i := location.Index - 1; i >= 0; i-- {
		if frames[i].Track == frames[location.Index].Track {
			return &frames[i]
		}
	}
	return nil
}

// isFullRate reports whether a decodable main frame was displayed, or passed over for a newer main frame.
func (v *view) isFullRate(main arrival) bool {
	if !main.isHidden {
		return true
	}
	count := v.countPictures(main.time)
	return count > 0 && v.pictures[count-1].frame.Track == media.TrackVideo && v.pictures[count-1].frame.Captured > main.frame.Captured
}

// countSwitches returns the number of changes of the displayed track from start to end.
func (v *view) countSwitches(start, end media.Instant) (count int) {
	for i, endIndex := max(v.countPictures(start), 1), v.countPictures(end); i < endIndex; i++ {
		if v.pictures[i].frame.Track != v.pictures[i-1].frame.Track {
			count++
		}
	}
	return count
}

// countPictures returns the number of pictures at or before instant.
func (v *view) countPictures(instant media.Instant) int {
	return sort.Search(len(v.pictures), func(i int) bool { return v.pictures[i].time > instant })
}

// getPictureAge returns the age of the picture at instant. Before the first picture, it returns the
// time since the subscription began.
func (v *view) getPictureAge(instant media.Instant) (age time.Duration, hasPicture bool) {
	count := v.countPictures(instant)
	if count == 0 {
		return instant.Sub(v.start), false
	}
	return instant.Sub(v.pictures[count-1].frame.Captured), true
}

// findFirstPicture returns when the first frame became decodable, or media.Never.
func (v *view) findFirstPicture() media.Instant {
	if len(v.pictures) == 0 {
		return media.Never
	}
	return v.pictures[0].time
}

// findLive returns the first instant from start on with a picture younger than the on-time limit,
// or media.Never.
func (v *view) findLive(start media.Instant) media.Instant {
	for _, picture := range v.pictures[max(v.countPictures(start)-1, 0):] {
		if instant := max(start, picture.time); instant.Sub(picture.frame.Captured) < bound.OnTimeLimit {
			return instant
		}
	}
	return media.Never
}

// findPeakAge returns the highest picture age from start to end. Age peaks just before a new picture.
func (v *view) findPeakAge(start, end media.Instant) time.Duration {
	peak, _ := v.getPictureAge(end)
	for _, picture := range v.pictures[v.countPictures(start):v.countPictures(end)] {
		age, _ := v.getPictureAge(picture.time - 1)
		peak = max(peak, age+1)
	}
	return peak
}
