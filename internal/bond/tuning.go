package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
)

// Tuning holds the sender's parameters that trade delay against bytes or CPU time.
// The journal/transport*.md entries have the measurements behind each default.
type Tuning struct {
	FallbackTuning `yaml:",inline"`
	Estimator      estimate.Tuning `yaml:",inline"`
	// PromotionDelay is the delay of the main video, plus the time to send the held low-rate frames, above which
	// those older than PromotionAge get priority over it.
	PromotionDelay, PromotionAge time.Duration
	// QueueTarget is the modem queue delay up to which a path accepts live data.
	QueueTarget time.Duration
	// BackfillQueueTarget is the modem queue delay up to which a path accepts backfill.
	BackfillQueueTarget time.Duration
	// CrossLoadPenalty is the share of the service time in flight that the scheduler adds to a path with cross traffic.
	CrossLoadPenalty float64
	// CrossHeadroom is the link rate, over the rate of its frames, that live data needs beside cross traffic.
	CrossHeadroom float64
	// BackfillLiveAge is the age of unacknowledged live data above which backfill leaves paths with cross traffic alone.
	BackfillLiveAge time.Duration
	// BackfillCrossDelay is the lasting wait behind cross traffic above which backfill yields.
	BackfillCrossDelay time.Duration
	// BucketShare is the part of a policer's estimated bucket that live data may use.
	BucketShare float64
	// MeteredPenalty is the delay that the scheduler adds to a metered path while an unmetered one is usable.
	MeteredPenalty time.Duration
	// FreshFeedbackDelay is the round-trip time, with the downlink's queue, above which predictions count as uncertain.
	FreshFeedbackDelay time.Duration
	// LoadPenalty is the share of the service time in flight that the scheduler adds per second of that uncertainty.
	LoadPenalty float64
	// OverdueThreshold is how long after its predicted arrival a missing packet stalls its path.
	OverdueThreshold time.Duration
	// ReinjectionGain is how much sooner another path must deliver a queued packet to get a copy.
	ReinjectionGain time.Duration
	// RepairAge is the frame age by which the copies of a resend on a lossy path aim to have delivered it.
	RepairAge time.Duration
	// ParityMargin is how long before the live deadline a resend must be able to arrive. Where the
	// round trip is too long for that, a watched camera adds parity packets.
	ParityMargin time.Duration
	// ParityRatio is the number of parity packets per data packet, beyond twice the loss ratio.
	ParityRatio float64
	// AckDelay is how long the receiver may hold back an ack.
	AckDelay time.Duration
	// LossyAckDelay replaces AckDelay while a path is lossy, since its acks are lost too.
	LossyAckDelay time.Duration
	// UnwatchedAckDelay replaces AckDelay while the camera has no viewer.
	UnwatchedAckDelay time.Duration
	// CapacityProbeInterval is how long a path may be idle before duplicates measure its capacity.
	CapacityProbeInterval time.Duration
	// LossPenalty is the delay that the scheduler adds to a path per lost packet per delivered one.
	LossPenalty time.Duration
	// DeadlineMargin is the part of LiveDeadline kept for prediction error and the way to the viewer.
	DeadlineMargin time.Duration
	// SkipCapacityFactor scales the capacity that the deadline policy expects during the next GOP.
	SkipCapacityFactor float64
	// RepeatedSkipDiscount lowers SkipCapacityFactor in proportion to the share of GOPs with a skip.
	RepeatedSkipDiscount float64
	// BitrateFactor is the share of the estimated capacity that the bitrate target offers.
	BitrateFactor float64
	// BitrateDrainTime is the time in which the bitrate target lets a live backlog drain.
	BitrateDrainTime time.Duration
}

// DefaultTuning returns the parameters that agents use.
func DefaultTuning() Tuning {
	return Tuning{
		FallbackTuning:        newFallbackTuning(),
		Estimator:             estimate.DefaultTuning(),
		PromotionDelay:        970 * time.Millisecond,
		PromotionAge:          520 * time.Millisecond,
		QueueTarget:           60 * time.Millisecond,
		BackfillQueueTarget:   15 * time.Millisecond,
		CrossLoadPenalty:      0.5,
		CrossHeadroom:         1.2,
		BackfillLiveAge:       800 * time.Millisecond,
		BackfillCrossDelay:    40 * time.Millisecond,
		BucketShare:           0.75,
		MeteredPenalty:        400 * time.Millisecond,
		FreshFeedbackDelay:    400 * time.Millisecond,
		LoadPenalty:           0.05,
		OverdueThreshold:      60 * time.Millisecond,
		ReinjectionGain:       60 * time.Millisecond,
		RepairAge:             500 * time.Millisecond,
		ParityMargin:          200 * time.Millisecond,
		ParityRatio:           0.2,
		AckDelay:              30 * time.Millisecond,
		LossyAckDelay:         4 * time.Millisecond,
		UnwatchedAckDelay:     120 * time.Millisecond,
		CapacityProbeInterval: time.Second,
		LossPenalty:           400 * time.Millisecond,
		DeadlineMargin:        50 * time.Millisecond,
		SkipCapacityFactor:    0.85,
		RepeatedSkipDiscount:  0.3,
		BitrateFactor:         0.88,
		BitrateDrainTime:      700 * time.Millisecond,
	}
}
