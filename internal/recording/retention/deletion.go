package retention

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// GetHiddenExpiry is the policy of the last deletion from this node's disks. It hides the expired parts of objects.
func (s *Service) GetHiddenExpiry(camera media.CameraID) store.Expiry {
	if policy := s.lastDeletionPolicy.Load(); policy != nil {
		return (*policy)(camera)
	}
	return store.Expiry{}
}

// LoadConditionalPolicy is an archive.PolicyLoader. AddHold writes LastHoldSchema, and commitChange the checkpoint.
func (s *Service) LoadConditionalPolicy(ctx context.Context) (store.Policy, []control.Op, error) {
	entries, err := s.config.Control.Get(ctx, LastHoldSchema.Key(""), checkpointSchema.Key(""))
	if err != nil {
		return nil, nil, err
	}
	var conditions []control.Op
	for _, entry := range entries {
		conditions = append(conditions, control.Check(entry.Key, entry.Revision))
	}
	policy, err := s.LoadDeletionPolicy(ctx)
	return policy, conditions, err
}

// deletionMargin is how much deletion keeps after the end of a hold. Nodes cut their copies at
// different frames; the margin puts the difference outside the hold, where repair ignores it.
const deletionMargin = 250 * time.Millisecond

// describeDeletionPause returns a sentence that says why nothing is deleted, or "".
func (s *Service) describeDeletionPause(checkpoint clockCheckpoint) string {
	switch {
	case s.HasUnconfirmedRestore():
		return "Deletion of expired footage is paused because the cluster was restored, rolled back or split, or another cluster has written to its archive. " +
			`Once all disks are back and the holds and periods are right, run "fieldcam retention confirm".`
	case checkpoint.SteppedTo != 0:
		return fmt.Sprintf("Deletion of expired footage is paused because cluster time jumped from %v to %v, or no node ran with a quorum in between.",
			checkpoint.Time.Time().Format(time.RFC3339), checkpoint.SteppedTo.Time().Format(time.RFC3339))
	}
	return ""
}

// policyInputs is the control state from which expiry follows.
type policyInputs struct {
	periods  map[string]time.Duration
	holds    map[media.CameraID][]media.TimeRange
	now      media.Timestamp
	isPaused bool
}

func (s *Service) readPolicyInputs() policyInputs {
	// Rules are read first, so that a rule never applies without a hold or a restore that preceded it.
	periods := map[string]time.Duration{}
	for _, rule := range s.ListRetention() {
		periods[rule.Group] = rule.Period
	}
	holds := s.holds.getTimesByCamera()
	reading, checkpoint := s.clock.readTrustedTime()
	return policyInputs{periods, holds, reading.ClusterTime.Add(-reading.Uncertainty), s.describeDeletionPause(checkpoint) != ""}
}

// BuildPolicy returns what the cached control state expires now. Deletion, repair and the timeline all
// apply its result with store.Expiry.Covers.
func (s *Service) BuildPolicy() store.Policy { return s.derivePolicy(s.readPolicyInputs()) }

func (s *Service) derivePolicy(inputs policyInputs) store.Policy {
	periods, now := inputs.periods, inputs.now
	return func(id media.CameraID) store.Expiry {
		camera, isKnown := s.config.FindCamera(id)
		period, hasRule := periods[camera.Group]
		if inputs.isPaused || !isKnown || !hasRule {
			return store.Expiry{}
		}
		expiry := store.Expiry{Before: now.Add(-period), Holds: inputs.holds[id]}
		for group, leftAt := range camera.FormerGroups {
			inherited := media.TimeRange{Start: math.MinInt64, End: leftAt.Add(store.MaxFrameInterval)}
			if formerPeriod, hasFormerRule := periods[group]; hasFormerRule {
				inherited.Start = now.Add(-formerPeriod)
			}
			if inherited.Start < min(inherited.End, expiry.Before) {
				expiry.Inherited = append(expiry.Inherited, inherited)
			}
		}
		return expiry
	}
}

