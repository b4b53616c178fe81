package promises

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const (
	maxLivePictureAge = 1500 * time.Millisecond
	// sourceDelayAllowance is what the mark and the jitter buffer add to the age of a simulated picture.
	sourceDelayAllowance = 300 * time.Millisecond
	maxPlayoutDelay      = 1300*time.Millisecond - sourceDelayAllowance
	// maxStallDuration is well above every documented failover time.
	maxStallDuration = 5 * time.Second
)

func checkDeliveryOrder(h *History, report reportFunc) {
	for s, deliveries := range h.iterateSeries {
		var highestSequence uint64
		for i, d := range deliveries {
			if i > 0 && d.sequence <= highestSequence {
				report("%v delivered sequence %d at %v, after sequence %d", s, d.sequence, d.time, highestSequence)
			}
			highestSequence = max(highestSequence, d.sequence)
		}
	}
}

// checkGapReports also rejects a gap message before a frame that skips nothing.
func checkGapReports(h *History, report reportFunc) {
	for s, deliveries := range h.iterateSeries {
		for i := 1; i < len(deliveries); i++ {
			d := deliveries[i]
			skipped := sequenceRange{deliveries[i-1].sequence + 1, d.sequence}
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

// checkDeliveriesAreDecodable requires a keyframe between each jump in a series and its next delta frame.
func checkDeliveriesAreDecodable(h *History, report reportFunc) {
	for s, deliveries := range h.iterateSeries {
		needsKeyframe := true
		for i, d := range deliveries {
			needsKeyframe = needsKeyframe || d.sequence > deliveries[i-1].sequence+1
			if f := s.camera.findMatch(d.identity); f != nil && f.track == trackPosition {
				continue
			}
			if needsKeyframe && !d.isKeyframe {
				report("%v resumed at %v with sequence %d, which is not a keyframe", s, d.time, d.sequence)
			}
			needsKeyframe = false
		}
	}
}

// picture is a frame that was decodable and that the viewer displayed.
type picture struct {
	*frame
	decodableAt, displayedAt time.Duration
}

// listPictures returns the pictures of s in order of time. A frame that arrives before its
// predecessor never counts, because the viewer's decoder does not reorder.
func (s *subscription) listPictures() []picture {
	var pictures []picture
	var displayedAt time.Duration
	isDecodable := map[*frame]bool{}
	for _, d := range s.deliveries {
		f := s.camera.findMatch(d.identity)
		if f == nil {
			continue
		}
		isDecodable[f] = f.isKeyframe || isDecodable[f.findPredecessor()]
		if isDecodable[f] && !d.isHidden && (f.track == trackVideo || f.track == trackLowVideo) {
			displayedAt = max(displayedAt, d.time+d.playoutDelay)
			pictures = append(pictures, picture{f, d.time, displayedAt})
		}
	}
	return pictures
}

// checkPicturesMoveForward compares the pictures of one device, since a clone has its own delay.
func checkPicturesMoveForward(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		pictures := s.listPictures()
		for i := 1; i < len(pictures); i++ {
			if previous, next := pictures[i-1], pictures[i]; next.device == previous.device && next.capturedAt < previous.capturedAt {
				report("%v displayed %v at %v, after %v", s, next.frame, next.decodableAt, previous.frame)
			}
		}
	}
}

// checkLiveMarks also rejects a live mark before the first picture: a view starts degraded.
func checkLiveMarks(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		pictures := s.listPictures()
		for _, sampledAt := range s.liveSamples {
			pictureCount := sort.Search(len(pictures), func(i int) bool { return pictures[i].displayedAt > sampledAt })
			if pictureCount == 0 {
				report("%v was marked live at %v with no picture", s, sampledAt)
			} else if age := sampledAt - pictures[pictureCount-1].capturedAt; age+sourceDelayAllowance > maxLivePictureAge {
				report("%v was marked live at %v with a picture age of %v", s, sampledAt, age)
			}
		}
	}
}

func checkPlayoutDelays(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		for _, d := range s.deliveries {
			if d.playoutDelay < 0 || d.playoutDelay > maxPlayoutDelay {
				report("%v buffered sequence %d for %v, expected 0 to %v", s, d.sequence, d.playoutDelay, maxPlayoutDelay)
			}
		}
		if pictures := s.listPictures(); len(pictures) > 0 && pictures[0].displayedAt > pictures[0].decodableAt {
			report("%v buffered its first picture for %v, expected 0", s, pictures[0].displayedAt-pictures[0].decodableAt)
		}
	}
}

// checkViewsProgress finds an unlimited subscription that got no picture for maxStallDuration while
// every keyframe of its camera was acknowledged within maxLivePictureAge. Without it, a view that
// stays degraded for ever would satisfy every check.
func checkViewsProgress(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		var arrivals []time.Duration
		for _, p := range s.listPictures() {
			arrivals = append(arrivals, p.displayedAt)
		}
		s.reportStalls(trackVideo, arrivals, report)
	}
}

// checkAudioProgresses is checkViewsProgress for audio.
func checkAudioProgresses(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		var arrivals []time.Duration
		for _, d := range s.deliveries {
			if f := s.camera.findMatch(d.identity); f != nil && f.track == trackAudio {
				arrivals = append(arrivals, d.time)
			}
		}
		s.reportStalls(trackAudio, arrivals, report)
	}
}

func (s *subscription) reportStalls(track string, arrivals []time.Duration, report reportFunc) {
	if s.isLimited {
		return
	}
	start := s.start
	for _, arrival := range append(arrivals, s.end) {
		end := min(arrival, s.end)
		if end-start > maxStallDuration && s.camera.devices[0].measureTimelyUpload(track, start, end) > maxStallDuration {
			report("%v received no %s from %v to %v, while new frames were acknowledged", s, track, start, end)
		}
		start = end
	}
}

// measureTimelyUpload returns the longest span of consecutive keyframes of track, captured and acknowledged in
// [start, end], each of which was acknowledged within maxLivePictureAge.
func (d *device) measureTimelyUpload(track string, start, end time.Duration) time.Duration {
	var longest time.Duration
	spanStart := never
	for _, f := range d.frames {
		switch {
		case f.track != track || !f.isKeyframe || f.capturedAt < start:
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
