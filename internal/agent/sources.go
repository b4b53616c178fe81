package agent

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
)

const (
	// maxRestartDuration covers the reopening of a source and the wait for its keyframe. A longer gap may include a pause.
	maxRestartDuration = 6 * time.Second
	// A source that stops waits spoolIdleTimeout for a spool that does not write, and spoolWriteTimeout for one that does.
	spoolIdleTimeout  = 3 * time.Second
	spoolWriteTimeout = 30 * time.Second
	spoolPollInterval = 10 * time.Millisecond
)

// trackState is what a source shows about the capture of one track.
type trackState int

const (
	// trackInactive is a track that is disabled, or whose input has ended.
	trackInactive trackState = iota
	// trackSilent is a track without recent frames. The camera may have paused, or its frames may not be arriving.
	trackSilent
	trackActive
)

// runningSource is a source that was started with settings. It may have ended since.
type runningSource struct {
	*task
	settings source.Config
}

// buildSourceSettings returns what the configuration says about the source of videoTrack.
func buildSourceSettings(camera config.Camera, modems []config.Modem, videoTrack media.Track) source.Config {
	settings := source.Config{Location: camera.Source, Loop: camera.Loop, NoAudio: camera.NoAudio}
	if videoTrack == media.TrackLowVideo {
		settings.Location, settings.NoAudio = camera.LowSource, true
	}
	if strings.Contains(settings.Location, "://") { // A file or a pipe must not restart with the modems.
		for _, modem := range modems {
			settings.ModemInterfaces = append(settings.ModemInterfaces, modem.Interface)
		}
	}
	return settings
}

// takeObsoleteSources returns the sources whose settings differ in next. A main source that never worked is tried again.
func (c *camera) takeObsoleteSources(now media.Instant, next config.Camera, modems []config.Modem) (obsolete []*task) {
	for track, running := range c.sources {
		old, settings := running.settings, buildSourceSettings(next, modems, track)
		hasFailed := c.sourceEnded && (track == media.TrackLowVideo || c.videoUntil == 0)
		if !hasFailed && old.Location == settings.Location && old.Loop == settings.Loop && old.NoAudio == settings.NoAudio &&
			slices.Equal(old.ModemInterfaces, settings.ModemInterfaces) {
			continue
		}
		obsolete = append(obsolete, running.task)
		if delete(c.sources, track); track == media.TrackVideo {
			c.statesAtReload[media.TrackVideo] = c.getTrackState(now, media.TrackVideo, old)
			c.statesAtReload[media.TrackAudio] = c.getTrackState(now, media.TrackAudio, old)
		}
	}
	return obsolete
}

// getTrackState returns the state of track in the main source, which was started with settings.
func (c *camera) getTrackState(now media.Instant, track media.Track, settings source.Config) trackState {
	switch {
	case c.sourceEnded && c.sourceError == nil || track == media.TrackAudio && settings.NoAudio:
		return trackInactive
	case c.sourceEnded || c.core.IsPause(track, now.Sub(c.receivedAt[track])):
		return trackSilent
	default:
		return trackActive
	}
}

// startSources starts those of the camera's sources that are not running. The low one lasts as long as the main one.
func (c *camera) startSources(ctx context.Context) {
	for _, track := range []media.Track{media.TrackVideo, media.TrackLowVideo} {
		if _, isRunning := c.sources[track]; isRunning {
			continue
		}
		if c.core.SetSourceError(track, nil); track == media.TrackVideo {
			c.sourceEnded, c.sourceError, c.finishedAt = false, nil, 0
			c.core.SetSourceError(media.TrackAudio, nil)
		}
		settings, previousStates := buildSourceSettings(c.config, c.loop.config.Modems, track), c.statesAtReload
		if settings.Logger = c.logger; settings.Location != "" && !c.sourceEnded {
			c.sources[track] = runningSource{c.loop.startTask(ctx, func(ctx context.Context) { c.runSource(ctx, settings, track, previousStates) }), settings}
		}
	}
}

