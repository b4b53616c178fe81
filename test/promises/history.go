package promises

import (
	"math"
	"slices"
	"time"
)

// never is the time of an event that did not happen. It is later than every other time.
const never = time.Duration(math.MaxInt64)

// The tracks that the checks tell apart.
const (
	trackVideo    = "video"
	trackLowVideo = "low_video"
	trackPosition = "position"
	trackAudio    = "audio"
)

const seriesCount = 4

// findSeries returns the top two bits of sequence.
func findSeries(sequence uint64) int { return int(sequence >> 62) }

// History is what the clients of one run sent and received. Times count from the start of warm-up.
type History struct {
	run           line
	nodes         []line
	faults        []line
	crashes       []line
	revocations   []line
	cameras       []*camera
	subscriptions []*subscription
	replays       []*replay

	linkFaults      []line
	alerts          []line
	consoles        []*console
	timelines       []*timeline
	footageRequests []footageRequest
}

type camera struct {
	id      int
	group   string
	devices []*device
	// bySequence has the first frame that was sent under each sequence.
	bySequence       map[uint64]*frame
	hasRevokeRequest bool
	revokedAt        time.Duration
}

// device is one spool. Index 0 is the camera itself, and the others are its clones.
type device struct {
	camera           *camera
	index            int
	frames           []*frame
	sessions         []session
	keyframeRequests []time.Duration
	// revokedRefusals has the times at which a handshake was refused for a revoked key.
	revokedRefusals []time.Duration
}

type session struct {
	time  time.Duration
	epoch uint32
	owner uint64
}

// identity is what a received frame must share with a captured one to match it.
type identity struct {
	sequence   uint64
	hash       uint64
	isKeyframe bool
}

type frame struct {
	identity
	device                      *device
	index                       int
	track                       string
	capturedAt, sentAt, ackedAt time.Duration
	ackSequence                 uint64
	ackEpoch                    uint32
	copyCount                   int
	isInFinalReplay, isArchived bool
	// recordedAt is the capture time in the final replay.
	recordedAt time.Duration
}

type subscription struct {
	id          int
	camera      *camera
	isLimited   bool
	start, end  time.Duration
	deliveries  []delivery
	series      [seriesCount]deliveredSeries
	liveSamples []time.Duration
}

// deliveredSeries is the part of a subscription's deliveries that is in one sequence series.
type deliveredSeries struct {
	deliveries []delivery
	// pendingGaps follow the last delivery.
	pendingGaps []sequenceRange
}

type sequenceRange struct{ start, end uint64 }

type delivery struct {
	identity
	time     time.Duration
	epoch    uint32
	isHidden bool
	// playoutDelay is the time in the jitter buffer.
	playoutDelay time.Duration
	// gaps were reported between the previous delivery of the series and this one.
	gaps []sequenceRange
}

type replay struct {
	id      int
	camera  *camera
	isFinal bool
	time    time.Duration
	// start and end are the requested range of capture times.
	start, end time.Duration
	errorText  string
	frames     []replayedFrame
	// gaps has the ranges for which the node reported no frames.
	gaps map[gapKind][]timeRange
}

type timeRange struct{ start, end time.Duration }

// containsTime reports whether t is in r, extended by margin at both ends.
func (r timeRange) containsTime(t, margin time.Duration) bool {
	return r.start-margin <= t && t < r.end+margin
}

type replayedFrame struct {
	identity
	captureTime time.Duration
	// statedError is the uncertainty of a time that is flagged as estimated, and otherwise 0.
	statedError time.Duration
}

// findMatch returns the captured frame with the given identity, or nil.
func (c *camera) findMatch(received identity) *frame {
	if captured := c.bySequence[received.sequence]; captured != nil && captured.identity == received {
		return captured
	}
	return nil
}

// findPredecessor returns the previous frame of the same track and device, or nil.
func (f *frame) findPredecessor() *frame {
	for _, earlier := range slices.Backward(f.device.frames[:f.index]) {
		if earlier.track == f.track {
			return earlier
		}
	}
	return nil
}

// iterateSeries yields every subscription once for each series, with its deliveries in that series.
func (h *History) iterateSeries(yield func(*subscription, []delivery) bool) {
	for _, s := range h.subscriptions {
		for _, series := range s.series {
			if !yield(s, series.deliveries) {
				return
			}
		}
	}
}

// iterateDevices yields every device of every camera.
func (h *History) iterateDevices(yield func(*device) bool) {
	for _, c := range h.cameras {
		for _, d := range c.devices {
			if !yield(d) {
				return
			}
		}
	}
}

// iterateFrames yields every captured frame of every device.
func (h *History) iterateFrames(yield func(*frame) bool) {
	for d := range h.iterateDevices {
		for _, f := range d.frames {
			if !yield(f) {
				return
			}
		}
	}
}

// gapKind is the track of a replay's gap and its timeline state.
type gapKind struct{ track, state string }
