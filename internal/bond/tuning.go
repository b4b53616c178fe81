package bond

import "time"

// LiveDeadline is the age at which a frame is too late for a live viewer.
const LiveDeadline = 1500 * time.Millisecond

// Tuning holds the sender's parameters that trade delay against bytes or CPU time.
// The journal/transport*.md entries have the measurements behind each default.
type Tuning struct {
	FallbackTuning `yaml:",inline"`
	// QueueTarget is the modem queue delay up to which a path accepts live data.
	QueueTarget time.Duration
	// CatchUpQueueTarget replaces QueueTarget while a watched camera catches up after a failover.
	CatchUpQueueTarget time.Duration
	// BackfillQueueTarget is the modem queue delay up to which a path accepts backfill.
	BackfillQueueTarget time.Duration
	// CrossThreshold is the score of crossDetector, at most 1, above which a modem has cross traffic.
	CrossThreshold float64
	// CrossQueueTarget is the service time of the vehicle's own bytes that live data keeps in a queue with cross traffic.
	CrossQueueTarget time.Duration
	// BulkQueueTarget replaces CrossQueueTarget beside a bulk transfer.
	BulkQueueTarget time.Duration
	// CrossLoadPenalty is the share of the service time in flight that the scheduler adds to a path with cross traffic.
	CrossLoadPenalty float64
	// BackfillLiveAge is the age of unacknowledged live data above which backfill leaves paths with cross traffic alone.
	BackfillLiveAge time.Duration
	// BackfillCrossDelay is the lasting wait behind cross traffic above which backfill yields.
	BackfillCrossDelay time.Duration
	// PolicerEvidence is the log-likelihood ratio from which losses are attributed to a policer.
	PolicerEvidence float64
	// PolicerDrift is the expected relative change of a policer's rate in one second.
	PolicerDrift float64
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
	// ParityMargin is how long before the live deadline a resend must be able to arrive. Where the
	// round trip is too long for that, a watched camera adds parity packets.
	ParityMargin time.Duration
	// ParityRatio is the number of parity packets per data packet, beyond twice the loss ratio.
	ParityRatio float64
	// AckDelay is how long the receiver may hold back an ack.
	AckDelay time.Duration
	// UnwatchedAckDelay replaces AckDelay while the camera has no viewer.
	UnwatchedAckDelay time.Duration
	// RateBusyWindow is the time constant of the capacity estimate, in link busy time.
	RateBusyWindow time.Duration
	// RateWindow is the time constant of the capacity estimate, in elapsed time.
	RateWindow time.Duration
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
		QueueTarget:           100 * time.Millisecond,
		CatchUpQueueTarget:    40 * time.Millisecond,
		BackfillQueueTarget:   15 * time.Millisecond,
		CrossThreshold:        0.1,
		CrossQueueTarget:      150 * time.Millisecond,
		BulkQueueTarget:       time.Second,
		CrossLoadPenalty:      0.5,
		BackfillLiveAge:       800 * time.Millisecond,
		BackfillCrossDelay:    40 * time.Millisecond,
		PolicerEvidence:       12,
		PolicerDrift:          0.25,
		BucketShare:           0.75,
		MeteredPenalty:        400 * time.Millisecond,
		FreshFeedbackDelay:    400 * time.Millisecond,
		LoadPenalty:           0.05,
		OverdueThreshold:      60 * time.Millisecond,
		ReinjectionGain:       60 * time.Millisecond,
		ParityMargin:          200 * time.Millisecond,
		ParityRatio:           0.2,
		AckDelay:              30 * time.Millisecond,
		UnwatchedAckDelay:     120 * time.Millisecond,
		RateBusyWindow:        70 * time.Millisecond,
		RateWindow:            250 * time.Millisecond,
		CapacityProbeInterval: time.Second,
		LossPenalty:           600 * time.Millisecond,
		DeadlineMargin:        50 * time.Millisecond,
		SkipCapacityFactor:    0.85,
		RepeatedSkipDiscount:  0.3,
		BitrateFactor:         0.88,
		BitrateDrainTime:      700 * time.Millisecond,
	}
}
