package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
)

const (
	// KeyPrefix precedes the ID of a rollout.
	KeyPrefix = "agent-rollouts/"
	// advancePercent of the cameras of the stages so far must have finished before the next stage begins. The rest may be parked.
	advancePercent = 80
)

// record is one rollout. It changes once for each stage, and never for a camera.
type record struct {
	Version release.Version     `json:"version"`
	State   client.RolloutState `json:"state"`
	Reason  string              `json:"reason,omitempty"`
	// Cameras is in the order of the stages. StageSizes has the index at which each stage ends, and Stage counts from 1.
	Cameras    []media.CameraID `json:"cameras"`
	StageSizes []int            `json:"stage_sizes"`
	Stage      int              `json:"stage"`
	// Attempt is that of the release.Offer.
	Attempt           uint64          `json:"attempt"`
	TrialSeconds      int             `json:"trial_s"`
	AllowsMetered     bool            `json:"allow_metered,omitempty"`
	MaxFailurePercent int             `json:"max_failure_percent"`
	StartedAt         media.Timestamp `json:"started_at"`
	StartedBy         string          `json:"started_by"`
	// FinalCounts is set when the rollout ends.
	FinalCounts phaseCounts `json:"final_counts,omitempty"`
}

type phaseCounts = map[client.UpgradePhase]int

var rolloutSchema = control.Schema[record]{Prefix: KeyPrefix, Version: 1}

func (r *record) hasEnded() bool {
	return r.State == client.RolloutComplete || r.State == client.RolloutCanceled
}

// listAdmitted returns the cameras of the stages so far.
func (r *record) listAdmitted() []media.CameraID { return r.Cameras[:r.StageSizes[r.Stage-1]] }

// findStage returns the stage of the camera at index.
func (r *record) findStage(index int) int {
	stageIndex, _ := slices.BinarySearch(r.StageSizes, index+1)
	return stageIndex + 1
}

// computeStageSizes gives each stage at least one camera, and drops those that would have none.
func computeStageSizes(percents []int, cameraCount int) (sizes []int) {
	for _, percent := range percents {
		sizes = append(sizes, (cameraCount*percent+99)/100)
	}
	return slices.Compact(append(sizes, cameraCount))
}

// Observation is what the cluster last heard from a camera's agent.
type Observation struct {
	Name        string
	IsConnected bool
	// Obstacle says why the agent can never answer, such as a revoked key.
	Obstacle string
	Version  release.Version
	Progress release.Progress
}

// classifyCamera returns the phase of an admitted camera, and its explanation.
func (r *record) classifyCamera(observed Observation) (client.UpgradePhase, string) {
	progress := observed.Progress
	// A release on trial reports its version before its phase, so the version alone proves nothing.
	isAnswer := progress.Version == r.Version &&
		(progress.Attempt == r.Attempt || progress.Phase == release.PhaseTrial || progress.Phase == release.PhaseUpgraded)
	switch {
	case isAnswer && (progress.Phase.IsFinal() || observed.Obstacle == "") && slices.Contains(client.ListUpgradePhases(), client.UpgradePhase(progress.Phase)):
		return client.UpgradePhase(progress.Phase), progress.Detail
	case observed.Version == r.Version && progress.Version != "" && progress.Version != r.Version: // It follows another offer only after its trial.
		return client.UpgradeUpgraded, ""
	case observed.Obstacle != "":
		return client.UpgradeSkipped, observed.Obstacle
	case observed.Version.IsNewerThan(r.Version):
		return client.UpgradeSkipped, fmt.Sprint("the agent runs the newer release ", observed.Version)
	}
	return client.UpgradePending, ""
}

// planStep returns the rollout after the step that counts call for, with the audit action and detail of that step, or no action.
func (r record) planStep(counts phaseCounts, failureExample string) (next record, action, detail string) {
	failedCount, admittedCount := counts[client.UpgradeFailed], len(r.listAdmitted())
	finishedCount, eligibleCount := counts[client.UpgradeUpgraded]+failedCount, admittedCount-counts[client.UpgradeSkipped]
	summary := fmt.Sprintf("%d upgraded, %d failed, %d skipped", counts[client.UpgradeUpgraded], failedCount, counts[client.UpgradeSkipped])
	switch {
	case r.State != client.RolloutRunning:
	case 100*failedCount > r.MaxFailurePercent*finishedCount:
		r.State = client.RolloutStopped
		r.Reason = fmt.Sprintf("%d of %d upgrades failed, more than %d%%; %s", failedCount, finishedCount, r.MaxFailurePercent, failureExample)
		return r, StopAction, r.Reason
	case r.Stage < len(r.StageSizes) && 100*finishedCount >= advancePercent*eligibleCount:
		r.Stage++
		return r, AdvanceAction, fmt.Sprintf("stage %d of %d, after %s", r.Stage, len(r.StageSizes), summary)
	case r.Stage == len(r.StageSizes) && finishedCount == eligibleCount:
		r.State, r.FinalCounts = client.RolloutComplete, counts
		return r, FinishAction, summary
	}
	return r, "", ""
}

func (r *record) describe(id string, counts phaseCounts) client.Rollout {
	return client.Rollout{
		ID: id, Version: string(r.Version), State: r.State, Reason: r.Reason, StageSizes: r.StageSizes, Stage: r.Stage, Counts: counts,
		TrialSeconds: r.TrialSeconds, AllowMetered: r.AllowsMetered, MaxFailurePercent: r.MaxFailurePercent, StartedAt: r.StartedAt, StartedBy: r.StartedBy,
	}
}

func compareStartTimes(a, b control.Row[record]) int {
	return cmp.Or(cmp.Compare(a.Value.StartedAt, b.Value.StartedAt), cmp.Compare(a.Name, b.Name))
}

// AdvanceForRestore pauses a running rollout, which the lost history may have stopped.
func AdvanceForRestore(entry control.Entry, _ time.Duration) (control.Entry, error) {
	row, err := rolloutSchema.DecodeEntry(entry)
	if err == nil && row.Value.State == client.RolloutRunning {
		row.Value.State, row.Value.Reason = client.RolloutPaused, "the cluster was restored"
		entry.Value = rolloutSchema.PutOp(row.Name, row.Value).Value
	}
	return entry, err
}