func (c *camera) runSource(ctx context.Context, settings source.Config, videoTrack media.Track, previousStates [media.TrackCount]trackState) {
	if err := c.readSource(ctx, settings, videoTrack, previousStates); ctx.Err() == nil {
		info, statError := os.Stat(settings.Location)
		c.loop.postEvent(ctx, func(media.Instant) { c.endSource(videoTrack, err, statError == nil && info.Mode().IsRegular()) })
	}
}

// readSource captures the pictures of a source as videoTrack. previousStates has the final track states of its predecessor.
func (c *camera) readSource(ctx context.Context, settings source.Config, videoTrack media.Track, previousStates [media.TrackCount]trackState) error {
	settings.Stdin, settings.Now = c.loop.config.Stdin, readClock
	if videoTrack == media.TrackVideo {
		sourceCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		backchannel := source.Config{Location: settings.Location, CheckAddress: settings.CheckAddress, Logger: settings.Logger}
		c.loop.postEvent(ctx, func(media.Instant) {
			c.speech.setSource(sourceCtx, backchannel)
		})
	}
	// A pipe or a file drops nothing before it is read, so the wait for its first frame is no evidence of a loss.
	isDiskWorking, canDropFrames := true, strings.Contains(settings.Location, "://")
	settings.Emit = func(frame source.Frame) error {
		if frame.Track == media.TrackVideo {
			frame.Track = videoTrack
		}
		if ctx.Err() != nil && isDiskWorking { // A source that stops emits all that it holds at once.
			isDiskWorking = c.waitForSpoolQueue(frame)
		}
		previousState := previousStates[frame.Track]
		previousStates[frame.Track] = trackInactive
		c.loop.events <- func(now media.Instant) { // also after ctx has ended
			isInterrupted := previousState == trackActive && frame.Captured.Sub(c.nextCaptureAt[frame.Track]) < maxRestartDuration
			frame.FollowsLoss = frame.FollowsLoss || canDropFrames && isInterrupted
			frame.MayFollowLoss = frame.MayFollowLoss || previousState != trackInactive
			c.captureFrame(now, frame)
		}
		return nil
	}
	settings.OnDiscard = func() { c.loop.postEvent(ctx, func(media.Instant) { c.core.CountDiscardedFrame(videoTrack) }) }
	onError := settings.OnError
	settings.OnError = func(err error) {
		if c.loop.postEvent(ctx, func(media.Instant) { c.core.SetSourceError(videoTrack, err) }); onError != nil {
			onError(err)
		}
	}
	if !settings.NoAudio {
		settings.OnAudioError = func(err error) {
			c.loop.postEvent(ctx, func(media.Instant) { c.core.SetSourceError(media.TrackAudio, err) })
		}
	}
	return source.Run(ctx, settings)
}

// waitForSpoolQueue waits until frame fits into the spool's memory, and reports whether it did before a timeout.
func (c *camera) waitForSpoolQueue(frame source.Frame) (hasRoom bool) {
	for start := readClock(); ; time.Sleep(spoolPollInterval) {
		var isWriting bool
		c.loop.runInLoop(func(now media.Instant) {
			hasRoom, isWriting = c.core.PollSpoolQueue(now, frame.Track, len(frame.Payload))
		})
		if waited := readClock().Sub(start); hasRoom || waited > spoolWriteTimeout || waited > spoolIdleTimeout && !isWriting {
			return hasRoom
		}
	}
}

func (c *camera) endSource(videoTrack media.Track, err error, isRegularFile bool) {
	if c.core.SetSourceError(videoTrack, err); videoTrack == media.TrackLowVideo {
		if err != nil {
			c.logger.Error("the low source has failed; the main video goes on", "error", err)
		}
		return
	}
	if low, exists := c.sources[media.TrackLowVideo]; exists {
		low.cancel()
	}
	c.sourceEnded, c.sourceError, c.hasPlayedFile = true, err, isRegularFile
	switch status := c.core.Status(readClock()); {
	case err != nil:
		c.logger.Error("the source has failed", "error", err)
	case status.Upload.Deferral != 0:
		c.logger.Info("the source has ended; its footage waits for an unmetered link, a request or upload_within, and --upload-only would send it now",
			"frames", status.BacklogFrames, "deferred_by", status.Upload.Deferral.String())
	default:
		c.logger.Info("the source has ended; waiting for acknowledgements", "frames", c.core.PendingFrames())
	}
}
