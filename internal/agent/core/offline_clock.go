package core

import (
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
)

const (
	// gpsRolloverPeriod is the range of the GPS week number. Receivers with old firmware are early by this much.
	gpsRolloverPeriod = 1024 * 7 * 24 * time.Hour
	// maxRolloverDistance is how close to the run's estimate a rollover must bring a fix for that to explain its date.
	maxRolloverDistance = 365 * 24 * time.Hour
	// maxGPSVotes is the number of consecutive fixes that replace any earlier GPS time.
	maxGPSVotes = 10
)

// earliestPossibleTime precedes the first release of the agent.
var earliestPossibleTime = media.NewTimestamp(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC))

// gpsVote finds the origin on which most recent fixes agree, by the Boyer-Moore majority vote.
type gpsVote struct {
	origin    media.Timestamp
	voteCount int
}

// addVote reports whether origin has replaced the previous one.
func (v *gpsVote) addVote(origin media.Timestamp) bool {
	switch {
	case v.voteCount > 0 && origin.Sub(v.origin).Abs() <= nominalUncertainty:
		v.voteCount = min(v.voteCount+1, maxGPSVotes)
	case v.voteCount > 1:
		v.voteCount--
	default:
		*v = gpsVote{origin: origin, voteCount: 1}
		return true
	}
	return false
}

// isPossibleOrigin reports whether origin starts the run after the latest time that the cluster has given.
func (c *clock) isPossibleOrigin(origin media.Timestamp) bool {
	return origin.Add(time.Duration(c.startedAt)+nominalUncertainty) >= max(c.spool.Metadata().ClusterTime, earliestPossibleTime)
}

// SetGPSTime reports a GPS receiver's UTC time. It dates the run's frames until the cluster does.
func (c *Core) SetGPSTime(now media.Instant, gpsTime media.Timestamp) {
	clock, origin := &c.clock, computeOrigin(now, gpsTime)
	if unwrapped := origin.Add(gpsRolloverPeriod); !clock.isPossibleOrigin(origin) &&
		unwrapped.Sub(clock.estimatedOrigin).Abs() < maxRolloverDistance {
		origin = unwrapped
	}
	if !clock.isMeasured && clock.isPossibleOrigin(origin) && clock.gps.addVote(origin) {
		c.spool.CorrectTime(spool.TimeCorrection{Offset: origin.Sub(clock.estimatedOrigin), Uncertainty: nominalUncertainty})
	}
}

// SetWallClock reports the camera's own UTC time. The saved offset follows its steps. A step means that something
// has set the clock, so it also dates a run that has neither cluster time nor GPS time.
func (c *Core) SetWallClock(now media.Instant, wallClock media.Timestamp) {
	clock, origin := &c.clock, computeOrigin(now, wallClock)
	step := origin.Sub(clock.wallOrigin).Abs()
	clock.wallOrigin = origin
	if step > savedOffsetTolerance {
		clock.saveOffset(now)
	}
	if step <= nominalUncertainty || clock.isMeasured || clock.gps.voteCount > 0 || !clock.isPossibleOrigin(origin) {
		return
	}
	correction := spool.TimeCorrection{Offset: origin.Sub(clock.estimatedOrigin), Uncertainty: nominalUncertainty, FromWallClock: true}
	if clock.estimatedUncertainty != spool.UnboundedUncertainty && clock.isPossibleOrigin(clock.estimatedOrigin) {
		// Nothing shows which of the two readings is right.
		correction.Uncertainty += min(correction.Offset.Abs(), spool.UnboundedUncertainty)
	}
	c.spool.CorrectTime(correction)
}
