package source

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

// videoClockRate is the frequency of MPEG-TS and RTP video timestamps.
const videoClockRate = 90_000

// keyframeWarningCount is 10 s of video at 30 frames a second.
const keyframeWarningCount = 300

// timedFrame is a frame that has the source's timestamp and no capture time yet.
type timedFrame struct {
	Frame
	decodeTime time.Duration
	arrived    media.Instant
	// isFirst marks the first frame after the source was opened. Its decodeTime has a new origin.
	isFirst bool
	// isRecorded marks a frame from a file, and isPiped one from a pipe, which may carry a file.
	isRecorded, isPiped bool
}

// stream receives the access units of one opening of a source.
type stream struct {
	now                 func() media.Instant
	queue               chan<- timedFrame
	logger              *slog.Logger
	onError             func(error)
	isRecorded, isPiped bool

	normalizer      h264.Normalizer
	accessUnitCount int
	frameCount      int
	damageLoggedAt  time.Time
	watchdog        *time.Timer
}

// writeAccessUnit queues the frame that units make, if they make one.
func (s *stream) writeAccessUnit(ctx context.Context, units [][]byte, decodeTime, presentationTime time.Duration) error {
	payload, isKeyframe := s.buildPayload(units)
	if payload == nil {
		return nil
	}
	return s.writeFrame(ctx, Frame{PresentationOffset: presentationTime - decodeTime, Keyframe: isKeyframe, Payload: payload}, decodeTime)
}

func (s *stream) writeFrame(ctx context.Context, frame Frame, decodeTime time.Duration) error {
	if s.frameCount++; s.frameCount == 1 && !s.isRecorded {
		s.logger.Info("receiving video")
		s.reportError(nil)
	}
	select {
	case s.queue <- timedFrame{frame, decodeTime, s.now(), s.frameCount == 1, s.isRecorded, s.isPiped}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *stream) reportError(err error) {
	if s.onError != nil {
		s.onError(err)
	}
}

func (s *stream) reportAudio(codec string) {
	s.logger.Info("the audio track is not recorded", "codec", codec)
}

// reportDamage logs, at most once in 10 s, that part of the input was lost or malformed.
func (s *stream) reportDamage(err error) {
	if time.Since(s.damageLoggedAt) > 10*time.Second {
		s.logger.Warn("skipped damaged input", "error", err)
		s.damageLoggedAt = time.Now()
	}
}

// convertTicks converts a timestamp without overflow.
func convertTicks(ticks, ticksPerSecond int64) time.Duration {
	return time.Duration(ticks/ticksPerSecond)*time.Second + time.Duration(ticks%ticksPerSecond)*time.Second/time.Duration(ticksPerSecond)
}

// watchFrames returns a context that ends when no access unit arrives for readTimeout. A connection
// can outlive its encoder, or carry only audio.
func (s *stream) watchFrames(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	s.watchdog = time.AfterFunc(readTimeout, func() { cancel(fmt.Errorf("no video for %v", readTimeout)) })
	return ctx, func() {
		s.watchdog.Stop()
		cancel(nil)
	}
}

// buildPayload normalizes an access unit, and notes that the source is alive.
func (s *stream) buildPayload(units [][]byte) (payload []byte, isKeyframe bool) {
	if len(units) == 0 {
		return nil, false
	}
	if s.watchdog != nil {
		s.watchdog.Reset(readTimeout)
	}
	if s.accessUnitCount++; s.frameCount == 0 && s.accessUnitCount == keyframeWarningCount {
		s.logger.Warn("the video has had no keyframe with an SPS and a PPS; set the encoder's keyframe interval to 2 s")
	}
	return s.normalizer.Normalize(units)
}
