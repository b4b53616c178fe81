package rollout

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
)

const (
	// maxRolloutCount bounds the control state. A further rollout replaces the earliest that has ended.
	maxRolloutCount          = 16
	maxStageCount            = 10
	defaultMaxFailurePercent = 5
	// recentContactAge separates the cameras that will probably return soon from those that are out of service.
	recentContactAge = 24 * time.Hour
)

var defaultStagePercents = []int{1, 10, 50, 100}

// Candidate is a camera that a new rollout upgrades.
type Candidate struct {
	ID          media.CameraID
	State       client.CameraState
	LastContact media.Timestamp
}

// orderCandidates puts the cameras first that can finish a trial soonest. Equal ones are shuffled, so a stage samples all groups and devices.
func orderCandidates(candidates []Candidate, now media.Timestamp) (cameras []media.CameraID) {
	getRank := func(candidate Candidate) int {
		switch {
		case candidate.State == client.CameraLive || candidate.State == client.CameraStandby:
			return 0
		case candidate.State.IsConnected():
			return 1
		case now.Sub(candidate.LastContact) < recentContactAge:
			return 2
		}
		return 3
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b Candidate) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, candidate := range candidates {
		cameras = append(cameras, candidate.ID)
	}
	return cameras
}

// ValidateRequest returns the error that StartRollout would for any cameras.
func (s *Service) ValidateRequest(ctx context.Context, request client.NewRollout) error {
	percents := request.StagePercents
	for index, percent := range percents {
		if len(percents) > maxStageCount || percent < 1 || percent > 100 || index > 0 && percent <= percents[index-1] {
			return apierror.Errorf(apierror.Invalid, "stage_percents %.100s is not a rising list of at most %d numbers from 1 to 100", fmt.Sprint(percents), maxStageCount)
		}
	}
	minSeconds, maxSeconds := int(release.MinTrialDuration.Seconds()), int(release.MaxTrialDuration.Seconds())
	if seconds := request.TrialSeconds; seconds != 0 && (seconds < minSeconds || seconds > maxSeconds) {
		return apierror.Errorf(apierror.Invalid, "trial_s %d is not from %d to %d", seconds, minSeconds, maxSeconds)
	}
	if err := cmp.Or(new(record).applyOptions(request.RolloutOptions), s.config.Store.Sync(ctx)); err != nil {
		return err
	}
	_, err := s.findRelease(request.Version)
	return err
}

func (s *Service) findRelease(version string) (control.Row[[]storedFile], error) {
	row, exists := s.releases.Get(version)
	if !exists {
		return row, apierror.Errorf(apierror.NotFound, "the cluster has no release %.64q", version)
	}
	return row, nil
}

func (s *Service) findRollout(id string) (control.Row[record], error) {
	row, exists := s.rollouts.Get(id)
	if !exists {
		return row, apierror.Errorf(apierror.NotFound, "no rollout has the ID %.64q", id)
	}
	return row, nil
}

func (r *record) applyOptions(options client.RolloutOptions) error {
	if percent := options.MaxFailurePercent; percent != nil {
		if r.MaxFailurePercent = *percent; *percent < 0 || *percent > 100 {
			return apierror.Errorf(apierror.Invalid, "max_failure_percent %d is not from 0 to 100", *percent)
		}
	}
	if options.AllowMetered != nil {
		r.AllowsMetered = *options.AllowMetered
	}
	return nil
}

