package media

import (
	"math"
	"time"
)

// The parameters of the rule in docs/viewer-protocol.md, "Playout". journal/playout.md has the alternatives.
const (
	// maxPlayoutAge is 100 ms below the age at which a picture is no longer marked live.
	maxPlayoutAge = 1300 * time.Millisecond
	// The time constants of the moving averages of the ages at arrival.
	meanTimeConstant, varianceTimeConstant = time.Second, 5 * time.Second
	// deviationCount is the distance of the target age from the mean age at arrival.
	deviationCount = 3.5
	// reserveDeviationCount is the further distance on the low rate.
	reserveDeviationCount = 8
	// The playout age changes by at most these shares of the capture time that passes.
	maxAgeGrowth, maxAgeDecay = 0.25, 0.04
	// maxIntervalExtension spreads a gap in the capture times, as at a change of track, over several pictures.
	maxIntervalExtension = 60 * time.Millisecond
)

// Playout is one feed's jitter buffer. It holds no frames: it decides on arrival how long each one waits. Ages count from
// EarliestCapture. web/player/playout.js is the same rule, and testdata/playout.json holds both to it.
//
// The zero value is the state at a join.
type Playout struct {
	newest                    Picture
	hasPicture, isJoined      bool
	firstArrival, displayTime Instant
	captureInterval           time.Duration
	// playoutAge is the age at which frames are due.
	playoutAge time.Duration
	// upperVariance counts only the ages above meanAge. Both are based on nanoseconds.
	meanAge, upperVariance float64
}

// Newest returns the last picture that SchedulePicture accepted.
func (p *Playout) Newest() Picture { return p.newest }

// SchedulePicture returns whether picture is displayed, and how long after its arrival. A picture never waits while the one
// on screen is older than maxPlayoutAge, so the buffer turns no live view into a degraded one.
func (p *Playout) SchedulePicture(picture Picture) (delay time.Duration, isDisplayed bool) {
	if p.hasPicture && !picture.Replaces(p.newest) {
		return 0, false
	}
	// After an outage that outlasts the averages, the feed resumes with a cached GOP, as at a join.
	if !p.hasPicture || picture.ReceivedAt.Sub(p.newest.ReceivedAt) > varianceTimeConstant {
		*p = Playout{newest: picture, hasPicture: true, firstArrival: picture.ReceivedAt, displayTime: picture.ReceivedAt}
		return 0, true
	}
	interval := max(picture.EarliestCapture.Sub(p.newest.EarliestCapture), 0)
	// Ages fall until the cached GOP, and the frames that queued behind it, have arrived.
	p.isJoined = p.isJoined ||
		picture.EarliestCapture.Add(picture.SourceDelay) > p.firstArrival && picture.ReceivedAt.Sub(p.newest.ReceivedAt) >= interval
	if p.isJoined {
		p.updatePlayoutAge(picture, float64(interval))
	}
	due := min(
		picture.EarliestCapture.Add(p.playoutAge),
		p.newest.EarliestCapture.Add(maxPlayoutAge),
		p.displayTime.Add(min(interval, p.captureInterval)+maxIntervalExtension))
	p.newest, p.captureInterval, p.displayTime = picture, interval, max(due, picture.ReceivedAt, p.displayTime)
	return p.displayTime.Sub(picture.ReceivedAt), true
}

func (p *Playout) updatePlayoutAge(picture Picture, interval float64) {
	age := min(picture.ReceivedAt.Sub(picture.EarliestCapture), maxPlayoutAge)
	if p.meanAge == 0 {
		p.meanAge = float64(age)
	}
	p.meanAge += (float64(age) - p.meanAge) * min(interval/float64(meanTimeConstant), 1)
	excess := max(float64(age)-p.meanAge, 0)
	p.upperVariance += (excess*excess - p.upperVariance) * min(interval/float64(varianceTimeConstant), 1)
	deviation := math.Sqrt(p.upperVariance)
	change := p.meanAge + deviationCount*deviation - float64(p.playoutAge)
	if picture.Track == TrackLowVideo {
		// Picture.Replaces skips SourceDelay of video on the return to the main rate.
		change += min(reserveDeviationCount*deviation, float64(picture.SourceDelay))
	}
	change = min(max(change, -maxAgeDecay*interval), maxAgeGrowth*interval)
	p.playoutAge = min(max(p.playoutAge+time.Duration(change), age), maxPlayoutAge)
}

// ScheduleAudio returns how long after its arrival an audio frame is in step with the pictures.
func (p *Playout) ScheduleAudio(earliestCapture, receivedAt Instant) time.Duration {
	return max(earliestCapture.Add(p.playoutAge).Sub(receivedAt), 0)
}
