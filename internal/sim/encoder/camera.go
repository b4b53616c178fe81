package encoder

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// The times between the frames of the audio and position tracks.
const (
	AudioInterval    = 64 * time.Millisecond
	PositionInterval = time.Second
)

// Tracks holds the settings of a camera's tracks beside main video. Each is absent at its zero value.
type Tracks struct {
	Low       *Config
	AudioKbps float64
	Position  *media.Position
}

// DrawTracks draws the settings of the low-rate and audio encoders of the camera of group that has main.
func DrawTracks(group scenario.CameraGroup, main Config) Tracks {
	tracks := Tracks{AudioKbps: group.AudioKbps}
	if group.LowBitrateKbps != nil {
		seed, fps := main.Seed.Derive("low", 0), *cmp.Or(group.LowFPS, &group.FPS)
		tracks.Low = &Config{
			Seed:          seed,
			Kbps:          group.LowBitrateKbps.Draw(seed.NewRandom("settings")),
			FPS:           fps,
			FramesPerGOP:  countFramesPerGOP(fps, *cmp.Or(group.LowGOP, &group.GOP)),
			KeyframeRatio: main.KeyframeRatio,
			SizeJitter:    main.SizeJitter,
			SensorFPS:     main.FPS,
		}
	}
	return tracks
}

// generator produces the frames of one track.
type generator interface {
	Restart(start media.Instant)
	NextCaptureTime() media.Instant
	NextFrame() Frame
}

type trackGenerator struct {
	generator
	track media.Track
}

// Camera produces the frames of all tracks in capture order. Encoder control goes to the main encoder.
type Camera struct {
	*Encoder
	generators []trackGenerator
}

// NewCamera returns a camera whose first frame of each track is captured at start.
func NewCamera(main Config, tracks Tracks, start media.Instant) *Camera {
	c := &Camera{Encoder: New(main, start)}
	c.generators = []trackGenerator{{c.Encoder, media.TrackVideo}}
	if tracks.Low != nil {
		c.generators = append(c.generators, trackGenerator{New(*tracks.Low, start), media.TrackLowVideo})
	}
	addPeriodic := func(track media.Track, interval time.Duration, frame Frame) {
		frame.CaptureTime = start
		c.generators = append(c.generators, trackGenerator{&periodicGenerator{frame, interval, main.Seed.NewRandom(track.String())}, track})
	}
	if tracks.AudioKbps > 0 {
		size := math.Round(scenario.BytesPerSecond(tracks.AudioKbps) * AudioInterval.Seconds())
		addPeriodic(media.TrackAudio, AudioInterval, Frame{Size: max(int(size), minFrameSize), IsKeyframe: true})
	}
	if tracks.Position != nil {
		addPeriodic(media.TrackPosition, PositionInterval, Frame{Size: len(tracks.Position.Append(nil)), position: tracks.Position})
	}
	return c
}

// Restart makes every track begin again at start.
func (c *Camera) Restart(start media.Instant) {
	for _, g := range c.generators {
		g.Restart(start)
	}
}

func (c *Camera) findEarliest() trackGenerator {
	earliest := c.generators[0]
	for _, g := range c.generators[1:] {
		if g.NextCaptureTime() < earliest.NextCaptureTime() {
			earliest = g
		}
	}
	return earliest
}

// NextCaptureTime returns the capture time of the frame that NextFrame will return.
func (c *Camera) NextCaptureTime() media.Instant { return c.findEarliest().NextCaptureTime() }

// NextFrame returns the next frame of any track.
func (c *Camera) NextFrame() Frame {
	earliest := c.findEarliest()
	frame := earliest.NextFrame()
	frame.Track = earliest.track
	return frame
}

// periodicGenerator produces frames of one size at a fixed interval.
type periodicGenerator struct {
	next     Frame
	interval time.Duration
	random   *rand.Rand
}

func (g *periodicGenerator) Restart(start media.Instant) { g.next.CaptureTime = start }

func (g *periodicGenerator) NextCaptureTime() media.Instant { return g.next.CaptureTime }

func (g *periodicGenerator) NextFrame() Frame {
	frame := g.next
	frame.poolOffset = g.random.IntN(poolOffsetCount)
	g.next.CaptureTime = frame.CaptureTime.Add(g.interval)
	return frame
}