// AddDeletionMargin returns expiry with deletionMargin added to the end of each range that it keeps.
func AddDeletionMargin(expiry store.Expiry) store.Expiry {
	expiry.Holds, expiry.Inherited = slices.Clone(expiry.Holds), slices.Clone(expiry.Inherited)
	for _, ranges := range [][]media.TimeRange{expiry.Holds, expiry.Inherited} {
		for i, kept := range ranges {
			ranges[i].End = max(kept.End, kept.End.Add(deletionMargin)) // the sum overflows for an open-ended hold
		}
	}
	return expiry
}

// LoadDeletionPolicy returns a policy that reflects every hold committed before the call. Without a
// quorum it fails, so a node with stale control state deletes nothing.
func (s *Service) LoadDeletionPolicy(ctx context.Context) (store.Policy, error) {
	if err := s.config.Control.Sync(ctx); err != nil {
		return nil, err
	}
	policy := s.BuildPolicy()
	return func(camera media.CameraID) store.Expiry {
		expiry := AddDeletionMargin(s.ExtendHolds(ctx, camera, policy(camera), false))
		expiry.Estimates = s.config.Footage.ListEstimates(camera) // Repair replaces a deleted copy that any of these keeps.
		return expiry
	}, s.holds.getDecodeError()
}

// DeleteExpired runs one pass of retention over this node's store.
func (s *Service) DeleteExpired(ctx context.Context) error {
	if err := s.clock.saveCheckpoint(ctx); err != nil {
		return err
	} else if s.rules.Len() == 0 {
		s.lastDeletionPolicy.Store(nil)
		return nil
	}
	return s.config.Store.DeleteExpired(ctx, func(ctx context.Context) (store.Policy, error) {
		policy, err := s.LoadDeletionPolicy(ctx)
		if err == nil {
			s.lastDeletionPolicy.Store(&policy)
		}
		return policy, err
	})
}

// runCheckpoints keeps the checkpoint recent during a long retention pass.
func (s *Service) runCheckpoints(ctx context.Context) {
	for wait.Sleep(ctx, CheckpointInterval) == nil {
		_ = s.SaveCheckpoint(ctx) // The next pass reports a lasting error.
	}
}

func (s *Service) runRetention(ctx context.Context) {
	for wait.Sleep(ctx, s.config.RetentionInterval) == nil {
		if err := s.DeleteExpired(ctx); err != nil && ctx.Err() == nil && s.HasRules() {
			s.config.Logger.Warn("delete expired footage", "error", err)
		}
	}
}

// RemoveExpired returns spans without those that retention deletes anyway. The end time of a span
// that was cut is that of the next frame, which may not have expired.
func RemoveExpired(spans store.SpanSet, expiry store.Expiry) store.SpanSet {
	if expiry.Before == 0 {
		return spans
	}
	expiry.Before = expiry.Before.Add(store.MaxFrameInterval)
	return slices.DeleteFunc(spans, expiry.Covers)
}

// HasUnconfirmedRestore reports whether the cluster was restored or rolled back, and no administrator has confirmed its policy since.
func (s *Service) HasUnconfirmedRestore() bool { return s.isRestoreUnconfirmed.Load() }

// GetDeletionPause returns a sentence that says why expired footage is kept until ResumeDeletion, or "".
func (s *Service) GetDeletionPause() string {
	if _, checkpoint := s.clock.readTrustedTime(); s.HasRules() || s.HasUnconfirmedRestore() {
		return s.describeDeletionPause(checkpoint)
	}
	return ""
}

// LoadHiddenExpiry gives GetHiddenExpiry a policy before the first pass of retention, so that expired parts of objects do not reappear.
func (s *Service) LoadHiddenExpiry(ctx context.Context) {
	if policy, err := s.LoadDeletionPolicy(ctx); err == nil {
		s.lastDeletionPolicy.CompareAndSwap(nil, &policy)
	}
}
