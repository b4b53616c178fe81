package core

import (
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
)

const (
	// driftDivisor bounds the error of the camera's oscillator to 100 ppm.
	driftDivisor = 10_000
	// A new measurement is slewed in at 1%, so that capture times keep rising, unless it differs by
	// more than maxSlew.
	slewDivisor = 100
	maxSlew     = time.Second
	// nominalUncertainty goes with a time from the wall clock or GPS, whose error is not known.
	nominalUncertainty = time.Second
	// The wall clock's offset is saved again when it has changed by savedOffsetTolerance, and after
	// savedOffsetLifetime.
	savedOffsetTolerance = 250 * time.Millisecond
	savedOffsetLifetime  = 10 * time.Minute
)

// clock maps the monotonic clock to cluster time. An origin is the UTC time of instant zero.
//
// Until a measurement settles it, frames are spooled with an estimate from the wall clock at the
// start of the run, and the spool holds their correction.
type clock struct {
	// isContactSaved is set once the spool has the time of a contact with the current key.
	isContactSaved bool
	spool          *spool.Spool
	startedAt      media.Instant

	wallOrigin           media.Timestamp
	estimatedOrigin      media.Timestamp
	estimatedUncertainty time.Duration
	gps                  gpsVote

	isMeasured, isSettled bool
	measuredOrigin        media.Timestamp
	measuredUncertainty   time.Duration
	measuredAt            media.Instant

	// appliedOrigin follows measuredOrigin once the clock is settled.
	appliedOrigin media.Timestamp
	slewedAt      media.Instant
}

func computeOrigin(now media.Instant, utc media.Timestamp) media.Timestamp {
	return utc.Add(-time.Duration(now))
}

func newClock(now media.Instant, wallClock media.Timestamp, frames *spool.Spool) clock {
	metadata := frames.Metadata()
	estimate, uncertainty := wallClock.Add(metadata.WallClockOffset), nominalUncertainty
	if earliest := max(metadata.ClusterTime, frames.LatestCaptureTime()) + 1; estimate < earliest {
		// The wall clock stepped back, as it does at each boot of a device with no battery.
		if earliest.Sub(estimate) > nominalUncertainty {
			uncertainty = spool.UnboundedUncertainty
		}
		estimate = earliest
	}
	return clock{
		spool: frames, startedAt: now, wallOrigin: computeOrigin(now, wallClock),
		estimatedOrigin: computeOrigin(now, estimate), estimatedUncertainty: uncertainty,
	}
}

// stampFrame sets the time fields of a frame that is about to be spooled.
func (c *clock) stampFrame(captured media.Instant, frame *media.Frame) {
	if !c.isSettled {
		frame.Flags |= media.FlagEstimatedTime
		frame.CaptureTime, frame.TimeUncertainty = c.estimatedOrigin.Add(time.Duration(captured)), c.estimatedUncertainty
		return
	}
	if limit := captured.Sub(c.slewedAt) / slewDivisor; limit > 0 {
		c.appliedOrigin, c.slewedAt = c.appliedOrigin.Add(min(max(c.measuredOrigin.Sub(c.appliedOrigin), -limit), limit)), captured
	}
	frame.CaptureTime = c.appliedOrigin.Add(time.Duration(captured))
	frame.TimeUncertainty = c.getUncertainty(captured) + c.measuredOrigin.Sub(c.appliedOrigin).Abs()
}

// getClusterTime requires a measurement.
func (c *clock) getClusterTime(instant media.Instant) media.Timestamp {
	return c.measuredOrigin.Add(time.Duration(instant))
}

// getUncertainty returns the bound on the error of measuredOrigin at instant.
func (c *clock) getUncertainty(instant media.Instant) time.Duration {
	return c.measuredUncertainty + instant.Sub(c.measuredAt).Abs()/driftDivisor
}

// addMeasurement takes a cluster time that was read between sentAt and now.
func (c *clock) addMeasurement(sentAt, now media.Instant, clusterTime media.Timestamp, clusterUncertainty time.Duration) {
	// Most of a long round trip is the uplink's queue. If it is not, the next measurement steps forward, not back.
	downlinkDelay := min(now.Sub(sentAt)/2, media.SettledUncertainty)
	origin := computeOrigin(now.Add(-downlinkDelay), clusterTime)
	uncertainty := now.Sub(sentAt) - downlinkDelay + clusterUncertainty
	// A less certain measurement counts only if it contradicts the previous one.
	previous := c.getUncertainty(now)
	if !c.isMeasured || uncertainty <= previous || origin.Sub(c.measuredOrigin).Abs() > uncertainty+previous {
		c.isMeasured, c.measuredOrigin, c.measuredUncertainty, c.measuredAt = true, origin, uncertainty, now
		c.applyMeasurement(now)
	}
	saved := c.spool.Metadata()
	hasOffsetChanged := (c.measuredOrigin.Sub(c.wallOrigin) - saved.WallClockOffset).Abs() > savedOffsetTolerance
	if !c.isContactSaved || hasOffsetChanged || clusterTime.Sub(saved.ClusterTime).Abs() > savedOffsetLifetime {
		saved.LastContact, c.isContactSaved = clusterTime, true
		c.spool.SetMetadata(saved)
		c.saveOffset(now)
	}
}

func (c *clock) applyMeasurement(now media.Instant) {
	if !c.isSettled || c.measuredOrigin.Sub(c.appliedOrigin).Abs() > maxSlew {
		c.appliedOrigin, c.slewedAt = c.measuredOrigin, now
	}
	if c.isSettled {
		return
	}
	c.isSettled = c.measuredUncertainty <= media.SettledUncertainty
	offset := c.measuredOrigin.Sub(c.estimatedOrigin)
	c.spool.CorrectTime(spool.TimeCorrection{
		Offset: offset, Uncertainty: c.getUncertainty(c.startedAt), Measured: c.measuredUncertainty <= nominalUncertainty,
	})
	if c.spool.Metadata().ClusterTime != 0 {
		// Earlier runs used a measured offset, which this run's error says nothing about.
		offset = 0
	}
	c.spool.CorrectEarlierRuns(offset, c.measuredOrigin.Add(time.Duration(c.startedAt)), c.getUncertainty(c.startedAt))
}

// saveOffset records the wall clock's error for a later run that starts offline.
func (c *clock) saveOffset(now media.Instant) {
	if c.isMeasured {
		metadata := c.spool.Metadata()
		metadata.ClusterTime, metadata.WallClockOffset = c.measuredOrigin.Add(time.Duration(now)), c.measuredOrigin.Sub(c.wallOrigin)
		c.spool.SetMetadata(metadata)
	}
}
