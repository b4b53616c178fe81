package demo

import (
	_ "embed"
	"fmt"
	"math"
	"slices"
	"time"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
	"example.com/fieldcam/internal/sim/plan"
)

//go:generate ./make_clip.sh
var (
	//go:embed clip.h264
	mainStream []byte
	//go:embed clip_low.h264
	lowStream []byte
	//go:embed clip.aac
	audioStream []byte
)

// These match make_clip.sh.
const (
	mainFrameRate = 30
	lowFrameRate  = 15
	gopSeconds    = 2
)

// Each camera drives in a circle near the center of the contiguous United States.
const (
	centerLatitude  = 39.83
	centerLongitude = -98.58
	metersPerSecond = 12
)

// loopedTrack repeats the samples of one track.
type loopedTrack struct {
	samples   []core.Sample
	frameRate float64
	// frameCount is the number of frames captured in this run.
	frameCount int
}

func (t *loopedTrack) elapsed() time.Duration {
	return time.Duration(float64(t.frameCount) * float64(time.Second) / t.frameRate)
}

func splitClip(mainVideo, lowVideo []byte) ([]loopedTrack, error) {
	var packets mpeg4audio.ADTSPackets
	if err := packets.Unmarshal(audioStream); err != nil {
		return nil, fmt.Errorf("read the clip's audio: %w", err)
	}
	sampleRate := packets[0].SampleRate
	config, err := (&mpeg4audio.AudioSpecificConfig{Type: packets[0].Type, SampleRate: sampleRate, ChannelConfig: 1}).Marshal()
	audio := loopedTrack{frameRate: float64(sampleRate) / mpeg4audio.SamplesPerAccessUnit}
	for _, packet := range packets {
		payload := media.AudioPacket{Codec: media.CodecAAC, ChannelCount: 1, SampleRate: sampleRate, Config: config, Data: packet.AU}
		audio.samples = append(audio.samples, core.Sample{Track: media.TrackAudio, Keyframe: true, Payload: payload.Append(nil)})
	}
	return []loopedTrack{
		{samples: splitVideo(mainVideo, media.TrackVideo), frameRate: mainFrameRate},
		{samples: splitVideo(lowVideo, media.TrackLowVideo), frameRate: lowFrameRate},
		audio,
	}, err
}

// splitVideo returns the frames of stream, each of which starts with an access unit delimiter.
func splitVideo(stream []byte, track media.Track) []core.Sample {
	var accessUnits [][][]byte
	for _, unit := range nal.SplitAnnexB(stream) {
		if codec.NALUType(unit[0]&0x1f) == codec.NALUTypeAccessUnitDelimiter {
			accessUnits = append(accessUnits, nil)
		}
		accessUnits[len(accessUnits)-1] = append(accessUnits[len(accessUnits)-1], unit)
	}
	var normalizer video.Normalizer
	frames := make([]core.Sample, len(accessUnits))
	for index, units := range accessUnits {
		frames[index].Track = track
		picture := normalizer.Normalize(units, true)
		frames[index].Payload, frames[index].Keyframe = picture.Payload, picture.IsKeyframe
	}
	return frames
}

// driveCircle returns one position for each second of a lap.
func driveCircle(lapSeconds int) loopedTrack {
	track := loopedTrack{frameRate: 1}
	for second := range lapSeconds {
		bearing := 2 * math.Pi * float64(second) / float64(lapSeconds)
		center := media.Position{
			Latitude:  centerLatitude,
			Longitude: centerLongitude,
			Speed:     metersPerSecond,
			Heading:   math.Mod(bearing*180/math.Pi+90, 360),
		}
		position := plan.OffsetPosition(center, float64(lapSeconds*metersPerSecond)/(2*math.Pi), bearing)
		track.samples = append(track.samples, core.Sample{Track: media.TrackPosition, Payload: position.Append(nil)})
	}
	return track
}

// clipSource is an emulator.Source that repeats the clip. Each camera starts at another GOP and drives
// another circle.
type clipSource struct {
	tracks        []loopedTrack
	offsetSeconds float64
	start         media.Instant
}

func newClipSource(clip []loopedTrack, cameraIndex int) *clipSource {
	return &clipSource{
		tracks:        append(slices.Clone(clip), driveCircle(150*(1+cameraIndex))),
		offsetSeconds: float64(cameraIndex * 61 * gopSeconds),
	}
}

func (s *clipSource) Restart(start media.Instant) {
	s.start = start
	for i := range s.tracks {
		s.tracks[i].frameCount = 0
	}
}

func (s *clipSource) findEarliest() *loopedTrack {
	earliest := &s.tracks[0]
	for i := range s.tracks {
		if s.tracks[i].elapsed() < earliest.elapsed() {
			earliest = &s.tracks[i]
		}
	}
	return earliest
}

func (s *clipSource) NextCaptureTime() media.Instant { return s.start.Add(s.findEarliest().elapsed()) }

func (s *clipSource) NextSample() core.Sample {
	track := s.findEarliest()
	sample := track.samples[(int(s.offsetSeconds*track.frameRate)+track.frameCount)%len(track.samples)]
	sample.Captured = s.start.Add(track.elapsed())
	track.frameCount++
	return sample
}

// SetTarget and RequestKeyframe do nothing, as on a camera with a fixed encoder.
func (*clipSource) SetTarget(media.Instant, float64) {}
func (*clipSource) RequestKeyframe()                 {}
