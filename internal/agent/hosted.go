package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
)

// HostedConfig configures a HostedCamera.
type HostedConfig struct {
	// Key is the stream key in its text form.
	Key            string
	SpoolDirectory string
	// SpoolLimit has the meaning that it has for spool.NewBudget.
	SpoolLimit int64
	Version    string
	// OnRefusal is called for each handshake that the cluster refuses. It must not block.
	OnRefusal func()
	Logger    *slog.Logger
}

// HostedCamera is the agent of one camera in a process whose cameras come and go. It has an event loop of its own, so that an
// event costs the same with any number of cameras. Its methods are safe for concurrent use, except that Close must come last.
type HostedCamera struct {
	camera *camera
	// ctx ends with the event loop.
	ctx       context.Context
	cancel    context.CancelFunc
	goroutine sync.WaitGroup
	// hasCaptured belongs to the event loop.
	hasCaptured bool
}

// HostedStatus is the state of a HostedCamera.
type HostedStatus struct {
	BacklogBytes, BacklogFrames uint64
	// StuckFrames is the part of BacklogFrames that is withheld, refused or unreadable.
	StuckFrames uint64
	IsConnected bool
	// IsFinished says that no source is running, that the backlog is empty, and that the cluster knows it or cannot be told.
	IsFinished bool
}

// OpenHostedCamera opens the spool and starts to upload it.
func OpenHostedCamera(settings HostedConfig) (*HostedCamera, error) {
	key, err := core.ParseKey(settings.Key)
	if err != nil {
		return nil, err
	}
	loop := &eventLoop{
		config:    Config{UploadOnly: true, SpoolDirectory: settings.SpoolDirectory, Version: settings.Version, Logger: settings.Logger},
		events:    make(chan func(media.Instant), eventsPerCamera),
		diskJobs:  make(chan func(media.Instant)),
		budget:    spool.NewBudget(settings.SpoolLimit),
		modems:    []*bond.Modem{bond.NewModem(bond.ModemConfig{})},
		onRefusal: settings.OnRefusal,
	}
	loop.config.Modems, loop.config.DSCP = []config.Modem{{}}, config.DefaultDSCP
	c, err := loop.openCamera(config.Camera{Key: settings.Key, MaxBitrateKbps: config.DefaultMaxBitrateKbps}, key)
	if err != nil {
		return nil, err
	}
	loop.cameras, c.sourceEnded = []*camera{c}, false // The host decides when the camera has finished.
	h := &HostedCamera{camera: c}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.applyConfig(readClock())
	c.startModems(h.ctx)
	h.goroutine.Go(func() {
		defer h.cancel()
		_ = loop.processEvents(h.ctx) // GetStatus returns loop.err.
	})
	return h, nil
}

// GetSpoolID returns the identity with which the camera connects.
func (h *HostedCamera) GetSpoolID() (id media.SpoolID) {
	h.runInLoop(func(media.Instant) { id = h.camera.core.SpoolID() })
	return id
}

// runInLoop does nothing once the loop has failed.
func (h *HostedCamera) runInLoop(function func(media.Instant)) {
	_ = h.camera.loop.callInLoop(h.ctx, func(now media.Instant) error {
		function(now)
		return nil
	})
}

// Reconfigure replaces the stream key and the source delay. The frames of the spool remain.
func (h *HostedCamera) Reconfigure(key string, delay media.SourceDelay) {
	h.runInLoop(func(now media.Instant) {
		h.camera.config.Key, h.camera.config.SourceDelay = key, delay
		h.applyConfig(now)
	})
}

func (h *HostedCamera) applyConfig(now media.Instant) {
	c := h.camera
	c.core.SetSourceEnded(c.loop.config.UploadOnly)
	c.loop.err = errors.Join(c.loop.err, c.core.Reconfigure(now, c.buildSharedCoreConfig()))
}

// RetryHandshake connects at once if the cluster has refused the latest handshake.
func (h *HostedCamera) RetryHandshake() {
	h.runInLoop(h.camera.core.RetryHandshake)
}

// Capture runs the source of settings until it ends or ctx does. It fills in the callbacks and the logger, and calls
// settings.OnError too. Only one call may run at a time. Between calls, the whole backlog is uploaded under any upload policy.
func (h *HostedCamera) Capture(ctx context.Context, settings source.Config) error {
	c, result := h.camera, make(chan error, 1)
	err := c.loop.callInLoop(h.ctx, func(now media.Instant) error {
		var previousStates [media.TrackCount]trackState
		if h.hasCaptured {
			previousStates[media.TrackVideo], previousStates[media.TrackAudio] = trackSilent, trackSilent
		}
		h.hasCaptured, c.loop.config.UploadOnly, settings.Logger = true, false, c.logger
		h.applyConfig(now)
		c.core.SetSourceError(media.TrackVideo, nil)
		c.loop.startTask(ctx, func(ctx context.Context) { result <- c.readSource(ctx, settings, media.TrackVideo, previousStates) })
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case err = <-result:
	case <-h.ctx.Done():
		return errors.New("the camera's agent has failed")
	}
	h.runInLoop(func(now media.Instant) {
		c.loop.config.UploadOnly, c.finishedAt = true, 0
		h.applyConfig(now)
	})
	return err
}

// SetSourceError replaces the error that the cluster shows for the camera's source.
func (h *HostedCamera) SetSourceError(err error) {
	h.runInLoop(func(media.Instant) { h.camera.core.SetSourceError(media.TrackVideo, err) })
}

// CapturePosition records a fix.
func (h *HostedCamera) CapturePosition(position media.Position) {
	h.runInLoop(func(now media.Instant) {
		h.camera.captureSample(now, core.Sample{Track: media.TrackPosition, Captured: h.camera.datePosition(now), Payload: position.Append(nil)})
	})
}

// SetDelayUnknown tells the cluster whether the frames' ages omit the delay before this process.
func (h *HostedCamera) SetDelayUnknown(isUnknown bool) {
	h.runInLoop(func(media.Instant) { h.camera.core.SetDelayUnknown(isUnknown) })
}

// GetStatus fails only if the agent has failed for good.
func (h *HostedCamera) GetStatus() (hosted HostedStatus, err error) {
	c := h.camera
	err = c.loop.callInLoop(h.ctx, func(now media.Instant) error {
		status := c.buildStatus(now)
		hosted = HostedStatus{
			BacklogBytes: status.BacklogBytes, BacklogFrames: status.BacklogFrames, IsConnected: status.Connected,
			StuckFrames: uint64(status.WithheldFrames+status.UnreadableFrames) + status.RefusedFrames,
		}
		hosted.IsFinished = c.loop.config.UploadOnly && status.BacklogFrames == 0 && c.flushFinalStatus(now, status)
		return nil
	})
	if err != nil {
		h.goroutine.Wait()
		return HostedStatus{}, errors.Join(err, c.loop.err)
	}
	return hosted, nil
}

// Close writes what the spool holds in memory. The context of any Capture must have ended.
func (h *HostedCamera) Close() error {
	h.cancel()
	h.goroutine.Wait()
	h.camera.loop.drainEvents()
	return closeCameras(h.camera.loop.cameras)
}
