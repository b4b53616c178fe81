package demo

import (
	_ "embed"
	"math"
	"time"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

//go:generate ./make_clip.sh
//go:embed clip.h264
var clipStream []byte

// These match make_clip.sh.
const (
	clipFrameRate = 30
	clipGOPLength = 60
)

// Each camera drives in a circle near the center of the contiguous United States.
const (
	centerLatitude  = 39.83
	centerLongitude = -98.58
	metersPerDegree = 111_320
	metersPerSecond = 12
)

// splitClip returns the clip's frames, each of which starts with an access unit delimiter.
func splitClip() []core.Sample {
	var accessUnits [][][]byte
	for _, unit := range h264.SplitAnnexB(clipStream) {
		if codec.NALUType(unit[0]&0x1f) == codec.NALUTypeAccessUnitDelimiter {
			accessUnits = append(accessUnits, nil)
		}
		accessUnits[len(accessUnits)-1] = append(accessUnits[len(accessUnits)-1], unit)
	}
	var normalizer h264.Normalizer
	frames := make([]core.Sample, len(accessUnits))
	for index, units := range accessUnits {
		frames[index].Track = media.TrackVideo
		frames[index].Payload, frames[index].Keyframe = normalizer.Normalize(units)
	}
	return frames
}

// clipSource is an emulator.Source that repeats the clip, and adds a position after every second
// of video. Each camera starts at another GOP and drives another circle.
type clipSource struct {
	frames      []core.Sample
	cameraIndex int

	start       media.Instant
	frameCount  int
	positionDue bool
}

func (s *clipSource) Restart(start media.Instant) {
	s.start, s.frameCount, s.positionDue = start, 0, false
}

func (s *clipSource) getElapsed() time.Duration {
	return time.Duration(s.frameCount) * time.Second / clipFrameRate
}

func (s *clipSource) NextCaptureTime() media.Instant { return s.start.Add(s.getElapsed()) }

func (s *clipSource) NextSample() core.Sample {
	if s.positionDue {
		s.positionDue = false
		return core.Sample{Track: media.TrackPosition, Captured: s.NextCaptureTime(), Payload: s.computePosition().Append(nil)}
	}
	sample := s.frames[(s.cameraIndex*clipGOPLength+s.frameCount)%len(s.frames)]
	sample.Captured = s.NextCaptureTime()
	s.positionDue = s.frameCount%clipFrameRate == 0
	s.frameCount++
	return sample
}

// SetTarget and RequestKeyframe do nothing, as on a camera with a fixed encoder.
func (*clipSource) SetTarget(media.Instant, float64) {}
func (*clipSource) RequestKeyframe()                 {}

func (s *clipSource) computePosition() media.Position {
	radiusMeters := 300 + 250*float64(s.cameraIndex)
	bearing := float64(s.cameraIndex) + s.getElapsed().Seconds()*metersPerSecond/radiusMeters
	return media.Position{
		Latitude:  centerLatitude + radiusMeters*math.Cos(bearing)/metersPerDegree,
		Longitude: centerLongitude + radiusMeters*math.Sin(bearing)/(metersPerDegree*math.Cos(centerLatitude*math.Pi/180)),
		Speed:     metersPerSecond,
		Heading:   math.Mod(bearing*180/math.Pi+90, 360),
	}
}
