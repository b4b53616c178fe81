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
	time     media.Instant
	frame    *history.Frame
	location history.FrameLocation
}

// view is what one subscription could show over time.
type view struct {
	start media.Instant
	// decodable holds every decodable frame, and pictures those that were the newest when they
	// became decodable. Both are in order of time.
	decodable, pictures []arrival
}

// newView builds the view of a subscription that began at start. It reuses the memory of arrivals.
func newView(start media.Instant, arrivals []arrival) *view {
	slices.SortFunc(arrivals, func(a, b arrival) int {
		return cmp.Or(cmp.Compare(a.location.Device, b.location.Device), cmp.Compare(a.location.Index, b.location.Index), cmp.Compare(a.time, b.time))
	})
	v := &view{start: start, decodable: arrivals[:0]}
	var previous arrival // The last decodable frame.
	for _, next := range arrivals {
		if previous.frame != nil && next.location == previous.location {
			continue
		}
		if !next.frame.IsKeyframe {
			if previous.frame == nil || next.location != (history.FrameLocation{Device: previous.location.Device, Index: previous.location.Index + 1}) {
				continue
			}
			next.time = max(next.time, previous.time)
		}
		v.decodable, previous = append(v.decodable, next), next
	}
	slices.SortStableFunc(v.decodable, func(a, b arrival) int { return cmp.Compare(a.time, b.time) })
	for _, next := range v.decodable {
		if len(v.pictures) == 0 || next.frame.Captured > v.pictures[len(v.pictures)-1].frame.Captured {
			v.pictures = append(v.pictures, next)
		}
	}
	return v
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
