package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"time"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/diagnosis"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/agent/upgrade"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/wire"
)

// videoAckTimeout is the time without a durable ack of video after which a camera that defers nothing does not stream.
const videoAckTimeout = 5 * time.Second

// cameraUpgrade is the part of a camera that upgrades use.
type cameraUpgrade struct {
	offer    release.Offer
	revision uint64
	// acknowledgedUntil is videoAckTimeout after the latest durable ack of main video.
	acknowledgedUntil media.Instant
}

func (u *cameraUpgrade) noteDurable(now media.Instant, frame core.FrameID, _ media.Sequence, _ media.Epoch) {
	if frame.Series == media.SeriesMain {
		u.acknowledgedUntil = now.Add(videoAckTimeout)
	}
}

// upgradeHost is the upgrade.Agent of an event loop. One process serves all cameras of a vehicle, so an offer to any of them counts.
type upgradeHost struct {
	loop *eventLoop
	// report belongs to the event loop.
	report []byte
}

// startUpgrades precedes processEvents, which it makes return upgrade.ErrSwitch for the trial of a release.
func (l *eventLoop) startUpgrades(ctx context.Context) {
	if l.config.Upgrader == nil {
		return
	}
	host := &upgradeHost{loop: l}
	l.config.Upgrader.SetLogger(l.config.Logger)
	l.management.HandleTopic(wire.TopicUpgrade, host.handleOffer)
	l.goroutines.Go(func() {
		if err := l.config.Upgrader.Run(ctx, host); errors.Is(err, upgrade.ErrSwitch) {
			l.postEvent(ctx, func(media.Instant) { l.err = errors.Join(l.err, err) })
		}
	})
}

func (h *upgradeHost) handleOffer(c *camera, _ media.Instant, revision uint64, document []byte) {
	c.upgrade.offer, c.upgrade.revision = release.ParseOffer(document), revision
	h.publishState()
}

// publishState gives the Upgrader the newest offer, and the cluster the progress.
func (h *upgradeHost) publishState() {
	var newest release.Offer
	for _, c := range h.loop.cameras {
		if c.upgrade.offer.Version.IsNewerThan(newest.Version) {
			newest = c.upgrade.offer
		}
		c.core.SetReport(wire.TopicUpgrade, wire.TopicReport{Revision: c.upgrade.revision, Data: h.report})
	}
	h.loop.config.Upgrader.SetOffer(newest)
}

func (h *upgradeHost) ReportProgress(ctx context.Context, progress release.Progress) {
	progress.Detail = string(diagnosis.Redact([]byte(progress.Detail))) // It may quote an error of another release.
	_ = h.loop.callInLoop(ctx, func(media.Instant) error {              // The Upgrader checks ctx.
		if h.report = nil; progress != (release.Progress{}) {
			h.report = progress.Encode()
		}
		h.publishState()
		return nil
	})
}

func (h *upgradeHost) ReadHealth(ctx context.Context) (upgrade.Health, error) {
	health := upgrade.Health{Levels: upgrade.Levels{}}
	err := h.loop.callInLoop(ctx, func(now media.Instant) error {
		for _, c := range h.loop.cameras {
			c.addHealth(now, &health)
		}
		if h.loop.remote.isOnTrial() {
			health.Obstacle = "a change of settings is on trial"
		}
		h.publishState() // A reload may have removed the camera that has the offer.
		return nil
	})
	if err != nil { // The loop may still be writing health.
		return upgrade.Health{}, err
	}
	return health, nil
}

func (c *camera) addHealth(now media.Instant, health *upgrade.Health) {
	status, level := c.buildStatus(now), upgrade.LevelOffline
	isRecording := status.ReceivingVideo && status.SpoolError == ""
	if !isRecording {
		health.NotRecording = append(health.NotRecording, status.Camera)
	}
	if status.Connected {
		level = upgrade.LevelConnected
		if isRecording && (now < c.upgrade.acknowledgedUntil || status.Upload.Deferral != 0) {
			level = upgrade.LevelStreaming
		}
		if c.core.IsWatched() || status.Speaker != "" {
			health.IsInUse, health.IsStreamInUse = true, health.IsStreamInUse || level == upgrade.LevelStreaming
		}
		health.HasUnmeteredLink = health.HasUnmeteredLink || c.core.HasUnmeteredPath()
	}
	health.Levels[status.Camera] = level
	if count := len(status.Alerts); count > 0 && status.Alerts[count-1].State == control.AlertQueued {
		health.Obstacle = "an alert has not reached the cluster"
	}
	if status.SpoolError != "" || status.SpoolFull {
		health.Obstacle = "a spool is full or failing, so frames that are only in memory would be lost"
	}
}

// listSources returns the sources in effect. With isWorkingOnly, it omits those of the cameras that have no video.
func (h *upgradeHost) listSources(ctx context.Context, isWorkingOnly bool) ([]source.Config, error) {
	var sources []source.Config
	err := h.loop.callInLoop(ctx, func(now media.Instant) error {
		for _, c := range h.loop.cameras {
			if !isWorkingOnly || now < c.videoUntil {
				sources = append(sources, source.Config{Location: c.config.Source, Loop: c.config.Loop})
			}
			if !isWorkingOnly {
				sources = append(sources, source.Config{Location: c.config.LowSource, Loop: c.config.Loop})
			}
		}
		return nil
	})
	if err != nil { // The loop may still be writing sources.
		return nil, err
	}
	return sources, nil
}

func (h *upgradeHost) CheckRestartable(ctx context.Context) error {
	sources, err := h.listSources(ctx, false)
	for _, settings := range sources {
		if settings.Location == "-" {
			return errors.New("a source is standard input, which a new process cannot continue; use a named pipe")
		} else if info, err := os.Stat(settings.Location); err == nil && info.Mode().IsRegular() && !settings.Loop {
			return errors.New("a source is a file, which a new process would record again")
		}
	}
	return err
}

func (h *upgradeHost) CheckConfiguration(ctx context.Context) error {
	stored, err := h.loop.config.LoadVehicle()
	if err != nil {
		return fmt.Errorf("the agent could not start again: %w", err)
	} else if !reflect.DeepEqual(stored, h.loop.remote.getLocal()) {
		return errors.New("the vehicle's file or key has changed since it was loaded; reload the agent, or undo the change")
	}
	sources, err := h.listSources(ctx, true)
	for _, settings := range sources {
		if err := source.CheckLocation(settings); err != nil {
			return fmt.Errorf("the agent could not start again: %w", err)
		}
	}
	return err
}

func (h *upgradeHost) Download(ctx context.Context, version release.Version, offset int64, allowsMetered bool, output io.Writer) error {
	carriers := make(chan *camera, 1)
	err := h.loop.callInLoop(ctx, func(now media.Instant) error {
		for _, c := range h.loop.cameras {
			if c.upgrade.offer.Version == version && c.core.Status(now).Connected {
				carriers <- c
				return nil
			}
		}
		return fmt.Errorf("no camera that is offered %s is connected", version)
	})
	if err != nil {
		return err
	}
	return (<-carriers).download(ctx, release.FilePrefix+release.FormatFileName(version, release.LocalPlatform), offset, !allowsMetered, output)
}
