package estimate

import "time"

// Tuning holds the parameters of the estimators.
type Tuning struct {
	// RateBusyWindow is the time constant of the capacity estimate, in link busy time.
	RateBusyWindow time.Duration
	// RateWindow is the time constant of the capacity estimate, in elapsed time.
	RateWindow time.Duration
	// CrossThreshold is the score of crossDetector, at most 1, above which a modem has cross traffic.
	CrossThreshold float64
	// CrossQueueTarget is the service time of the vehicle's own bytes that live data keeps in a queue with cross traffic.
	CrossQueueTarget time.Duration
	// BulkQueueTarget is the limit to which CrossQueueTarget grows beside a bulk transfer.
	BulkQueueTarget time.Duration
	// PolicerEvidence is the log-likelihood ratio from which losses are attributed to a policer.
	PolicerEvidence float64
	// PolicerDrift is the expected relative change of a policer's rate in one second.
	PolicerDrift float64
}

// DefaultTuning returns the parameters that agents use.
func DefaultTuning() Tuning {
	return Tuning{
		RateBusyWindow:   70 * time.Millisecond,
		RateWindow:       250 * time.Millisecond,
		CrossThreshold:   0.1,
		CrossQueueTarget: 150 * time.Millisecond,
		BulkQueueTarget:  time.Second,
		PolicerEvidence:  12,
		PolicerDrift:     0.25,
	}
}
