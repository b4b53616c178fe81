// Package encoder models the encoders of a camera: the times, sizes and bytes of their frames.
//
// It does no I/O, reads no clock and starts no goroutine. It imports media, wire and scenario.
package encoder

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	// TargetDelay is how late an adaptive encoder follows its bitrate target.
	TargetDelay = 500 * time.Millisecond

	minFrameSize = 8
)

// Config holds one encoder's settings.
type Config struct {
	Seed scenario.Seed
	Kbps float64
	// IsAdaptive says that the encoder follows targets down to MinKbps and honors keyframe requests.
	IsAdaptive    bool
	MinKbps       float64
	FPS           float64
	FramesPerGOP  int
	KeyframeRatio float64
	SizeJitter    float64
	// SensorFPS is the rate of the instants among which frames are captured, or 0 for FPS.
	SensorFPS float64
}

// DrawConfig draws the settings of one camera of group.
func DrawConfig(group scenario.CameraGroup, seed scenario.Seed) Config {
	random := seed.NewRandom("settings")
	config := Config{
		Seed:          seed,
		Kbps:          group.BitrateKbps.Draw(random),
		FPS:           group.FPS,
		FramesPerGOP:  countFramesPerGOP(group.FPS, group.GOP),
		KeyframeRatio: group.KeyframeRatio.Draw(random),
		SizeJitter:    group.SizeJitter,
	}
	if group.MinBitrateKbps != nil {
		config.IsAdaptive, config.MinKbps = true, min(*group.MinBitrateKbps, config.Kbps)
	}
	return config
}

func countFramesPerGOP(fps float64, gop scenario.Seconds) int {
	return max(1, int(math.Round(fps*float64(gop))))
}

// Frame describes one encoded frame.
type Frame struct {
	Track       media.Track
	CaptureTime media.Instant
	Size        int
	IsKeyframe  bool
	poolOffset  int
	position    *media.Position
}

type bitrateTarget struct {
	effectiveTime media.Instant
	kbps          float64
}

// Encoder produces frames on a fixed schedule. Its first frame is a keyframe, and its first GOP has
// a random length, which makes the GOP phase random.
type Encoder struct {
	config         Config
	random         *rand.Rand
	sigma          float64 // Standard deviation of the logarithm of a frame's size.
	start          media.Instant
	frameCount     int // Frames since start.
	gopStart       int // Number of the frame that began the current GOP.
	needsKeyframe  bool
	kbps           float64
	latestTarget   float64
	pendingTargets []bitrateTarget
}

// New returns an encoder whose first frame is captured at start.
func New(config Config, start media.Instant) *Encoder {
	e := &Encoder{
		config: config,
		random: config.Seed.NewRandom("frames"),
		sigma:  math.Sqrt(math.Log1p(config.SizeJitter * config.SizeJitter)),
	}
	e.Restart(start)
	return e
}

// Restart makes the next frame a keyframe captured at start, at the nominal bitrate.
func (e *Encoder) Restart(start media.Instant) {
	e.start, e.frameCount, e.needsKeyframe = start, 0, false
	e.gopStart = -e.random.IntN(e.config.FramesPerGOP)
	e.kbps, e.latestTarget, e.pendingTargets = e.config.Kbps, e.config.Kbps, nil
}

// NextCaptureTime returns the capture time of the frame that NextFrame will return.
func (e *Encoder) NextCaptureTime() media.Instant {
	sensorFPS := cmp.Or(e.config.SensorFPS, e.config.FPS)
	return e.start.Add(scenario.Seconds(math.Round(float64(e.frameCount)*sensorFPS/e.config.FPS) / sensorFPS).Duration())
}

// NextFrame encodes the next frame.
func (e *Encoder) NextFrame() Frame {
	frame := Frame{CaptureTime: e.NextCaptureTime(), poolOffset: e.random.IntN(poolOffsetCount)}
	for len(e.pendingTargets) > 0 && e.pendingTargets[0].effectiveTime <= frame.CaptureTime {
		e.kbps, e.pendingTargets = e.pendingTargets[0].kbps, e.pendingTargets[1:]
	}
	if e.needsKeyframe || e.frameCount-e.gopStart >= e.config.FramesPerGOP {
		e.gopStart, e.needsKeyframe = e.frameCount, false
	}
	frame.IsKeyframe = e.frameCount == max(e.gopStart, 0)
	e.frameCount++

	framesPerGOP := float64(e.config.FramesPerGOP)
	size := scenario.BytesPerSecond(e.kbps) * framesPerGOP / e.config.FPS / (framesPerGOP - 1 + e.config.KeyframeRatio)
	if frame.IsKeyframe {
		size *= e.config.KeyframeRatio
	}
	size *= math.Exp(e.sigma*e.random.NormFloat64() - e.sigma*e.sigma/2)
	frame.Size = int(min(max(math.Round(size), minFrameSize), media.MaxPayloadSize))
	return frame
}

// SetTarget asks for a bitrate from now+TargetDelay on. A fixed-rate encoder ignores it.
func (e *Encoder) SetTarget(now media.Instant, kbps float64) {
	kbps = min(max(kbps, e.config.MinKbps), e.config.Kbps)
	if e.config.IsAdaptive && kbps != e.latestTarget {
		e.latestTarget = kbps
		e.pendingTargets = append(e.pendingTargets, bitrateTarget{now.Add(TargetDelay), kbps})
	}
}

// RequestKeyframe makes the next frame begin a GOP. A fixed-rate encoder ignores it.
func (e *Encoder) RequestKeyframe() { e.needsKeyframe = e.config.IsAdaptive }
