package agent

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// contactTimeout is how long the agent tries to connect before it says that it cannot.
	contactTimeout    = 5 * time.Second
	repeatLogInterval = time.Minute
	// A node may refuse a key that it has not yet learned, so refusals are final only after a second.
	finalRefusalCount = 4
)

func (c *camera) buildStatus(now media.Instant) control.Status {
	current := c.core.Status(now)
	status := control.Status{
		Name:             c.config.Name,
		SendErrors:       map[string]string{},
		Camera:           current.Camera,
		Connected:        current.Connected,
		Epoch:            current.Session.Epoch,
		Provisional:      current.Session.Provisional,
		ReceivingVideo:   now < c.videoUntil,
		SourceError:      current.Details.SourceError,
		LowSourceError:   current.Details.LowSourceError,
		AudioError:       current.Details.AudioError,
		AgentStatus:      current.AgentStatus,
		WithheldFrames:   current.Spool.WithheldFrames,
		UnreadableFrames: current.Spool.UnreadableFrames,
		SpoolBytes:       current.Spool.DiskBytes,
		SpoolLimitBytes:  current.Spool.LimitBytes,
		OrphanedSpools:   c.orphanedSpools,
		Speaker:          c.core.GetSpeaker(now),
		Alerts:           describeAlerts(c.core.ListAlerts()),
		UploadState:      describeUpload(&current.AgentStatus),
	}
	if current.Refusal != nil && c.refusalCount >= finalRefusalCount {
		status.Refusal = current.Refusal.Error()
	}
	if current.Spool.DiskError != nil {
		status.SpoolError = current.Spool.DiskError.Error()
	}
	if current.RefusedFrames > 0 {
		status.FrameRefusal = current.FrameRefusal.String()
	}
	c.reportRoutes(now, &status)
	return status
}

func describeUpload(status *wire.AgentStatus) control.UploadState {
	state := control.UploadState{Deferral: status.Upload.Deferral.String(), Override: status.Upload.Override.String(), IsIdle: status.Upload.IsIdle}
	for _, request := range status.Upload.Requests {
		state.RequestedBytes += int64(request.RemainingKiB) << 10
	}
	for index, budget := range status.Upload.Budgets {
		if budget.LimitBytes > 0 {
			state.Budgets = append(state.Budgets, control.ModemBudget{Name: status.Modems[index].Name, UsedBytes: budget.UsedBytes, LimitBytes: budget.LimitBytes})
		}
	}
	return state
}

// checkFinished reports whether the source never worked, or has ended and nothing more can be uploaded.
func (c *camera) checkFinished(status control.Status) (bool, error) {
	switch {
	case !c.sourceEnded:
		return false, nil
	case c.sourceError != nil && c.videoUntil == 0:
		return true, nil
	case status.Refusal != "":
		return true, fmt.Errorf("%s; %d frames stay in the spool %q", status.Refusal, status.BacklogFrames, c.spoolDirectory)
	case status.BacklogFrames > 0 && status.Upload.Deferral != 0 && status.Upload.Override <= wire.OverrideAge && !c.hasPlayedFile:
		// Nothing is recorded until the agent is started again, so it does not wait for an upload that may be a day away.
		return true, fmt.Errorf("the source has ended, and the upload policy or a modem's budget defers %d frames; they stay in the spool %q for the next run",
			status.BacklogFrames, c.spoolDirectory)
	case status.BacklogFrames > uint64(status.WithheldFrames+status.UnreadableFrames)+status.RefusedFrames:
		return false, nil
	case status.UnreadableFrames > 0:
		return true, fmt.Errorf("%d frames that cannot be read stay in the spool %q: %s", status.UnreadableFrames, c.spoolDirectory, status.SpoolError)
	case status.WithheldFrames > 0:
		return true, fmt.Errorf("%d frames that may follow the revocation stay in the spool %q until a supervisor approves them",
			status.WithheldFrames, c.spoolDirectory)
	case status.RefusedFrames > 0:
		return true, fmt.Errorf("%d frames that the cluster refused (%s) stay in the spool %q",
			status.RefusedFrames, status.FrameRefusal, c.spoolDirectory)
	case c.core.GetScanError() != nil:
		return true, fmt.Errorf("frames may stay in the spool %q, a part of which could not be read: %w", c.spoolDirectory, c.core.GetScanError())
	case status.LostFrames > 0:
		return true, fmt.Errorf("%d frames were too large or were lost in the spool %q; all others are acknowledged", status.LostFrames, c.spoolDirectory)
	default:
		return true, nil
	}
}