// StartRollout begins the first stage. request has passed ValidateRequest, and candidates is not empty.
func (s *Service) StartRollout(ctx context.Context, request client.NewRollout, candidates []Candidate, actor string) (client.Rollout, error) {
	if len(request.StagePercents) == 0 {
		request.StagePercents = defaultStagePercents
	}
	id, now := fmt.Sprintf("%08x", rand.Uint32()), s.config.Now()
	rollout := record{
		Version: release.Version(request.Version), State: client.RolloutRunning, Cameras: orderCandidates(candidates, now),
		StageSizes: computeStageSizes(request.StagePercents, len(candidates)), Stage: 1, Attempt: rand.Uint64(),
		TrialSeconds: cmp.Or(request.TrialSeconds, int(release.DefaultTrialDuration.Seconds())), MaxFailurePercent: defaultMaxFailurePercent,
		StartedAt: now, StartedBy: actor,
	}
	if err := rollout.applyOptions(request.RolloutOptions); err != nil {
		return client.Rollout{}, err
	}
	err := s.commitPlan(ctx, func() ([]control.Op, error) {
		files, err := s.findRelease(request.Version)
		rows := s.listRows()
		if len(rows) > 0 { // The start times order the rollouts, and two nodes' clocks may differ.
			rollout.StartedAt = max(now, rows[len(rows)-1].Value.StartedAt+1)
		}
		ops := []control.Op{rolloutSchema.PutOp(id, rollout).IfRevision(0), control.Check(releaseSchema.Key(request.Version), files.Revision)}
		if err == nil && len(rows) >= maxRolloutCount {
			index := slices.IndexFunc(rows, func(row control.Row[record]) bool { return row.Value.hasEnded() })
			if index < 0 {
				return nil, apierror.Errorf(apierror.Conflict, "the limit of %d rollouts have not ended; cancel one first", maxRolloutCount)
			}
			ops = append(ops, rolloutSchema.DeleteOp(rows[index].Name).IfRevision(rows[index].Revision))
		}
		return ops, err
	})
	counts := phaseCounts{client.UpgradePending: rollout.StageSizes[0]}
	if scheduledCount := len(candidates) - rollout.StageSizes[0]; scheduledCount > 0 {
		counts[client.UpgradeScheduled] = scheduledCount
	}
	return rollout.describe(id, counts), err
}

// changeRollout applies change to a rollout that has not ended, and returns its description for the audit log.
func (s *Service) changeRollout(ctx context.Context, id string, change func(*control.Row[record]) error) (description string, err error) {
	err = s.commitPlan(ctx, func() ([]control.Op, error) {
		row, err := s.findRollout(id)
		if err != nil {
			return nil, err
		} else if row.Value.hasEnded() {
			return nil, apierror.Errorf(apierror.Conflict, "rollout %s is %s; start a new one", id, row.Value.State)
		}
		err = change(&row)
		description = FormatRollout(row.Value.describe(id, nil))
		return []control.Op{rolloutSchema.PutOp(id, row.Value).IfRevision(row.Revision)}, err
	})
	return description, err
}

// FormatRollout describes the settings of a rollout for the audit log.
func FormatRollout(r client.Rollout) string {
	return fmt.Sprintf("rollout %s of %s: stage %d of %v cameras, trial %d s, at most %d%% failures, metered links allowed: %t",
		r.ID, r.Version, r.Stage, r.StageSizes, r.TrialSeconds, r.MaxFailurePercent, r.AllowMetered)
}

// PauseRollout withdraws the offers. A rollout that has stopped itself stays so.
func (s *Service) PauseRollout(ctx context.Context, id, actor string) (string, error) {
	return s.changeRollout(ctx, id, func(row *control.Row[record]) error {
		if row.Value.State == client.RolloutRunning {
			row.Value.State, row.Value.Reason = client.RolloutPaused, "paused by "+actor
		}
		return nil
	})
}

// ResumeRollout applies options and makes the offers again. After a stop, the agents that have failed try again.
func (s *Service) ResumeRollout(ctx context.Context, id string, options client.RolloutOptions) (string, error) {
	return s.changeRollout(ctx, id, func(row *control.Row[record]) error {
		if row.Value.State == client.RolloutStopped {
			row.Value.Attempt = rand.Uint64()
		}
		row.Value.State, row.Value.Reason = client.RolloutRunning, ""
		return row.Value.applyOptions(options)
	})
}

// AdvanceRollout begins the next stage of a running rollout.
func (s *Service) AdvanceRollout(ctx context.Context, id string) (string, error) {
	return s.changeRollout(ctx, id, func(row *control.Row[record]) error {
		if rollout := &row.Value; rollout.State != client.RolloutRunning {
			return apierror.Errorf(apierror.Conflict, "rollout %s is %s; resume it first", id, rollout.State)
		} else if rollout.Stage == len(rollout.StageSizes) {
			return apierror.Errorf(apierror.Conflict, "rollout %s is in its last stage", id)
		}
		row.Value.Stage++
		return nil
	})
}

// CancelRollout ends a rollout, and keeps its counts by this node's own table of statuses.
func (s *Service) CancelRollout(ctx context.Context, id string) (string, error) {
	return s.changeRollout(ctx, id, func(row *control.Row[record]) error {
		row.Value.FinalCounts, _ = s.countPhases(*row)
		if row.Value.State != client.RolloutStopped {
			row.Value.Reason = ""
		}
		row.Value.State = client.RolloutCanceled
		return nil
	})
}
