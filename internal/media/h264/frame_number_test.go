package h264

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// baselineSPS is from x264, and has a frame_num of 4 bits.
var baselineSPS = []byte{
	0x67, 0x42, 0xc0, 0x28, 0xd9, 0x00, 0x78, 0x02, 0x27, 0xe5, 0x84, 0, 0, 3, 0, 4, 0, 0, 3, 0, 0xf0, 0x3c, 0x60, 0xc9, 0x20,
}

var baselinePPS = []byte{0x68, 0xcb, 0x8c, 0xb2}

func newSlice(nalHeader, frameNumber byte) []byte { return []byte{nalHeader, 0xe1 | frameNumber<<1} }

func TestReferenceTrackerFindsMissingReferencePictures(t *testing.T) {
	const idr, reference, nonReference = 0x65, 0x41, 0x01
	var tracker ReferenceTracker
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
		require.Equal(t, step.expected, tracker.AddPicture(joinLengthPrefixed(step.units)), step.name)
	}
}

func TestOnlyAResetOperationRestartsFrameNumbers(t *testing.T) {
	// P slices with frame_num 3. The second has memory_management_control_operation 5.
	for expected, slice := range map[pictureOrder][]byte{orderGap: {0x41, 0xe6, 0x20}, orderConsecutive: {0x41, 0xe6, 0x4d, 0x80}} {
		var tracker ReferenceTracker
		tracker.addUnits([][]byte{baselineSPS, baselinePPS, slice})
		require.Equal(t, expected, tracker.addUnits([][]byte{newSlice(0x41, 1)}))
	}
}

func FuzzReferenceTracker(f *testing.F) {
	f.Add(joinLengthPrefixed([][]byte{baselineSPS, baselinePPS, newSlice(0x65, 0)}), joinLengthPrefixed([][]byte{newSlice(0x41, 1)}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var tracker ReferenceTracker
		require.False(t, tracker.AddPicture(first))
		var refresh RefreshTracker
		require.True(t, !refresh.AddPicture(first) || refresh.AddPicture(second))
		require.Equal(t, ReadOrientation(first), ConvertMatrix(ReadOrientation(first).Matrix()))
		if tracker.AddPicture(second) {
			require.Less(t, tracker.FrameNumber(), 1<<16)
		}
	})
}
