package media

import (
	"fmt"
	"math"
	"slices"
)

// Track says what a frame's payload is. Its text form is its name in the API.
type Track uint8

const (
	// TrackVideo is one access unit of Frame.VideoCodec, in decoding order, as NAL units with 4-byte big-endian
	// lengths. Every keyframe carries its parameter sets.
	TrackVideo Track = iota
	// TrackPosition is one encoded Position. It is never a keyframe.
	TrackPosition
	// TrackLowVideo is the camera's low-rate stream, in the format of TrackVideo.
	TrackLowVideo
	// TrackAudio is one encoded AudioPacket. It is always a keyframe.
	TrackAudio
	// TrackEvent is one record that the agent makes of something that happened. It is always a keyframe.
	TrackEvent
	// TrackSpeech is one encoded SpeechRecord. It is always a keyframe.
	TrackSpeech
	// TrackCount is the number of tracks.
	TrackCount = iota
)

var (
	trackNames  = [...]string{"video", "position", "low_video", "audio", "event", "speech"}
	trackSeries = [...]Series{SeriesMain, SeriesMain, SeriesLow, SeriesAudio, SeriesEvent, SeriesEvent}

	// These fail to compile if a table lacks a track or a series.
	_ [TrackCount]string  = trackNames
	_ [TrackCount]Series  = trackSeries
	_ [SeriesCount]Series = SeriesByPriority
)

// Series returns the series that numbers the frames of t, which must be below TrackCount.
func (t Track) Series() Series { return trackSeries[t] }

// IsVideo reports whether the payloads of t are access units.
func (t Track) IsVideo() bool { return t == TrackVideo || t == TrackLowVideo }

func (t Track) String() string {
	if t >= TrackCount {
		return fmt.Sprintf("track %d", uint8(t))
	}
	return trackNames[t]
}

// MarshalText implements encoding.TextMarshaler.
func (t Track) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Track) UnmarshalText(text []byte) error {
	index := slices.Index(trackNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("track %q is not one of %q", text, trackNames)
	}
	*t = Track(index)
	return nil
}

// Series is a set of tracks that share a frame counter, so that a skip in one series costs nothing in
// another. It is the top two bits of a Sequence. A series can be entered at any frame with FlagKeyframe.
type Series uint8

// The series of a camera.
const (
	SeriesMain Series = iota
	SeriesLow
	SeriesAudio
	SeriesEvent
	// SeriesCount is the number of series.
	SeriesCount = iota
)

// SeriesByPriority lists the series from the highest live priority to the lowest.
var SeriesByPriority = [...]Series{SeriesEvent, SeriesAudio, SeriesLow, SeriesMain}

// IsBackfilled reports whether the frames of s are spooled, and resent until they have a durable ack.
func (s Series) IsBackfilled() bool { return s != SeriesLow }

// IsContinuous reports whether a camera that has s records it at all times, so that a time without frames is a gap.
func (s Series) IsContinuous() bool {
	switch s {
	case SeriesLow, SeriesEvent:
		return false
	case SeriesMain, SeriesAudio:
	}
	return true
}

// FirstTrack returns the lowest track of s, by which the API names the series.
func (s Series) FirstTrack() Track { return Track(slices.Index(trackSeries[:], s)) }

// Sequences returns the range that contains every sequence of s.
func (s Series) Sequences() SequenceRange {
	const size = 1 << (32 + seriesShift)
	start := Sequence(s) * size
	return SequenceRange{Start: start, End: start + min(size, math.MaxUint64-start)}
}

// SeriesSet is a bit mask of series.
type SeriesSet uint8

// AllSeries contains every series.
const AllSeries SeriesSet = 1<<SeriesCount - 1

// NewSeriesSet returns the set of members.
func NewSeriesSet(members ...Series) (set SeriesSet) {
	for _, series := range members {
		set |= 1 << series
	}
	return set
}

// Contains reports whether series is in s.
func (s SeriesSet) Contains(series Series) bool { return s&(1<<series) != 0 }

// HasValidTrack reports whether the track of f exists and belongs to the series of its sequence.
func (f *Frame) HasValidTrack() bool {
	return f.Track < TrackCount && f.Track.Series() == f.Sequence.Series()
}
