package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// alertWakeDuration is how long a deferring sender goes live for its own alert. The owner's demand takes over within it.
	alertWakeDuration = 3 * time.Second
	// offlineTimeout is the time without an ack after which a deferring sender counts as offline.
	offlineTimeout = 5 * time.Second
)

// UploadRules say which frames may use which modems. The zero value allows all frames on all modems.
type UploadRules struct {
	// IsOnDemand keeps unwatched frames off the metered modems, unless they are events, requested or due.
	IsOnDemand bool
	// ExhaustedPaths are past their monthly budget. They carry watched live data that the others cannot, and the rules of
	// IsOnDemand apply while no other path works.
	ExhaustedPaths codec.PathMask
	// IsSuspended says that the spool may lose frames, so that none is deferred or waits behind requested ones.
	IsSuspended bool
}

// deferralState is what a Sender derives from its UploadRules, its demand and its queues.
type deferralState struct {
	rules  UploadRules
	reason wire.DeferralReason
	// wakeUntil ends the effect of WakeForAlert.
	wakeUntil media.Instant
	// isAwake says that a viewer or an alert needs the live video.
	isAwake bool
	// holdsLive says that new video and audio go to the backlog, by the rules or behind requested frames.
	holdsLive bool
	// hasRequestedBacklog says that requested frames wait to be sent.
	hasRequestedBacklog bool
	// isIdle says that no frame may be sent or awaits its durable ack, or that only footage waits for the end of an outage.
	isIdle bool
}

// SetUploadRules replaces the rules.
func (s *Sender) SetUploadRules(now media.Instant, rules UploadRules) {
	if rules != s.deferral.rules {
		s.deferral.rules = rules
		s.updateHolds(now)
	}
}

// SetRequestedFrames replaces the frames that precede all others but events and watched live data, under any UploadRules.
// They are sent in the order of requested, which the sender keeps. Only a rate limit slows them.
func (s *Sender) SetRequestedFrames(now media.Instant, requested []media.SequenceRange) {
	s.backfill.requested = requested
	s.updateHolds(now)
}

// MarkFramesDue exempts sequences from any deferral, until they have a durable ack.
func (s *Sender) MarkFramesDue(now media.Instant, sequences []media.SequenceRange) {
	for _, due := range sequences {
		s.backfill.due.Add(due)
	}
	s.updateHolds(now)
}

// WakeForAlert makes a deferring sender go live before the owner has seen the alert.
func (s *Sender) WakeForAlert(now media.Instant) {
	s.deferral.wakeUntil = now.Add(alertWakeDuration)
	s.updateHolds(now)
}

// GetDeferralReason returns why unwatched frames stay off the metered modems, or would without UploadRules.IsSuspended.
func (s *Sender) GetDeferralReason() wire.DeferralReason { return s.deferral.reason }

// IsIdle reports whether the sender defers all of its frames. It then sends little but its messages, and needs one every wire.HeartbeatInterval.
func (s *Sender) IsIdle() bool { return s.deferral.isIdle }

// defersLive reports whether the rules keep new frames from being sent live.
func (d *deferralState) defersLive() bool { return d.defersBackfill() && !d.isAwake }

// defersBackfill reports whether the rules keep ordinary backfill off the metered modems.
func (d *deferralState) defersBackfill() bool { return d.reason != 0 && !d.rules.IsSuspended }

