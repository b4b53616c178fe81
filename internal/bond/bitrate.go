package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
)

const (
	// capacityRiseTime is the time constant with which the target follows a rising capacity. It
	// follows a falling capacity at once.
	capacityRiseTime = 300 * time.Millisecond
	// minBitrateTarget distinguishes a congested sender from one that sets no limit.
	minBitrateTarget    = 16_000
	shortOutageDuration = 30 * time.Second
)

type bitrateController struct {
	// capacity is in frame bytes per second.
	capacity  float64
	updatedAt media.Instant
	target    int
}

// BitrateTarget returns the video rate that the paths can carry live, in bits per second, as of the
// last Submit. The encoder clamps it to its own range. Zero means no limit: the sender has never
// had a usable path, has had none for 30 s, or defers its video.
func (s *Sender) BitrateTarget() int { return s.bitrate.target }

// sumGoodput returns the frame bytes per second of the paths that can deliver a frame on time.
func (s *Sender) sumGoodput() float64 {
	total := 0.0
	for _, p := range s.paths {
		if !p.isStalled && !s.isIneligibleForLive(p) {
			total += p.goodput
		}
	}
	return total
}

// updateBitrateTarget derives the target from measured capacity, not from the current bitrate, so
// it recovers in one step and cannot stay at the encoder's minimum.
func (s *Sender) updateBitrateTarget(now media.Instant) {
	controller := &s.bitrate
	if s.deferral.defersLive() { // The links carry no video, so they do not limit the recording.
		*controller = bitrateController{updatedAt: now}
		return
	}
	goodput := s.sumGoodput()
	if goodput == 0 || !s.hasSession {
		// Small frames let live video resume soonest, but a long outage should not degrade the recording.
		if controller.target = min(controller.target, minBitrateTarget); now.Sub(controller.updatedAt) > shortOutageDuration {
			controller.target = 0
		}
		return
	}
	if controller.capacity == 0 {
		controller.capacity = goodput
	}
	weight := min(float64(now.Sub(controller.updatedAt).Abs())/float64(capacityRiseTime), 1)
	controller.capacity = min(goodput, controller.capacity+(goodput-controller.capacity)*weight)
	controller.updatedAt = now
	drainRate := float64(s.countPendingLiveBytes()) / s.tuning.BitrateDrainTime.Seconds()
	controller.target = int(min(max(8*(s.tuning.BitrateFactor*controller.capacity-drainRate), minBitrateTarget), 8*estimate.MaxRate))
}
