package aac

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// encodeAndDecode passes samples through an Encoder, in parts of 20 ms, and through ffmpeg's decoder.
func encodeAndDecode(t *testing.T, samples []int16, sampleRate int) []int16 {
	encoder, err := NewEncoder(sampleRate)
	require.NoError(t, err)
	var units [][]byte
	for part := range slices.Chunk(samples, sampleRate/50) {
		units = append(units, encoder.EncodeSamples(part)...)
	}
	var packets mpeg4audio.ADTSPackets
	for _, unit := range append(units, encoder.Flush()...) {
		require.LessOrEqual(t, len(unit), maxFrameBits/8)
		packets = append(packets, &mpeg4audio.ADTSPacket{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: sampleRate, ChannelConfig: 1, AU: unit})
	}
	assert.Equal(t, make([]int16, FrameLength), encoder.samples, "sound is left for the next talk")
	stream, err := packets.Marshal()
	require.NoError(t, err)
	command := exec.Command("ffmpeg", "-v", "warning", "-xerror", "-f", "aac", "-i", "-", "-f", "s16le", "-")
	command.Stdin = bytes.NewReader(stream)
	output, err := command.Output()
	require.NoError(t, err)
	decoded := make([]int16, len(output)/2)
	_, err = binary.Decode(output, binary.LittleEndian, decoded)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(decoded), FrameLength+len(samples))
	return decoded[FrameLength:][:len(samples)]
}

func TestFFmpegDecodesWhatWasEncoded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		generate func(seconds float64) float64
		minSNRdB float64
	}{
		"a vowel with a moving pitch": {func(seconds float64) (sum float64) {
			for harmonic := 1.0; harmonic <= 20; harmonic++ {
				sum += math.Sin(2*math.Pi*harmonic*(150*seconds+math.Sin(9*seconds))) / harmonic
			}
			return 12000 * sum
		}, 20},
		"a quiet tone":      {func(seconds float64) float64 { return 200 * math.Sin(2*math.Pi*440*seconds) }, 30},
		"a full-scale tone": {func(seconds float64) float64 { return 32767 * math.Sin(2*math.Pi*440*seconds) }, 40},
		"white noise":       {func(float64) float64 { return 16000 * (random.Float64() - 0.5) }, 3},
	} {
		for sampleRate := range bandCounts {
			t.Run(fmt.Sprint(name, " at ", sampleRate), func(t *testing.T) {
				samples := make([]int16, sampleRate)
				for index := range samples {
					samples[index] = int16(test.generate(float64(index) / float64(sampleRate)))
				}
				var signal, noise float64
				for index, decoded := range encodeAndDecode(t, samples, sampleRate) {
					signal, noise = signal+math.Pow(float64(samples[index]), 2), noise+math.Pow(float64(decoded)-float64(samples[index]), 2)
				}
				t.Logf("%.1f dB", 10*math.Log10(signal/noise))
				assert.Greater(t, 10*math.Log10(signal/noise), test.minSNRdB)
			})
		}
	}
}

func BenchmarkEncodeFrame(b *testing.B) {
	encoder, err := NewEncoder(16000)
	require.NoError(b, err)
	samples := make([]int16, FrameLength)
	for index := range samples {
		samples[index] = int16(rand.Int32N(16000))
	}
	for b.Loop() {
		encoder.EncodeSamples(samples)
	}
}