// flushFinalStatus reports whether the cluster has the status of a camera that has finished, or cannot get it.
// With an earlier one, the timeline would expect an upload for ever.
func (c *camera) flushFinalStatus(now media.Instant, status control.Status) bool {
	c.finishedAt = cmp.Or(c.finishedAt, now)
	return !status.Connected || c.core.FlushStatus(c.finishedAt)
}

// statusReporter logs each condition when it begins, and lasting ones once a minute.
type statusReporter struct {
	logger           *slog.Logger
	previous         control.Status
	nextOfflineLogAt media.Instant
	nextLossLogAt    media.Instant
	loggedLostFrames uint64
}

func newStatusReporter(now media.Instant) *statusReporter {
	return &statusReporter{nextOfflineLogAt: now.Add(contactTimeout)}
}

func (r *statusReporter) logChanges(now media.Instant, status control.Status) {
	r.logConnection(now, status)
	r.logSpool(now, status)
	r.logUpload(status)
	r.previous = status
}

func (r *statusReporter) logConnection(now media.Instant, status control.Status) {
	switch {
	case status.Connected:
		if r.nextOfflineLogAt = now.Add(contactTimeout); !r.previous.Connected || status.Epoch != r.previous.Epoch {
			r.logger.Info("connected to the cluster", "camera", status.Camera, "epoch", status.Epoch, "backlog_frames", status.BacklogFrames)
		}
	case status.Refusal != "" && (status.Refusal != r.previous.Refusal || now >= r.nextOfflineLogAt):
		r.logger.Error("the cluster refuses this camera; frames stay in the spool", "reason", status.Refusal, "camera", status.Camera)
		r.nextOfflineLogAt = now.Add(repeatLogInterval)
	case now >= r.nextOfflineLogAt:
		r.logger.Warn("no node answers; frames stay in the spool", "backlog_frames", status.BacklogFrames, "send_errors", status.SendErrors)
		r.nextOfflineLogAt = now.Add(repeatLogInterval)
	}
	if status.Provisional && !r.previous.Provisional {
		r.logger.Warn("another spool was enrolled with this key; footage is marked provisional until a supervisor approves this device")
	}
}

func (r *statusReporter) logUpload(status control.Status) {
	current, previous := status.UploadState, r.previous.UploadState
	// A stall of the modems that have room changes the deferral for a moment, so the budgets have their own line.
	if isOnDemand := current.Deferral == wire.DeferralPolicy.String(); isOnDemand != (previous.Deferral == wire.DeferralPolicy.String()) {
		r.logger.Info("the upload policy has changed", "on_demand", isOnDemand)
	}
	if current.Override != "" && current.Override != previous.Override {
		r.logger.Warn("deferred footage is uploaded over the metered modems", "reason", current.Override)
	}
	for _, budget := range current.Budgets {
		if budget.UsedBytes >= budget.LimitBytes && !slices.ContainsFunc(previous.Budgets, func(old control.ModemBudget) bool {
			return old.Name == budget.Name && old.UsedBytes >= old.LimitBytes
		}) {
			r.logger.Warn("a modem is past its monthly budget", "interface", budget.Name, "budget_bytes", budget.LimitBytes)
		}
	}
}

func (r *statusReporter) logSpool(now media.Instant, status control.Status) {
	if status.WithheldFrames > 0 && r.previous.WithheldFrames == 0 {
		r.logger.Warn("footage that may follow the revocation stays in the spool until a supervisor approves it")
	}
	if status.FrameRefusal != "" && status.FrameRefusal != r.previous.FrameRefusal {
		r.logger.Error("the cluster refuses some frames, which stay in the spool", "reason", status.FrameRefusal)
	}
	if status.SpoolError != "" && r.previous.SpoolError == "" {
		r.logger.Error("the spool's disk is failing; live video continues from memory", "error", status.SpoolError)
	}
	if (status.SpoolFull || status.LostFrames > r.loggedLostFrames) && now >= r.nextLossLogAt {
		r.logger.Error("the spool cannot keep every frame", "spool_full", status.SpoolFull, "lost_frames", status.LostFrames, "spool_bytes", status.SpoolBytes)
		r.loggedLostFrames, r.nextLossLogAt = status.LostFrames, now.Add(repeatLogInterval)
	}
}
