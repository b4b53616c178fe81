package promises

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const (
	maxLivePictureAge = 1500 * time.Millisecond
	// maxStallDuration is well above every documented failover time.
	maxStallDuration = 5 * time.Second
)

func checkDeliveryOrder(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		var highestSequence uint64
		for i, d := range s.deliveries {
			if i > 0 && d.sequence <= highestSequence {
				report("%v delivered sequence %d at %v, after sequence %d", s, d.sequence, d.time, highestSequence)
			}
			highestSequence = max(highestSequence, d.sequence)
		}
	}
}

// checkGapReports also rejects a gap message before a frame that skips nothing.
func checkGapReports(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		for i := 1; i < len(s.deliveries); i++ {
			d := s.deliveries[i]
			skipped := sequenceRange{s.deliveries[i-1].sequence + 1, d.sequence}
			if skipped.start <= skipped.end && !isExactCover(d.gaps, skipped) {
				report("%v skipped the sequences %v at %v and reported %v", s, skipped, d.time, d.gaps)
			}
		}
	}
}

// isExactCover reports whether gaps contain each sequence of skipped once, and no other.
func isExactCover(gaps []sequenceRange, skipped sequenceRange) bool {
	next := skipped.start
	compareStarts := func(a, b sequenceRange) int { return cmp.Compare(a.start, b.start) }
	for _, gap := range slices.SortedFunc(slices.Values(gaps), compareStarts) {
		if gap.start != next || gap.end <= gap.start {
			return false
		}
		next = gap.end
	}
	return next == skipped.end
}

// checkDeliveriesAreDecodable requires each delta frame to follow its predecessor directly.
func checkDeliveriesAreDecodable(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		for i, d := range s.deliveries {
			if !d.isKeyframe && (i == 0 || d.sequence > s.deliveries[i-1].sequence+1) {
				report("%v resumed at %v with sequence %d, which is not a keyframe", s, d.time, d.sequence)
			}
		}
	}
}

// picture is a frame that became the newest decodable one of a subscription.
type picture struct{ decodableAt, capturedAt time.Duration }

// listPictures returns the pictures of s in order of time. A frame that arrives before its
// predecessor never counts, because the viewer's decoder does not reorder.
func (s *subscription) listPictures() []picture {
	var pictures []picture
	isDecodable := map[*frame]bool{}
	for _, d := range s.deliveries {
		f := s.camera.findMatch(d.identity)
		if f == nil {
			continue
		}
		isDecodable[f] = f.isKeyframe || f.index > 0 && isDecodable[f.device.frames[f.index-1]]
		if isDecodable[f] && (len(pictures) == 0 || f.capturedAt > pictures[len(pictures)-1].capturedAt) {
			pictures = append(pictures, picture{d.time, f.capturedAt})
		}
	}
	return pictures
}

// checkLiveMarks also rejects a live mark before the first picture: a view starts degraded.
func checkLiveMarks(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		pictures := s.listPictures()
		for _, sampledAt := range s.liveSamples {
			pictureCount := sort.Search(len(pictures), func(i int) bool { return pictures[i].decodableAt > sampledAt })
			if pictureCount == 0 {
				report("%v was marked live at %v with no picture", s, sampledAt)
			} else if age := sampledAt - pictures[pictureCount-1].capturedAt; age > maxLivePictureAge {
				report("%v was marked live at %v with a picture age of %v", s, sampledAt, age)
			}
		}
	}
}

// checkViewsProgress finds an unlimited subscription that got no frame for maxStallDuration while
// every keyframe of its camera was acknowledged within maxLivePictureAge. Without it, a view that
// stays degraded for ever would satisfy every check.
func checkViewsProgress(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		if s.isLimited {
			continue
		}
		start := s.start
		for _, d := range append(slices.Clip(s.deliveries), delivery{time: s.end}) {
			end := min(d.time, s.end)
			if end-start > maxStallDuration && s.camera.devices[0].measureTimelyUpload(start, end) > maxStallDuration {
				report("%v received no frame from %v to %v, while new frames were acknowledged", s, start, end)
			}
			start = end
		}
	}
}

// measureTimelyUpload returns the longest span of consecutive keyframes, captured and acknowledged in
// [start, end], each of which was acknowledged within maxLivePictureAge.
func (d *device) measureTimelyUpload(start, end time.Duration) time.Duration {
	var longest time.Duration
	spanStart := never
	for _, f := range d.frames {
		switch {
		case !f.isKeyframe || f.capturedAt < start:
		case f.ackedAt > min(end, f.capturedAt+maxLivePictureAge):
			spanStart = never
		default:
			spanStart = min(spanStart, f.capturedAt)
			longest = max(longest, f.ackedAt-spanStart)
		}
	}
	return longest
}

func checkNoKeyframeRequests(h *History, report reportFunc) {
	for d := range h.iterateDevices {
		for _, requestedAt := range d.keyframeRequests {
			report("%v received a keyframe request at %v that no live gap explains", d, requestedAt)
		}
	}
}
