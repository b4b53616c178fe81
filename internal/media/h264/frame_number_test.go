package h264

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/nal"
)

// baselineSPS is from x264, and has a frame_num of 4 bits.
var baselineSPS = []byte{
	0x67, 0x42, 0xc0, 0x28, 0xd9, 0x00, 0x78, 0x02, 0x27, 0xe5, 0x84, 0, 0, 3, 0, 4, 0, 0, 3, 0, 0xf0, 0x3c, 0x60, 0xc9, 0x20,
}

var baselinePPS = []byte{0x68, 0xcb, 0x8c, 0xb2}

var userData = []byte{0x06, 5, 1, 6, 0x80}

func newSlice(nalHeader, frameNumber byte) []byte { return []byte{nalHeader, 0xe1 | frameNumber<<1} }

func TestReferenceTrackerFindsMissingReferencePictures(t *testing.T) {
	const idr, reference, nonReference = 0x65, 0x41, 0x01
	var tracker referenceTracker
	for _, step := range []struct {
		name     string
		units    [][]byte
		expected bool
	}{
		{"no SPS", [][]byte{newSlice(reference, 0)}, false},
		{"first picture", [][]byte{baselineSPS, baselinePPS, newSlice(idr, 0)}, false},
		{"non-reference picture", [][]byte{newSlice(nonReference, 1)}, true},
		{"reference picture after it", [][]byte{userData, newSlice(reference, 1)}, true},
		{"missing pictures", [][]byte{newSlice(reference, 15)}, false},
		{"wraparound", [][]byte{newSlice(reference, 0)}, true},
		{"truncated slice", [][]byte{{reference}}, false},
		{"picture after it", [][]byte{newSlice(reference, 1)}, false},
	} {
		require.Equal(t, step.expected, tracker.AddPicture(step.units) == nal.ContinuityIntact, step.name)
	}
}

func TestOnlyAResetOperationRestartsFrameNumbers(t *testing.T) {
	// P slices with frame_num 3. The second has memory_management_control_operation 5.
	for expected, slice := range map[nal.Continuity][]byte{nal.ContinuityBroken: {0x41, 0xe6, 0x20}, nal.ContinuityIntact: {0x41, 0xe6, 0x4d, 0x80}} {
		var tracker referenceTracker
		tracker.AddPicture([][]byte{baselineSPS, baselinePPS, slice})
		require.Equal(t, expected, tracker.AddPicture([][]byte{newSlice(0x41, 1)}))
	}
}

func FuzzReferenceTracker(f *testing.F) {
	f.Add(nal.JoinLengthPrefixed([][]byte{baselineSPS, baselinePPS, newSlice(0x65, 0)}), nal.JoinLengthPrefixed([][]byte{newSlice(0x41, 1)}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var tracker referenceTracker
		require.NotEqual(t, nal.ContinuityIntact, tracker.AddPicture(nal.SplitPayload(first)))
		var refresh RefreshTracker
		require.True(t, !refresh.AddPicture(first) || refresh.AddPicture(second))
		orientation := Syntax{}.ParseEntryPoint(nal.SplitPayload(first)).Orientation
		require.Equal(t, orientation, nal.ConvertMatrix(orientation.Matrix()))
		if tracker.AddPicture(nal.SplitPayload(second)) == nal.ContinuityIntact {
			require.Less(t, tracker.CountSinceIDR(), 1<<16)
		}
	})
}
