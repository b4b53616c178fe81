package retention

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/recording/footage"
)

// RuleSchema has the retention rules, by group.
var RuleSchema = control.Schema[Rule]{Prefix: "recording/retention/", Version: 1, Tracking: control.TrackWrites}

// SetRetention sets the rule of a camera group. A zero Period removes it, which keeps footage for ever. The
// result is that of commitChange.
func (s *Service) SetRetention(ctx context.Context, rule Rule, isConfirmed bool) (Deletion, error) {
	if rule.Period != 0 && rule.Period < time.Second {
		return Deletion{}, fmt.Errorf("set retention of group %q: %w: period %v is under 1s", rule.Group, footage.ErrInvalidArgument, rule.Period)
	}
	return s.commitChange(ctx, isConfirmed, func(change *policyChange) error {
		previous, hasRule := change.PeriodsBefore[rule.Group]
		if hasRule && (rule.Period == 0 || rule.Period > previous) {
			recorded, _ := s.cutoffs.Get(rule.Group)
			change.cutoffOps = []control.Op{cutoffSchema.PutOp(rule.Group, max(recorded.Value, change.Now.Add(-previous)))}
		}
		if rule.Period == 0 {
			change.op = RuleSchema.DeleteOp(rule.Group)
			return nil
		}
		change.op, change.mayDelete = RuleSchema.PutOp(rule.Group, rule), !hasRule || rule.Period < previous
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
		now := s.GetClusterTime()
		change.WasPaused = s.describeDeletionPause(change.checkpoint) != ""
		change.op, change.mayDelete = control.RestoreSchema.DeleteOp(""), change.WasPaused
		change.checkpoint = clockCheckpoint{Time: now, ConfirmedAt: now}
		return nil
	})
}

// ListRetention returns all rules, by group. It needs no quorum.
func (s *Service) ListRetention() (rules []Rule) {
	for _, row := range s.rules.Rows() {
		rules = append(rules, row.Value)
	}
	return rules
}

// HasRules reports whether any group has a retention period.
func (s *Service) HasRules() bool { return s.rules.Len() > 0 }

// GetPeriod returns the retention period of group, or 0 if it has none.
func (s *Service) GetPeriod(group string) time.Duration {
	rule, _ := s.rules.Get(group)
	return rule.Value.Period
}

// Rule deletes the footage of a camera group once it is older than Period.
type Rule struct {
	Group  string        `json:"group"`
	Period time.Duration `json:"period_ns"`
}
