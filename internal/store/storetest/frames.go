// Package storetest generates frames and injects disk faults for tests of recording. It imports only
// media and starts no goroutine.
package storetest

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/media"
)

// Timing of a Stream.
const (
	FrameInterval = 100 * time.Millisecond
	GOPLength     = 10
)

// Stream generates the frames of one camera from their indexes. The last frame of each GOP is a
// position, which moves north by 0.001 degrees per frame along the meridian of the camera's ID.
type Stream struct {
	Camera      media.CameraID
	Incarnation media.Incarnation
	Start       media.Timestamp
	PayloadSize int
}

// NewStream returns a stream of small frames that starts at a fixed time in the past.
func NewStream(camera media.CameraID) Stream {
	return Stream{camera, media.NewIncarnation(1, 0), media.NewTimestamp(time.Date(2025, 3, 1, 12, 0, 0, 0, time.UTC)), 200}
}

// WithSeries returns the stream of another series in the same run.
func (s Stream) WithSeries(series media.Series) Stream {
	s.Incarnation = s.Incarnation.WithSeries(series)
	return s
}

// Time returns the capture time of a frame.
func (s Stream) Time(index int) media.Timestamp {
	return s.Start.Add(time.Duration(index) * FrameInterval)
}

// Times returns the capture times of the frames [start, end).
func (s Stream) Times(start, end int) media.TimeRange {
	return media.TimeRange{Start: s.Time(start), End: s.Time(end)}
}

// Sequences returns the sequences of the frames [start, end).
func (s Stream) Sequences(start, end int) media.SequenceRange {
	return media.SequenceRange{Start: media.NewSequence(s.Incarnation, uint32(start)), End: media.NewSequence(s.Incarnation, uint32(end))}
}

// Frame returns one frame.
func (s Stream) Frame(index int) media.Frame {
	frame := media.Frame{Camera: s.Camera, Sequence: media.NewSequence(s.Incarnation, uint32(index)), Run: 7, CaptureTime: s.Time(index)}
	frame.Track = [...]media.Track{media.TrackVideo, media.TrackLowVideo, media.TrackAudio, media.TrackEvent}[s.Incarnation.Series()]
	switch {
	case frame.Track == media.TrackVideo && index%GOPLength == GOPLength-1:
		frame.Track = media.TrackPosition
		frame.Payload = media.Position{Latitude: float64(index%90000) / 1000, Longitude: float64(s.Camera % 180)}.Append(nil)
		return frame
	case !frame.Track.IsVideo() || index%GOPLength == 0:
		frame.Flags = media.FlagKeyframe
	}
	generator := rand.NewPCG(uint64(s.Camera), uint64(frame.Sequence))
	frame.Payload = make([]byte, 0, s.PayloadSize+8)
	for len(frame.Payload) < s.PayloadSize {
		frame.Payload = binary.BigEndian.AppendUint64(frame.Payload, generator.Uint64())
	}
	frame.Payload = frame.Payload[:s.PayloadSize]
	return frame
}

// Frames returns the frames [start, end).
func (s Stream) Frames(start, end int) []media.Frame {
	var frames []media.Frame
	for index := start; index < end; index++ {
		frames = append(frames, s.Frame(index))
	}
	return frames
}
