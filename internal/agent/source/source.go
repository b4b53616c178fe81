// Package source reads H.264, H.265 and audio from a camera or a file and dates each frame on the agent's clock.
//
// Run owns the goroutines that read the source, and one that calls Config.Emit. The RTMP sources of one port share a
// listener, whose goroutines end with the last of them. The package imports media, its video packages, preauth, source/rtmp and wait.
package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// readTimeout is how long a network source may be silent before it is reopened.
	readTimeout    = 5 * time.Second
	minReopenDelay = 100 * time.Millisecond
	maxReopenDelay = 2 * time.Second
	// queueLength is the number of frames between the reader and the timeline. A full queue blocks
	// the reader.
	queueLength = 16
)

// Frame is one picture or one audio packet.
type Frame struct {
	// Track is media.TrackVideo or media.TrackAudio, and defines the format of Payload.
	Track media.Track
	// Codec is that of a picture.
	Codec media.VideoCodec
	// Captured is the decoding timestamp on Config.Now's clock. It rises within each track.
	Captured           media.Instant
	PresentationOffset time.Duration
	Keyframe           bool
	// Damaged stands for media.FlagDamaged.
	Damaged bool
	// FollowsLoss is set if input was lost since the previous frame of the track, so the time between them is no pause.
	FollowsLoss bool
	// MayFollowLoss is set if nothing shows whether it was.
	MayFollowLoss bool
	// IsTimeEstimated is set if the arrival times did not show when the frame was captured.
	IsTimeEstimated bool
	// The frame may have been captured ExtraAge before Captured. Uncertainty is any further error.
	ExtraAge, Uncertainty time.Duration
	Payload               []byte
}

// Config configures Run.
type Config struct {
	// Location is an rtsp, rtsps, rtmp, srt or udp URL, the path of an MP4, MPEG-TS or Annex B file, or "-" for
	// MPEG-TS or Annex B on Stdin.
	Location string
	Stdin    io.Reader
	// Input, if set, replaces Location.
	Input *Input
	// CheckAddress, if set, may refuse each address to which an RTSP source connects, also after a redirect. The source then uses
	// only TCP, because a camera chooses the addresses of UDP and multicast.
	CheckAddress func(netip.Addr) error
	// Loop repeats a file for ever.
	Loop bool
	// NoAudio leaves the source's audio unread.
	NoAudio bool
	// ModemInterfaces names the network interfaces on which a source listens only if Location says so. An empty
	// name stands for the interfaces that have a default route.
	ModemInterfaces []string
	Now             func() media.Instant
	Emit            func(Frame) error
	// OnError, if set, receives the reason why the source gives no usable video, and nil once it does again. The
	// error holds no secret. Calls come from one goroutine.
	OnError func(error)
	// OnAudioError, if set, receives the reason why the recorded sound is wrong, and nil once it is not.
	OnAudioError func(error)
	// OnDiscard, if set, is called for each picture that exceeds media.MaxPayloadSize.
	OnDiscard func()
	Logger    *slog.Logger
}

// CodecError reports video that is neither H.264 nor H.265.
type CodecError struct{ Codec string }

func (e CodecError) Error() string {
	return fmt.Sprintf("the video codec is %s; set the encoder to H.264 or H.265", e.Codec)
}

var errNoVideo = errors.New("it has no video track")

// readFunc opens a source and passes its pictures and audio to a stream until it ends.
type readFunc func(context.Context, *stream) error

// Run emits the source's frames in real time. It reopens a network source or a named pipe that fails, and returns nil
// at the end of a file or of standard input.
func Run(ctx context.Context, config Config) error {
	resolved, err := resolveLocation(config)
	if err != nil {
		return fmt.Errorf("source %q: %w", resolved.name, err)
	}
	config.Logger = config.Logger.With("source", resolved.name)
	queue := make(chan *timedFrame, queueLength)
	group, ctx := errgroup.WithContext(ctx)
	emitterDone := make(chan struct{})
	s := newStream(config, func(frame *timedFrame) {
		// After a stop, only the reader of a pipe can have a backlog that exists nowhere else.
		if ctx.Err() != nil && (frame == nil || !frame.isPiped) {
			return
		}
		select {
		case queue <- frame:
		case <-emitterDone:
		}
	})
	var readError error
	group.Go(func() error {
		// The error must not cancel ctx, so that the frames before it are still emitted.
		defer close(queue)
		if resolved.isNetwork || resolved.isNamedPipe {
			readError = readAndReopen(ctx, resolved.read, s)
		} else {
			readError = readToEnd(ctx, resolved.read, s)
		}
		return nil
	})
	group.Go(func() error {
		defer close(emitterDone)
		return emitFrames(ctx, queue, config)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if readError != nil {
		return fmt.Errorf("source %q: %w", resolved.name, readError)
	}
	return nil
}

// readToEnd reads a file or a pipe once, or until ctx ends if Config.Loop is set.
func readToEnd(ctx context.Context, read readFunc, s *stream) error {
	for {
		err := read(ctx, s)
		if s.flushAudio(); err == nil && s.frameCount == 0 {
			err = errors.New("it ended before its first keyframe")
		}
		if err != nil && ctx.Err() == nil {
			s.setError(err)
		}
		if err != nil || !s.config.Loop {
			return err
		}
		s.input = input{}
	}
}

// readAndReopen calls read until ctx ends.
func readAndReopen(ctx context.Context, read readFunc, s *stream) error {
	var delay time.Duration
	for {
		err := read(ctx, s)
		if s.frameCount > 0 {
			delay = 0
		}
		s.endInput(ctx, err)
		delay = min(max(2*delay, minReopenDelay), maxReopenDelay)
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}
