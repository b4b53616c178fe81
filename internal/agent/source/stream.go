package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

// videoClockRate is the frequency of MPEG-TS and RTP video timestamps.
const videoClockRate = 90_000

// maxKeyframeAge is the age up to which nodes cache a keyframe for new viewers.
const maxKeyframeAge = time.Minute

// keyframeWarningCount is 10 s of video at 30 frames a second.
const keyframeWarningCount = 300

var (
	errVideoTimeout = fmt.Errorf("no video for %v", readTimeout)
	errNoKeyframe   = errors.New("the video has had no keyframe with its parameter sets; set the encoder's keyframe interval to 2 s")
	errFewKeyframes = fmt.Errorf("the video has had no keyframe for %v, so new viewers get no picture; "+
		"set the encoder's keyframe interval to 2 s, and turn off intra refresh for H.265", maxKeyframeAge)
	errClosed = errors.New("the encoder closed the connection")
)

// timedFrame is a frame with the source's timestamp.
type timedFrame struct {
	Frame
	decodeTime time.Duration
	arrived    media.Instant
	// isFirst marks the first frame of a track after the source was opened. Its decodeTime has a new origin.
	isFirst bool
	// isRecorded marks a frame from a file, and isPiped one from a pipe, which may carry a file.
	isRecorded, isPiped bool
	// followsPicture is set if the source has given a picture since it was opened.
	followsPicture bool
	// isDated is set once a timeline has set Captured.
	isDated bool
	// maxOffset is the largest PresentationOffset that reordering explains. hasOffsetJump is set if the offset differs
	// from that of the previous frame by more.
	maxOffset     time.Duration
	hasOffsetJump bool
	// videoTime is an audio frame's decodeTime on the video's clock, or nil if the source does not relate the two.
	videoTime *time.Duration
}

// stream receives what a source's reader extracts. One goroutine at a time may use it.
type stream struct {
	config Config
	// output receives each frame, and nil at the end of a network source's input.
	output func(*timedFrame)
	// isConnectionless is set if the reader goes on receiving between two inputs.
	isConnectionless bool
	input

	damageLog, failureLog, audioLog rate.Sometimes
}

// input is the state of one opening of a source, or of one connection to a listener.
type input struct {
	isRecorded, isPiped bool
	normalizer          video.Normalizer
	accessUnitCount     int
	frameCount          int
	audio               audioOutput
	// decodeTime is that of the latest picture, and keyframeAge the duration since the latest keyframe.
	// lacksKeyframe is set while that is reported.
	decodeTime, keyframeAge time.Duration
	lacksKeyframe           bool
	// videoLateness is the arrival time minus the timestamp of the latest picture.
	videoLateness time.Duration
	watchdog      *watchdog
	// latency is how long the transport holds the input, and so delays the first picture.
	latency time.Duration
	// arrived is when the data that is being parsed reached this host, or nil if the transport does not say.
	arrived *media.Instant
	// isReopened is set for each input but the first, and mayFollowLoss if video may have been missed before its first picture.
	isReopened, mayFollowLoss bool
}

func newStream(config Config, output func(*timedFrame)) *stream {
	return &stream{
		config:     config,
		output:     output,
		damageLog:  rate.Sometimes{Interval: 10 * time.Second},
		failureLog: rate.Sometimes{Interval: time.Minute},
		audioLog:   rate.Sometimes{Interval: time.Hour},
	}
}

// endInput reports why a network source stopped, and prepares for its next opening.
func (s *stream) endInput(ctx context.Context, err error) {
	if errors.Is(cmp.Or(err, io.EOF), io.EOF) {
		err = errClosed
	}
	if s.frameCount > 0 {
		s.failureLog = rate.Sometimes{Interval: s.failureLog.Interval}
	}
	s.flushAudio()
	s.setAudioError(nil)
	s.output(nil)
	mayMissVideo := !s.isConnectionless && !errors.Is(err, errClosed) || s.frameCount == 0 && s.accessUnitCount > 0
	s.input = input{isReopened: true, mayFollowLoss: mayMissVideo || s.frameCount == 0 && s.mayFollowLoss, videoLateness: s.videoLateness}
	if ctx.Err() == nil {
		s.reportFailure(err)
	}
}

