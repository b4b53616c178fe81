package recording

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// deletionMargin is how much deletion keeps after the end of a hold. Nodes cut their copies at
// different frames; the margin puts the difference outside the hold, where repair ignores it.
const deletionMargin = 250 * time.Millisecond

var ruleSchema = control.Schema[RetentionRule]{Prefix: "recording/retention/", Version: 1}

// SetRetention sets the rule of a camera group. A zero Period removes it, which keeps footage for ever.
func (s *Service) SetRetention(ctx context.Context, rule RetentionRule) error {
	if rule.Period != 0 && rule.Period < time.Second {
		return fmt.Errorf("set retention of group %q: %w: period %v is under 1s", rule.Group, ErrInvalidArgument, rule.Period)
	}
	op := ruleSchema.PutOp(rule.Group, rule)
	if rule.Period == 0 {
		op = ruleSchema.DeleteOp(rule.Group)
	}
	if _, err := s.config.Control.Commit(ctx, op); err != nil {
		return fmt.Errorf("set retention of group %q: %w", rule.Group, err)
	}
	return nil
}

// ListRetention returns all rules, by group. It needs no quorum.
func (s *Service) ListRetention() (rules []RetentionRule) {
	for _, row := range s.rules.Rows() {
		rules = append(rules, row.Value)
	}
	return rules
}

// getPolicy returns what the cached rules and holds expire now.
func (s *Service) getPolicy() store.Policy {
	now, uncertainty := s.config.Mesh.ClusterTime()
	// Rules are read before holds, so that a rule never applies without a hold that was set before it.
	periods := map[string]time.Duration{}
	for _, rule := range s.ListRetention() {
		periods[rule.Group] = rule.Period
	}
	holds := s.holds.getTimesByCamera()
	return func(camera media.CameraID) (expiry store.Expiry) {
		if s.config.GetGroup == nil || len(periods) == 0 {
			return expiry
		}
		group, isKnown := s.config.GetGroup(camera)
		period, hasRule := periods[group]
		if !isKnown || !hasRule {
			return expiry
		}
		expiry.Before = now.Add(-period).Add(-uncertainty)
		expiry.Holds = holds[camera]
		return expiry
	}
}

// addDeletionMargin returns expiry with deletionMargin added to the end of each hold.
func addDeletionMargin(expiry store.Expiry) store.Expiry {
	expiry.Holds = slices.Clone(expiry.Holds)
	for i, hold := range expiry.Holds {
		expiry.Holds[i].End = max(hold.End, hold.End.Add(deletionMargin)) // the sum overflows for an open-ended hold
	}
	return expiry
}

// loadDeletionPolicy returns a policy that reflects every hold committed before the call. Without a
// quorum it fails, so a node with stale control state deletes nothing.
func (s *Service) loadDeletionPolicy(ctx context.Context) (store.Policy, error) {
	if err := s.config.Control.Sync(ctx); err != nil {
		return nil, err
	}
	policy := s.getPolicy()
	return func(camera media.CameraID) store.Expiry {
		return addDeletionMargin(s.extendHolds(ctx, camera, policy(camera), false))
	}, s.holds.getDecodeError()
}

func (s *Service) runRetention(ctx context.Context) {
	for wait.Sleep(ctx, s.config.RetentionInterval) == nil {
		if s.rules.Len() == 0 {
			continue
		}
		if err := s.config.Store.DeleteExpired(ctx, s.loadDeletionPolicy); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("delete expired footage", "error", err)
		}
	}
}

// removeExpired returns spans without those that retention deletes anyway. The end time of a span
// that was cut is that of the next frame, which may not have expired.
func removeExpired(spans store.SpanSet, expiry store.Expiry) store.SpanSet {
	if expiry.Before == 0 {
		return spans
	}
	expiry.Before = expiry.Before.Add(store.MaxFrameInterval)
	return slices.DeleteFunc(spans, func(span store.Span) bool { return expiry.Covers(span.Time) })
}
