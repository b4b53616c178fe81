// Package source reads H.264 from a camera or a file and dates each frame on the agent's clock.
//
// Run owns one goroutine that reads the source and one that calls Config.Emit.
// The package imports media and media/h264.
package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"strings"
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
	// Captured is the decoding timestamp on Config.Now's clock. It rises within each track.
	Captured           media.Instant
	PresentationOffset time.Duration
	Keyframe           bool
	// Damaged stands for media.FlagDamaged.
	Damaged bool
	Payload []byte
}

// Config configures Run.
type Config struct {
	// Location is an rtsp, rtsps, srt or udp URL, the path of an MP4 or MPEG-TS file, or "-" for
	// MPEG-TS on Stdin.
	Location string
	Stdin    io.Reader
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
	Logger  *slog.Logger
}

// CodecError reports video that is not H.264.
type CodecError struct{ Codec string }

func (e CodecError) Error() string {
	return fmt.Sprintf("the video codec is %s; set the encoder to H.264", e.Codec)
}

// nameH265 gives both names under which cameras offer the codec.
const nameH265 = "H.265 (HEVC)"

var errNoVideo = errors.New("it has no video track")

// readFunc opens a source and passes its access units to a stream until it ends.
type readFunc func(context.Context, *stream) error

// Run emits the source's frames in real time. It reopens a network source that drops, and returns nil
// at the end of a file or of standard input.
func Run(ctx context.Context, config Config) error {
	name, read, isNetwork, err := resolveLocation(config)
	if err != nil {
		return fmt.Errorf("source %q: %w", name, err)
	}
	logger := config.Logger.With("source", name)
	queue := make(chan timedFrame, queueLength)
	group, ctx := errgroup.WithContext(ctx)
	var readError error
	group.Go(func() error {
		// The error must not cancel ctx, so that the frames before it are still emitted.
		defer close(queue)
		readOnce := func() (frameCount int, err error) {
			s := &stream{now: config.Now, queue: queue, logger: logger, onError: config.OnError}
			if err = read(ctx, s); err == nil && s.frameCount == 0 {
				err = errors.New("it ended before its first H.264 keyframe")
			}
			if err != nil && ctx.Err() == nil {
				s.reportError(err)
			}
			return s.frameCount, err
		}
		if isNetwork {
			readError = readAndReopen(ctx, readOnce, logger)
			return nil
		}
		for again := true; again && readError == nil; again = config.Loop {
			_, readError = readOnce()
		}
		return nil
	})
	group.Go(func() error { return emitFrames(ctx, queue, config) })
	if err := group.Wait(); err != nil {
		return err
	}
	if readError != nil {
		return fmt.Errorf("source %q: %w", name, readError)
	}
	return nil
}

// resolveLocation returns the reader for config.Location, and a name for it that holds no secret.
func resolveLocation(config Config) (name string, read readFunc, isNetwork bool, err error) {
	scheme, _, isURL := strings.Cut(config.Location, "://")
	switch {
	case config.Location == "-" && config.Loop:
		return "standard input", nil, false, errors.New("only a file can be looped")
	case config.Location == "-":
		return "standard input", func(ctx context.Context, s *stream) error { return readPipe(ctx, config.Stdin, s) }, false, nil
	case !isURL:
		return config.Location, func(ctx context.Context, s *stream) error { return readFile(ctx, config.Location, s) }, false, nil
	}
	location, err := url.Parse(config.Location)
	if err != nil || strings.Contains(location.Fragment, "@") || location.User == nil && hasMisplacedHost(config.Location) {
		// The parser's error would quote the password.
		return scheme + "://", nil, true, errors.New("the URL is malformed; percent-encode special characters in the password")
	}
	// Some cameras take their password in the path.
	name = location.Scheme + "://" + location.Host
	switch location.Scheme {
	case "rtsp", "rtsps":
		read, err = newRTSPReader(location)
	case "srt":
		read, err = newSRTReader(location)
	case "udp":
		read, err = newUDPReader(location)
	default:
		err = fmt.Errorf("scheme %q is not supported; use rtsp, rtsps, srt, udp, a file path or -", location.Scheme)
	}
	return name, read, true, err
}

// hasMisplacedHost reports whether an RTSP URL that parsed without credentials has an "@". A password
// that starts with digits and contains "/" or "?" parses as a port and a path.
func hasMisplacedHost(location string) bool {
	return strings.HasPrefix(location, "rtsp") && strings.Contains(location, "@")
}

// readAndReopen calls readOnce until ctx ends or the source has the wrong codec.
func readAndReopen(ctx context.Context, readOnce func() (int, error), logger *slog.Logger) error {
	var delay time.Duration
	var loggedAt time.Time
	for {
		frameCount, err := readOnce()
		if _, isCodecError := errors.AsType[CodecError](err); isCodecError {
			return err
		}
		if ctx.Err() == nil && (frameCount > 0 || time.Since(loggedAt) > time.Minute) {
			logger.Warn("source is unavailable; reopening it", "error", cmp.Or(err, io.EOF))
			loggedAt = time.Now()
		}
		if frameCount > 0 {
			delay = 0
		}
		delay = min(max(2*delay, minReopenDelay), maxReopenDelay)
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}