// getArrivalTime returns when the data that is being parsed reached this host.
func (s *stream) getArrivalTime() media.Instant {
	if s.arrived != nil {
		return *s.arrived
	}
	return s.config.Now()
}

func (s *stream) setError(err error) {
	if s.config.OnError != nil {
		s.config.OnError(err)
	}
}

func (s *stream) reportFailure(err error) {
	s.setError(err)
	s.failureLog.Do(func() { s.config.Logger.Warn("the source gives no usable video", "error", err) })
}

// reportDamage logs that part of the input was lost or malformed.
func (s *stream) reportDamage(err error) {
	s.damageLog.Do(func() { s.config.Logger.Warn("the input is damaged", "error", err) })
}

// buildPicture normalizes an access unit, and notes that the source is alive.
func (s *stream) buildPicture(units [][]byte, isComplete bool) video.Picture {
	if len(units) > 0 {
		if s.watchdog != nil {
			s.watchdog.resetTimeout(readTimeout)
		}
		if s.accessUnitCount++; s.frameCount == 0 && s.accessUnitCount == keyframeWarningCount {
			s.reportFailure(errNoKeyframe)
		}
	}
	picture := s.normalizer.Normalize(units, isComplete)
	if size := len(picture.Payload); size > media.MaxPayloadSize {
		s.normalizer.MarkLoss()
		s.reportDamage(fmt.Errorf("a picture of %d bytes exceeds the limit of %d; lower the encoder's bitrate", size, media.MaxPayloadSize))
		if s.config.OnDiscard != nil {
			s.config.OnDiscard()
		}
		return video.Picture{}
	}
	if picture.IsDamaged {
		s.reportDamage(errors.New("a picture is missing or incomplete; video resumes at the next keyframe"))
	}
	return picture
}

func (s *stream) writePicture(picture video.Picture, times pictureTimes) {
	lateness := times.arrived.Sub(0) - times.decodeTime
	if s.frameCount++; s.frameCount == 1 {
		// The counters of a restarted encoder jump too, but so do its timestamps.
		showsLoss := s.accessUnitCount > 1 || picture.FollowsLoss && (lateness-s.videoLateness).Abs() <= maxLiveSkew
		s.mayFollowLoss = s.mayFollowLoss || s.isReopened && showsLoss
		s.setError(nil)
		if !s.isRecorded {
			s.config.Logger.Info("receiving video")
		}
	}
	s.checkKeyframeAge(picture, times.decodeTime-s.decodeTime)
	s.decodeTime = times.decodeTime
	frame := Frame{
		Track:              media.TrackVideo,
		Codec:              picture.Codec,
		PresentationOffset: times.presentationTime - times.decodeTime,
		Keyframe:           picture.IsKeyframe,
		Damaged:            picture.IsDamaged,
		FollowsLoss:        picture.FollowsLoss,
		MayFollowLoss:      s.mayFollowLoss && s.frameCount == 1,
		Payload:            picture.Payload,
	}
	s.writeFrame(&timedFrame{Frame: frame, decodeTime: times.decodeTime, arrived: times.arrived, isFirst: s.frameCount == 1})
	s.videoLateness = lateness
	s.flushDueAudio()
}

func (s *stream) writeFrame(frame *timedFrame) {
	frame.followsPicture = s.frameCount > 0
	frame.isRecorded, frame.isPiped = s.isRecorded, s.isPiped
	s.output(frame)
}

// readWithWatchdog calls read, and interrupts it with closeInput when ctx ends or no access unit arrives for
// readTimeout. A connection can outlive its encoder, or carry only audio.
func (s *stream) readWithWatchdog(ctx context.Context, closeInput func(), read func() error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.watchdog = startWatchdog(ctx, readTimeout+s.latency, func() { cancel(errVideoTimeout) })
	defer closeInput()
	defer context.AfterFunc(ctx, closeInput)()
	err := read()
	return cmp.Or(context.Cause(ctx), err)
}

// convertTicks converts a timestamp without overflow.
func convertTicks(ticks, ticksPerSecond int64) time.Duration {
	return time.Duration(ticks/ticksPerSecond)*time.Second + time.Duration(ticks%ticksPerSecond)*time.Second/time.Duration(ticksPerSecond)
}
