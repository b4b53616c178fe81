package agent

import (
	"log/slog"
	"time"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
)

const (
	// contactTimeout is how long the agent tries to connect before it says that it cannot.
	contactTimeout    = 5 * time.Second
	repeatLogInterval = time.Minute
)

func (l *eventLoop) buildStatus(now media.Instant) control.Status {
	current := l.core.Status(now)
	status := control.Status{
		Camera:          current.Camera,
		Connected:       current.Connected,
		Epoch:           current.Session.Epoch,
		Provisional:     current.Session.Provisional,
		ReceivingVideo:  now < l.videoUntil,
		AgentStatus:     current.AgentStatus,
		WithheldFrames:  current.Spool.WithheldFrames,
		SpoolBytes:      current.Spool.DiskBytes,
		SpoolLimitBytes: current.Spool.LimitBytes,
	}
	if current.Refusal != nil && l.refusalCount >= finalRefusalCount {
		status.Refusal = current.Refusal.Error()
	}
	if current.Spool.DiskError != nil {
		status.SpoolError = current.Spool.DiskError.Error()
	}
	return status
}

// statusReporter logs each condition when it begins, and lasting ones once a minute.
type statusReporter struct {
	logger           *slog.Logger
	previous         control.Status
	nextOfflineLogAt media.Instant
	nextLossLogAt    media.Instant
	loggedLostFrames uint64
}

func newStatusReporter(logger *slog.Logger, now media.Instant) *statusReporter {
	return &statusReporter{logger: logger, nextOfflineLogAt: now.Add(contactTimeout)}
}

func (r *statusReporter) logChanges(now media.Instant, status control.Status) {
	r.logConnection(now, status)
	r.logSpool(now, status)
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
		r.logger.Warn("no node answers; frames stay in the spool", "backlog_frames", status.BacklogFrames)
		r.nextOfflineLogAt = now.Add(repeatLogInterval)
	}
	if status.Provisional && !r.previous.Provisional {
		r.logger.Warn("another spool was enrolled with this key; footage is marked provisional until a supervisor approves this device")
	}
}

func (r *statusReporter) logSpool(now media.Instant, status control.Status) {
	if status.WithheldFrames > 0 && r.previous.WithheldFrames == 0 {
		r.logger.Warn("footage that may follow the revocation stays in the spool until a supervisor approves it")
	}
	if status.SpoolError != "" && r.previous.SpoolError == "" {
		r.logger.Error("the spool's disk is failing; live video continues from memory", "error", status.SpoolError)
	}
	if (status.SpoolFull || status.LostFrames > r.loggedLostFrames) && now >= r.nextLossLogAt {
		r.logger.Error("the spool cannot keep every frame", "spool_full", status.SpoolFull, "lost_frames", status.LostFrames, "spool_bytes", status.SpoolBytes)
		r.loggedLostFrames, r.nextLossLogAt = status.LostFrames, now.Add(repeatLogInterval)
	}
}
