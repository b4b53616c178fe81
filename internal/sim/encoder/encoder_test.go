package encoder

import (
	"bytes"
	"compress/flate"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

func encodeFrames(e *Encoder, count int) []Frame {
	frames := make([]Frame, count)
	for i := range frames {
		frames[i] = e.NextFrame()
	}
	return frames
}

func TestFramesMatchSettings(t *testing.T) {
	frames := encodeFrames(New(DrawConfig(scenario.DefaultCameraGroup(), 1), 0), 120_000)
	var keyframeCount, keyframeBytes, deltaCount, deltaBytes, deltaSquares float64
	for _, frame := range frames {
		if size := float64(frame.Size); frame.IsKeyframe {
			keyframeCount, keyframeBytes = keyframeCount+1, keyframeBytes+size
		} else {
			deltaCount, deltaBytes, deltaSquares = deltaCount+1, deltaBytes+size, deltaSquares+size*size
		}
	}
	deltaMean := deltaBytes / deltaCount
	assert.Equal(t, media.Instant(1000*time.Second), frames[30_000].CaptureTime)
	assert.InEpsilon(t, 1500, (keyframeBytes+deltaBytes)*8/1000/4000, 0.01)
	assert.InDelta(t, 2000, keyframeCount, 1)
	assert.InEpsilon(t, 8, keyframeBytes/keyframeCount/deltaMean, 0.03)
	assert.InEpsilon(t, 0.3, math.Sqrt(deltaSquares/deltaCount-deltaMean*deltaMean)/deltaMean, 0.03)
}

func TestFirstFrameIsKeyframeAndGOPPhaseVaries(t *testing.T) {
	phases := map[int]bool{}
	for seed := range scenario.Seed(1000) {
		e := New(DrawConfig(scenario.DefaultCameraGroup(), seed), 0)
		require.True(t, e.NextFrame().IsKeyframe)
		length := 1
		for !e.NextFrame().IsKeyframe {
			length++
		}
		phases[length] = true
	}
	assert.Len(t, phases, 60)
}

func TestAdaptiveEncoderFollowsClampedTargetLate(t *testing.T) {
	e := New(Config{Kbps: 800, IsAdaptive: true, MinKbps: 400, FPS: 10, FramesPerGOP: 1_000_000, KeyframeRatio: 1}, 0)
	e.SetTarget(0, 100)
	e.SetTarget(media.Instant(100*time.Millisecond), 5000)
	frames := encodeFrames(e, 7)
	assert.Equal(t, []int{10_000, 5000, 10_000}, []int{frames[4].Size, frames[5].Size, frames[6].Size})
	e.RequestKeyframe()
	assert.True(t, e.NextFrame().IsKeyframe)
	assert.False(t, e.NextFrame().IsKeyframe)
}

func TestFixedEncoderIgnoresControl(t *testing.T) {
	config := DrawConfig(scenario.DefaultCameraGroup(), 2)
	controlled := New(config, 0)
	controlled.NextFrame()
	controlled.SetTarget(0, 100)
	controlled.RequestKeyframe()
	assert.Equal(t, encodeFrames(New(config, 0), 100)[1:], encodeFrames(controlled, 99))
}

func TestPayloadsAreIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	require.NoError(t, err)
	totalSize := 0
	for _, frame := range encodeFrames(New(DrawConfig(scenario.DefaultCameraGroup(), 3), 0), 200) {
		_, err := writer.Write(frame.Payload())
		require.NoError(t, err)
		totalSize += frame.Size
	}
	require.NoError(t, writer.Close())
	assert.InEpsilon(t, totalSize, compressed.Len(), 0.02)
}
