package recording

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

var ruleSchema = control.Schema[RetentionRule]{Prefix: "recording/retention/", Version: 1}

// SetRetention sets the rule of a camera group. A zero Period removes it, which keeps footage for ever. The
// result is that of commitChange.
func (s *Service) SetRetention(ctx context.Context, rule RetentionRule, isConfirmed bool) (Deletion, error) {
	if rule.Period != 0 && rule.Period < time.Second {
		return Deletion{}, fmt.Errorf("set retention of group %q: %w: period %v is under 1s", rule.Group, ErrInvalidArgument, rule.Period)
	}
	return s.commitChange(ctx, isConfirmed, func(change *policyChange) error {
		previous, hasRule := change.PeriodsBefore[rule.Group]
		if hasRule && (rule.Period == 0 || rule.Period > previous) {
			recorded, _ := s.cutoffs.Get(rule.Group)
			change.cutoffOps = []control.Op{cutoffSchema.PutOp(rule.Group, max(recorded.Value, change.Now.Add(-previous)))}
		}
		if rule.Period == 0 {
			change.op = ruleSchema.DeleteOp(rule.Group)
			return nil
		}
		change.op, change.mayDelete = ruleSchema.PutOp(rule.Group, rule), !hasRule || rule.Period < previous
		change.PeriodsAfter[rule.Group] = rule.Period
		// Footage of a camera that has changed its group can expire by the period of the other group.
		change.MaxHorizon = slices.Max(slices.Collect(maps.Values(change.PeriodsAfter)))
		return nil
	})
}

// ResumeDeletion records an administrator's statement that cluster time, the holds and the retention
// periods are right. The result is that of commitChange.
func (s *Service) ResumeDeletion(ctx context.Context, isConfirmed bool) (Deletion, error) {
	return s.commitChange(ctx, isConfirmed, func(change *policyChange) error {
		now := s.getClusterTime()
		change.WasPaused = s.describeDeletionPause(change.checkpoint) != ""
		change.op, change.mayDelete = control.RestoreSchema.DeleteOp(""), change.WasPaused
		change.checkpoint = clockCheckpoint{Time: now, ConfirmedAt: now}
		return nil
	})
}

// ListRetention returns all rules, by group. It needs no quorum.
func (s *Service) ListRetention() (rules []RetentionRule) {
	for _, row := range s.rules.Rows() {
		rules = append(rules, row.Value)
	}
	return rules
}
