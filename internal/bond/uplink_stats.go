package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// reportedCapacityWindow is the time constant of UplinkStats.Capacity.
const reportedCapacityWindow = 700 * time.Millisecond

// UplinkStats sets what a camera captures against what its paths carry. Rates are in bits per second,
// without packet headers.
type UplinkStats struct {
	// CaptureRate is the mean rate of the series that are spooled.
	CaptureRate int
	// LowRate is that of the low-rate video, or zero if there is none.
	LowRate int
	// Capacity is the recent mean of what the usable paths could carry, outages aside. It is zero until one is usable.
	Capacity int
	// RateLimit is the limit in force, or zero. It is zero too while the camera is watched.
	RateLimit int
	// IsLowRate says that the low-rate video stands in for the main video.
	IsLowRate bool
	// IsBacklogUrgent says that the sender takes the UrgentKbps of a limit.
	IsBacklogUrgent bool
	// IsDeferred says that the UploadRules keep new video from being sent live.
	IsDeferred bool
	// RequestRate is the rate at which requested frames are sent.
	RequestRate int
}

// UplinkStats returns the sender's current figures.
func (s *Sender) UplinkStats(now media.Instant) UplinkStats {
	stats := UplinkStats{
		CaptureRate:     int(8 * s.estimateCaptureRate(now)),
		Capacity:        int(8 * s.reportedCapacity.value),
		IsLowRate:       s.fallback.isActive,
		LowRate:         int(8 * s.live[media.SeriesLow].stream.estimateRate(now)),
		IsBacklogUrgent: s.isBacklogUrgent,
		IsDeferred:      s.deferral.defersLive(),
	}
	if now.Sub(s.requestMeter.periodStart) < 2*time.Second {
		stats.RequestRate = int(8 * s.requestMeter.rate)
	}
	if s.isRateLimited(now) && !s.feedback.Demand.Has(media.DemandWatched) {
		stats.RateLimit = s.limiter.rate
	}
	return stats
}

func (s *Sender) estimateCaptureRate(now media.Instant) float64 {
	total := 0.0
	for series := range media.Series(media.SeriesCount) {
		if series.IsBackfilled() {
			total += s.live[series].stream.estimateRate(now)
		}
	}
	return total
}

// movingAverage is an exponential average over time.
type movingAverage struct {
	value     float64
	updatedAt media.Instant
}

func (a *movingAverage) update(now media.Instant, sample float64, timeConstant time.Duration) {
	a.value += (sample - a.value) * min(float64(now.Sub(a.updatedAt).Abs())/float64(timeConstant), 1)
	a.updatedAt = now
}
