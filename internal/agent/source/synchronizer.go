package source

import (
	"cmp"
	"context"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxLiveSkew is the largest difference between the timestamps of audio and video that arrive together. With a
	// larger one, one of the two has had a discontinuity, or the source relates their clocks wrongly.
	maxLiveSkew = 3 * time.Second
	// readAhead is how far a recording is read beyond the present, since a container may store audio after its video.
	readAhead = time.Second
	// maxQueuedFrames limits the frames of one track that wait for their capture time, or for the first picture.
	maxQueuedFrames = 1024
	// catchUpSpeed is the multiple of real time at which frames that were held are emitted, so that the spool's disk keeps up.
	catchUpSpeed = 8
)

// synchronizer dates both tracks and orders them by capture time.
//
// An audio frame is dated relative to the picture that arrived before it, so it follows every correction of the
// video's timeline. Where the source does not relate the two, it advances by its own timeline.
type synchronizer struct {
	video, audio timeline
	lastPicture  *timedFrame
	pictures     []*timedFrame
	undatedAudio []anchoredAudio
	datedAudio   []Frame
	// audioShift is the latest difference between an audio frame's time by the video's timeline and by its own.
	audioShift time.Duration
	// nextAudioAt is the earliest capture time of the next audio frame, or nil before the first.
	nextAudioAt *media.Instant
	// emitted has the capture time of the latest emitted frame, and when it was due. It is nil while no frame waits.
	emitted *emission
}

type emission struct {
	captured, dueAt media.Instant
}

type anchoredAudio struct {
	*timedFrame
	// picture is nil while the frame waits for the first picture of its input.
	picture *timedFrame
}

func (s *synchronizer) addFrame(frame *timedFrame) {
	if frame.Track == media.TrackAudio {
		s.audio.addFrame(frame)
		anchored := anchoredAudio{timedFrame: frame}
		if frame.followsPicture {
			anchored.picture = s.lastPicture
		}
		s.undatedAudio = append(s.undatedAudio, anchored)
	} else {
		s.video.addFrame(frame)
		s.lastPicture, s.pictures = frame, append(s.pictures, frame)
		for index := 0; frame.isFirst && index < len(s.undatedAudio); index++ {
			s.undatedAudio[index].picture = cmp.Or(s.undatedAudio[index].picture, frame)
		}
	}
	s.dateAudio(maxQueuedFrames)
}

// endInput dates the frames that are still held.
func (s *synchronizer) endInput(hasEnded bool) {
	s.video.flushFrames(hasEnded)
	s.audio.flushFrames(hasEnded)
	s.dateAudio(0)
}

// dateAudio dates the audio frames whose picture is dated. Fewer than maxWaiting are left to wait for a first picture.
func (s *synchronizer) dateAudio(maxWaiting int) {
	for ; len(s.undatedAudio) > 0; s.undatedAudio = removeFirst(s.undatedAudio) {
		frame := s.undatedAudio[0]
		hasPicture := frame.picture != nil && frame.picture.isDated
		if !frame.isDated && hasPicture && frame.videoTime != nil {
			s.audio.endBurst(s.video.isRecorded) // The video has found the live edge for both tracks.
		}
		if !frame.isDated || !hasPicture && (frame.picture != nil || len(s.undatedAudio) < maxWaiting) {
			return
		}
		if hasPicture && frame.videoTime != nil {
			s.alignAudio(frame)
		}
		dated := frame.Frame
		if dated.Captured = frame.Captured.Add(s.audioShift); s.nextAudioAt != nil {
			dated.Captured = max(dated.Captured, *s.nextAudioAt)
		}
		s.nextAudioAt = new(dated.Captured.Add(minFrameInterval))
		s.video.restartAt = dated.Captured
		s.datedAudio = append(s.datedAudio, dated)
	}
}

// alignAudio updates audioShift, unless the timestamps of frame and its picture contradict their arrival.
func (s *synchronizer) alignAudio(frame anchoredAudio) {
	skew := *frame.videoTime - frame.picture.decodeTime
	captured := frame.picture.Captured.Add(s.audio.clockRate.scaleInterval(skew))
	isPlausible := skew.Abs() <= maxRecordedTimestampJump
	if !s.video.isRecorded {
		arrivalSkew := frame.arrived.Sub(frame.picture.arrived)
		isPlausible = (skew-arrivalSkew).Abs() <= maxLiveSkew && captured.Sub(frame.arrived) <= maxLiveTimestampJump &&
			(s.video.clockRate.ratio == 0) == (s.audio.clockRate.ratio == 0)
	}
	if isPlausible {
		s.audioShift = captured.Sub(frame.Captured)
		frame.IsTimeEstimated, frame.ExtraAge, frame.Uncertainty = frame.picture.IsTimeEstimated, frame.picture.ExtraAge, frame.picture.Uncertainty
	}
}

// peekFrame returns the dated frame with the earliest capture time, or nil.
func (s *synchronizer) peekFrame() (next *Frame) {
	if len(s.pictures) > 0 && s.pictures[0].isDated {
		next = &s.pictures[0].Frame
	}
	if len(s.datedAudio) > 0 && (next == nil || s.datedAudio[0].Captured < next.Captured) {
		next = &s.datedAudio[0]
	}
	return next
}

