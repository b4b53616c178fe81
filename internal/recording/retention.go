package recording

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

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
	// No node updates the checkpoint while there is no rule. A conflict means that another call just has.
	if s.rules.Len() == 0 {
		stored, _ := s.clock.checkpoints.Get("")
		_, checkpoint := s.clock.readTrustedTime()
		_, err := s.config.Control.Commit(ctx, checkpointSchema.PutOp("", checkpoint).IfRevision(stored.Revision))
		if err != nil && !errors.Is(err, control.ErrConflict) {
			return fmt.Errorf("set retention of group %q: %w", rule.Group, err)
		}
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
