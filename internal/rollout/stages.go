package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
)

// The audit actions of the steps that a rollout takes by itself.
const (
	AdvanceAction = "rollout.advance"
	StopAction    = "rollout.stop"
	FinishAction  = "rollout.complete"
)

const (
	// The stages are checked every minCheckInterval, or so that the checks take a hundredth of a core.
	minCheckInterval = 500 * time.Millisecond
	checkDutyRatio   = 100
	maxCheckInterval = 10 * time.Second
)

// forEachCamera passes visit the present state of the first count cameras of a rollout.
func (s *Service) forEachCamera(row control.Row[record], count int, visit func(client.RolloutCamera)) {
	rollout, assigned := &row.Value, s.assignments.Load()
	for index, id := range rollout.Cameras[:count] {
		observed := s.config.Observe(id)
		camera := client.RolloutCamera{
			ID: id, Name: observed.Name, Stage: rollout.findStage(index), Phase: client.UpgradeScheduled,
			AgentVersion: string(observed.Version), Connected: observed.IsConnected,
		}
		if camera.Stage <= rollout.Stage {
			camera.Phase, camera.Detail = rollout.classifyCamera(observed)
		}
		if other := assigned.byCamera[id]; other != nil && other.rolloutID != row.Name && camera.Phase == client.UpgradePending {
			if otherRow, _ := s.rollouts.Get(other.rolloutID); compareStartTimes(otherRow, row) > 0 {
				camera.Phase, camera.Detail = client.UpgradeSkipped, "the later rollout "+other.rolloutID+" has this camera"
			}
		}
		if camera.Phase == client.UpgradeDownloading || camera.Phase == client.UpgradeWaiting {
			camera.Percent = int(observed.Progress.Percent)
		}
		visit(camera)
	}
}

// countPhases also describes the first failure.
func (s *Service) countPhases(row control.Row[record]) (counts phaseCounts, failureExample string) {
	if row.Value.hasEnded() {
		return row.Value.FinalCounts, ""
	}
	counts = phaseCounts{}
	admittedCount := len(row.Value.listAdmitted())
	if scheduledCount := len(row.Value.Cameras) - admittedCount; scheduledCount > 0 {
		counts[client.UpgradeScheduled] = scheduledCount
	}
	s.forEachCamera(row, admittedCount, func(camera client.RolloutCamera) {
		if counts[camera.Phase]++; camera.Phase == client.UpgradeFailed && failureExample == "" {
			failureExample = fmt.Sprintf("on %q: %s", camera.Name, camera.Detail)
		}
	})
	return counts, failureExample
}

// runStages advances, stops and completes the rollouts. Every index node does so, and the first commit wins.
func (s *Service) runStages(ctx context.Context) {
	for {
		running := slices.DeleteFunc(s.rollouts.Rows(), func(row control.Row[record]) bool { return row.Value.State != client.RolloutRunning })
		var next <-chan time.Time
		if len(running) > 0 {
			next = time.After(s.checkRollouts(ctx, running))
		}
		select {
		case <-ctx.Done():
			return
		case <-s.rolloutsChanged:
		case <-next:
		}
	}
}

// checkRollouts returns the delay until the next check.
func (s *Service) checkRollouts(ctx context.Context, rows []control.Row[record]) time.Duration {
	var cost time.Duration
	for _, row := range rows {
		if !s.config.IsAuthoritative() {
			break
		}
		start := time.Now()
		next, action, detail := row.Value.planStep(s.countPhases(row))
		if cost += time.Since(start); action == "" {
			continue
		}
		detail = fmt.Sprintf("rollout %s of %s: %s", row.Name, next.Version, detail)
		if _, err := s.config.Store.Commit(ctx, rolloutSchema.PutOp(row.Name, next).IfRevision(row.Revision)); err == nil {
			s.config.RecordEvent(action, detail)
			s.config.Logger.Info("a rollout has taken a step", "action", action, "detail", detail)
		} else if !errors.Is(err, control.ErrConflict) && ctx.Err() == nil {
			s.config.Logger.Warn("a rollout cannot take its next step", "action", action, "detail", detail, "error", err)
		}
	}
	return min(max(checkDutyRatio*cost, minCheckInterval), maxCheckInterval)
}

// ListRollouts returns the rollouts, the latest first, by this node's own table of statuses.
func (s *Service) ListRollouts() []client.Rollout {
	rollouts := []client.Rollout{}
	for _, row := range slices.Backward(s.listRows()) {
		counts, _ := s.countPhases(row)
		rollouts = append(rollouts, row.Value.describe(row.Name, counts))
	}
	return rollouts
}

// ListStopped returns the IDs of the rollouts that have stopped themselves.
func (s *Service) ListStopped() (ids []string) {
	for _, row := range s.rollouts.Rows() {
		if row.Value.State == client.RolloutStopped {
			ids = append(ids, row.Name)
		}
	}
	return ids
}

// ListCameras returns the cameras of a rollout that are in phase, or all for "". The failed ones come first.
func (s *Service) ListCameras(id string, phase client.UpgradePhase) ([]client.RolloutCamera, error) {
	row, err := s.findRollout(id)
	if err != nil {
		return nil, err
	}
	failed, others := []client.RolloutCamera{}, []client.RolloutCamera{}
	s.forEachCamera(row, len(row.Value.Cameras), func(camera client.RolloutCamera) {
		switch {
		case phase != "" && camera.Phase != phase:
		case camera.Phase == client.UpgradeFailed:
			failed = append(failed, camera)
		default:
			others = append(others, camera)
		}
	})
	return append(failed, others...), nil
}
