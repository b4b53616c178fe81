package video

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/nal"
)

var (
	firstSPS     = []byte{0x67, 66, 0, 30, 0x80}
	changedSPS   = []byte{0x67, 100, 0, 40, 0x80}
	firstPPS     = []byte{0x68, 0x80}
	secondPPS    = []byte{0x68, 0x40}
	delimiter    = []byte{0x09, 0xf0}
	idrSlice     = []byte{0x65, 0x88}
	deltaSlice   = []byte{0x41, 0x9a}
	userData     = []byte{0x06, 5, 1, 6, 0x80}
	recoveryUnit = []byte{0x06, 5, 1, 9, 6, 1, 0xc4, 0x80}
)

func TestNormalizeMakesEveryKeyframeSelfContained(t *testing.T) {
	var normalizer Normalizer
	for _, step := range []struct {
		name            string
		units, expected [][]byte
		isKeyframe      bool
	}{
		{name: "IDR without parameter sets", units: [][]byte{idrSlice}},
		{name: "parameter sets out of band", units: [][]byte{firstSPS, secondPPS, firstPPS, nil}},
		{name: "delta frame before the first keyframe", units: [][]byte{deltaSlice}},
		{"IDR", [][]byte{delimiter, idrSlice, idrSlice}, [][]byte{firstSPS, firstPPS, secondPPS, idrSlice, idrSlice}, true},
		{name: "SEI by itself", units: [][]byte{userData}},
		{"delta frame after it", [][]byte{deltaSlice}, [][]byte{userData, deltaSlice}, false},
		{"changed SPS", [][]byte{changedSPS, idrSlice}, [][]byte{changedSPS, firstPPS, secondPPS, idrSlice}, true},
		{"recovery point", [][]byte{recoveryUnit, deltaSlice}, [][]byte{changedSPS, firstPPS, secondPPS, recoveryUnit, deltaSlice}, true},
	} {
		picture := normalizer.Normalize(step.units, true)
		units, err := nal.SplitLengthPrefixed(picture.Payload, nal.LengthSize)
		require.NoError(t, err)
		assert.Equal(t, step.expected, units, step.name)
		assert.Equal(t, step.isKeyframe, picture.IsKeyframe, step.name)
	}
}

func FuzzNormalize(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x67\x42\x00\x1e\x80\x00\x00\x01\x68\x80\x00\x00\x01\x06\x06\x01\xc4\x80\x00\x00\x01\x41\x9a"))
	f.Fuzz(func(t *testing.T, data []byte) {
		picture := new(Normalizer).Normalize(nal.SplitAnnexB(data), true)
		units, err := nal.SplitLengthPrefixed(picture.Payload, nal.LengthSize)
		require.NoError(t, err)
		require.Equal(t, picture.IsKeyframe, len(units) >= 3)
	})
}