// emitDueFrames emits the frames that are due, and returns when the next one is, or media.Never. Unless isPaced is set,
// a frame is due at its capture time.
func (s *synchronizer) emitDueFrames(config Config, isPaced bool) (media.Instant, error) {
	for {
		next, now := s.peekFrame(), config.Now()
		if next == nil {
			s.emitted = nil
			return media.Never, nil
		}
		dueAt := max(next.Captured, now)
		if s.emitted != nil && isPaced {
			dueAt = max(next.Captured, s.emitted.dueAt.Add(min(next.Captured.Sub(s.emitted.captured), stallTolerance)/catchUpSpeed))
		}
		frame := *next
		if frame.Track != media.TrackAudio {
			var isPending bool
			if frame.PresentationOffset, isPending = correctOffset(s.pictures); isPending && isPaced && !s.video.isRecorded {
				dueAt = max(dueAt, frame.Captured.Add(s.pictures[0].maxOffset))
			}
		}
		if dueAt > now {
			return dueAt, nil
		}
		if err := config.Emit(frame); err != nil {
			return media.Never, err
		}
		s.emitted = &emission{next.Captured, dueAt}
		if next.Track == media.TrackAudio {
			s.datedAudio = removeFirst(s.datedAudio)
		} else {
			s.pictures = removeFirst(s.pictures)
		}
	}
}

// isFull reports whether reading should pause until a frame has been emitted.
func (s *synchronizer) isFull(now media.Instant) bool {
	return max(len(s.pictures), len(s.datedAudio)) >= maxQueuedFrames ||
		s.video.previous != nil && s.video.previous.Captured.Sub(now) > readAhead
}

// removeFirst clears the element, so that the queue's array does not retain its payload.
func removeFirst[T any](queue []T) []T {
	clear(queue[:1])
	return queue[1:]
}

// findSilentTimeline returns the timeline with held frames that has been silent longest, or nil, and since when.
func (s *synchronizer) findSilentTimeline(silentSince [media.TrackCount]media.Instant) (*timeline, media.Instant) {
	switch video, audio := silentSince[media.TrackVideo], silentSince[media.TrackAudio]; {
	case s.video.hasHeldFrames() && (video <= audio || !s.audio.hasHeldFrames()):
		return &s.video, video
	case s.audio.hasHeldFrames():
		return &s.audio, audio
	default:
		return nil, 0
	}
}

// emitFrames dates the queued frames and emits each one no earlier than its capture time.
func emitFrames(ctx context.Context, queue <-chan *timedFrame, config Config) error {
	var s synchronizer
	// silentSince has, by track, when the latest frame was read or reading was resumed.
	var silentSince [media.TrackCount]media.Instant
	for {
		dueAt, err := s.emitDueFrames(config, true)
		if err != nil || dueAt == media.Never && queue == nil {
			return err
		}
		input := queue
		var due, silence <-chan time.Time
		if dueAt != media.Never {
			if due = time.After(dueAt.Sub(config.Now())); s.isFull(config.Now()) {
				input = nil
			}
		}
		silent, since := s.findSilentTimeline(silentSince)
		if input != nil && silent != nil {
			silence = time.After(since.Add(readTimeout).Sub(config.Now()))
		}
		select {
		case frame, isOpen := <-input:
			switch {
			case frame != nil:
				silentSince[frame.Track] = config.Now()
				s.addFrame(frame)
			case isOpen:
				s.endInput(false)
			default:
				s.endInput(ctx.Err() == nil)
				queue = nil
			}
		case <-due:
			if input == nil {
				silentSince[media.TrackVideo], silentSince[media.TrackAudio] = config.Now(), config.Now()
			}
		case <-silence:
			silent.flushFrames(false)
			s.dateAudio(0)
		case <-ctx.Done():
			return cmp.Or(s.emitRemainingFrames(queue, config), ctx.Err())
		}
	}
}

// emitRemainingFrames emits what has been read by the time that the source is stopped, except the frames of a file
// that are not due. queue may be nil.
func (s *synchronizer) emitRemainingFrames(queue <-chan *timedFrame, config Config) error {
	if queue != nil {
		for frame := range queue {
			if frame != nil {
				s.addFrame(frame)
			}
		}
	}
	s.endInput(false)
	isPiped := s.lastPicture != nil && s.lastPicture.isPiped
	if isPiped {
		s.advanceFutureFrames(config.Now())
	}
	for {
		dueAt, err := s.emitDueFrames(config, false)
		if dueAt == media.Never || !isPiped {
			return err
		}
		time.Sleep(dueAt.Sub(config.Now()))
	}
}

// advanceFutureFrames dates the frames that are not due at minFrameInterval from now on, and adds the shift to their uncertainty.
func (s *synchronizer) advanceFutureFrames(now media.Instant) {
	advanceFrame := func(index int, frame *Frame) {
		if captured := now.Add(time.Duration(index+1) * minFrameInterval); captured < frame.Captured {
			frame.Uncertainty += frame.Captured.Sub(captured)
			frame.Captured, frame.IsTimeEstimated = captured, true
		}
	}
	for index, picture := range s.pictures {
		advanceFrame(index, &picture.Frame)
	}
	for index := range s.datedAudio {
		advanceFrame(index, &s.datedAudio[index])
	}
}