// updateDeferral derives s.deferral and the active paths.
func (s *Sender) updateDeferral(now media.Instant) {
	d, q := &s.deferral, &s.backfill
	switch {
	case d.rules.IsOnDemand:
		d.reason = wire.DeferralPolicy
	case s.findBulkCostLimit() == costExhausted:
		d.reason = wire.DeferralBudget
	default:
		d.reason = 0
	}
	d.isAwake = s.feedback.Demand.Has(media.DemandWatched) || now < d.wakeUntil
	d.hasRequestedBacklog = q.hasRequestedBacklog()
	d.holdsLive = d.defersLive() || d.hasRequestedBacklog && !d.isAwake && !d.rules.IsSuspended

	// Frames in memory have been started, so they are finished on any path.
	hasFootage := q.hasUndeferredFootage() || len(q.frames) > 0 && !s.hasUsablePath(costUnmetered)
	// In an outage the modems may still bill each probe, and only a viewer or an event is worth fast ones.
	needsMeteredPaths := !d.defersLive() || containsAny(q.unacknowledged, eventSequences[:]) || hasFootage && !s.isOffline(now)
	usesUnmeteredPaths := !needsMeteredPaths && s.hasUsablePath(costUnmetered) && (len(q.unacknowledged) > 0 || s.estimateCaptureRate(now) > 0)
	d.isIdle = !needsMeteredPaths && !usesUnmeteredPaths
	switch {
	case d.isAwake:
		s.activatePaths(costExhausted, nil)
	case needsMeteredPaths:
		s.activatePaths(s.findBulkCostLimit(), nil)
	case usesUnmeteredPaths:
		s.activatePaths(costUnmetered, nil)
	default:
		s.activatePrimaryPath()
	}
}

func (s *Sender) isOffline(now media.Instant) bool {
	return !s.hasSession || now.Sub(s.clock.reportedUntil) > offlineTimeout
}

// markWatchedFrames makes the live frames of a woken sender due, so that the recording of what a dispatcher saw has no gaps.
func (s *Sender) markWatchedFrames(now media.Instant, q *liveQueue, frames []*outgoingFrame) {
	if s.deferral.reason == 0 || !s.deferral.isAwake || !q.series.IsBackfilled() || s.isOffline(now) {
		return
	}
	for _, frame := range frames {
		s.backfill.due.AddSequence(frame.Sequence)
	}
}

// applyHold holds q from the capture time heldFrom on, or releases it if that is media.Never.
func (s *Sender) applyHold(now media.Instant, q *liveQueue, heldFrom media.Instant) {
	if heldFrom == media.Never {
		if q.isHeld() {
			s.markWatchedFrames(now, q, q.frames.Items())
		}
		q.release()
		return
	}
	q.holdFrom(heldFrom)
	if q.frames.Len() > 0 && !q.stream.isFlowing(now) {
		// No keyframe will move them to backfill.
		q.removeFrames(0, q.frames.Len(), s.backfill.adoptFrame)
		q.isDecodable = false
	}
}

// updateRecordedHolds decides whether the main video and the audio are sent live.
func (s *Sender) updateRecordedHolds(now media.Instant) {
	main, heldFrom := &s.live[media.SeriesMain], media.Never
	if s.deferral.holdsLive {
		heldFrom = now
	}
	s.applyHold(now, &s.live[media.SeriesAudio], heldFrom)
	isReplaced := s.fallback.isActive && !s.feedback.Demand.Has(media.DemandMainOnly) && main.stream.isFlowing(now)
	if s.limiter.holdsMain || isReplaced {
		heldFrom = estimate.DistantPast
	}
	s.applyHold(now, main, heldFrom)
}

// hasRequestedBacklog reports whether a requested frame lacks its transport ack and is not in a live queue.
func (q *backfillQueue) hasRequestedBacklog() bool {
	return len(q.requested) > 0 &&
		(containsAny(q.backlog, q.requested) || slices.ContainsFunc(q.frames, func(frame *outgoingFrame) bool { return frame.isRequested }))
}

// hasUndeferredFootage reports whether a requested or due frame lacks its durable ack.
func (q *backfillQueue) hasUndeferredFootage() bool {
	for len(q.due) > 0 && !containsAny(q.unacknowledged, q.due[:1]) {
		q.due = q.due[1:]
	}
	return len(q.due) > 0 || containsAny(q.unacknowledged, q.requested)
}

func containsAny(set media.SequenceSet, ranges []media.SequenceRange) bool {
	return slices.ContainsFunc(ranges, func(sequences media.SequenceRange) bool {
		_, isFound := findLowestSequence(set, sequences)
		return isFound
	})
}
