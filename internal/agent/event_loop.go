package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/gpsd"
	"example.com/fieldcam/internal/agent/modem"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
)

const (
	statusInterval        = 100 * time.Millisecond
	videoTimeout          = 3 * time.Second
	maxPositionBackdating = 500 * time.Millisecond
	// A node may refuse a key that it has not yet learned, so refusals are final only after a second.
	finalRefusalCount = 4
)

// eventLoop owns the Core. Other goroutines use only its channels and its config.
type eventLoop struct {
	config   Config
	events   chan func(now media.Instant)
	diskJobs chan *spool.Job // executed jobs
	control  *control.Server
	core     *core.Core
	modems   []*modem.Modem

	isDiskBusy   bool
	lastCaptured media.Instant
	videoUntil   media.Instant
	sourceEnded  bool
	sourceError  error
	refusalCount int
	err          error // ends the loop
}

func (l *eventLoop) postEvent(ctx context.Context, event func(media.Instant)) {
	select {
	case l.events <- event:
	case <-ctx.Done():
	}
}

func (l *eventLoop) processEvents(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	buffer := make([]byte, core.MaxDatagramSize)
	reporter := newStatusReporter(l.config.Logger, readClock())
	var nextStatusAt media.Instant
	for l.err == nil {
		select {
		case <-ctx.Done():
			l.config.Logger.Info("stopping; unacknowledged frames stay in the spool", "frames", l.core.PendingFrames())
			return nil
		case event := <-l.events:
			event(readClock())
		case job := <-l.diskJobs:
			l.isDiskBusy = false
			l.core.CompleteDiskJob(readClock(), job)
		case <-timer.C:
		}
		now := readClock()
		l.flushCore(now, buffer)
		if now >= nextStatusAt {
			nextStatusAt = now.Add(statusInterval)
			l.core.SetWallClock(readClock(), media.NewTimestamp(time.Now()))
			status := l.buildStatus(now)
			l.control.PublishStatus(status)
			reporter.logChanges(now, status)
			if isFinished, err := l.checkFinished(status); isFinished {
				return errors.Join(l.sourceError, err)
			}
		}
		timer.Reset(min(l.core.Deadline(), nextStatusAt).Sub(readClock()))
	}
	return l.err
}

// drainEvents applies what the other goroutines posted before they ended.
func (l *eventLoop) drainEvents() {
	for len(l.events) > 0 {
		(<-l.events)(readClock())
	}
	if l.isDiskBusy {
		l.core.CompleteDiskJob(readClock(), <-l.diskJobs)
	}
}

// flushCore passes the Core's output to the modems and the encoder.
func (l *eventLoop) flushCore(now media.Instant, buffer []byte) {
	for datagram, ok := l.core.NextDatagram(now, buffer); ok; datagram, ok = l.core.NextDatagram(now, buffer) {
		l.modems[datagram.Path].Send(datagram.Port, datagram.Address, datagram.Payload)
	}
	l.control.PublishCommand(control.EncoderCommand{BitrateKbps: l.core.BitrateTarget() / 1000, Keyframe: l.core.TakeKeyframeRequest()})
}

func (l *eventLoop) captureVideo(now media.Instant, frame source.Frame) {
	l.videoUntil = now.Add(videoTimeout)
	l.captureSample(now, core.Sample{
		Track: media.TrackVideo, Keyframe: frame.Keyframe, Captured: frame.Captured,
		PresentationOffset: frame.PresentationOffset, Payload: frame.Payload,
	})
}

func (l *eventLoop) capturePosition(now media.Instant, fix gpsd.Fix) {
	if !l.sourceEnded {
		l.core.SetGPSTime(now, media.NewTimestamp(fix.Time))
		l.captureSample(now, core.Sample{Track: media.TrackPosition, Captured: l.getPositionTime(now), Payload: fix.Append(nil)})
	}
}

// getPositionTime returns the capture time of a position. Video is dated slightly before it arrives, so
// while it flows a position takes the latest frame's time, and capture times rise with sequences.
func (l *eventLoop) getPositionTime(now media.Instant) media.Instant {
	if now.Sub(l.lastCaptured) < maxPositionBackdating {
		return l.lastCaptured
	}
	return now
}

func (l *eventLoop) captureSample(now media.Instant, sample core.Sample) {
	l.lastCaptured = sample.Captured
	if _, err := l.core.Capture(now, sample); errors.Is(err, core.ErrSampleSize) {
		l.config.Logger.Error("discarded a frame; lower the encoder's bitrate", "error", err)
	} else if err != nil {
		l.err = err
	}
}

// endSource ends the loop at once if the source never worked, and otherwise after the upload.
func (l *eventLoop) endSource(err error) {
	if l.sourceEnded, l.sourceError = true, err; l.videoUntil == 0 {
		l.err = err
		return
	}
	l.config.Logger.Info("the source has ended; waiting for acknowledgements", "frames", l.core.PendingFrames())
}

// checkFinished reports whether the source has ended and nothing more can be uploaded.
func (l *eventLoop) checkFinished(status control.Status) (bool, error) {
	switch {
	case !l.sourceEnded:
		return false, nil
	case status.Refusal != "":
		return true, fmt.Errorf("%s; %d frames stay in the spool %q", status.Refusal, status.BacklogFrames, l.config.SpoolDirectory)
	case status.BacklogFrames > uint64(status.WithheldFrames):
		return false, nil
	case status.WithheldFrames > 0:
		return true, fmt.Errorf("%d frames that may follow the revocation stay in the spool %q until a supervisor approves them", status.WithheldFrames, l.config.SpoolDirectory)
	case status.LostFrames > 0:
		return true, fmt.Errorf("%d frames were lost in the spool %q; all others are acknowledged", status.LostFrames, l.config.SpoolDirectory)
	default:
		l.config.Logger.Info("every frame is acknowledged")
		return true, nil
	}
}
