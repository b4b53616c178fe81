package h264

import (
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// maxSliceHeaderPrefix covers a slice's NAL header and its fields up to field_pic_flag.
const maxSliceHeaderPrefix = 24

// ReferenceTracker follows frame_num, which counts reference pictures modulo at least 16 and restarts
// at each IDR picture (H.264 section 7.4.3). The zero value has seen no picture.
type ReferenceTracker struct {
	// sps is nil until a valid one is seen.
	sps        *codec.SPS
	lastNumber uint64
	// expectedNumber is the frame_num of the next picture, if isExpectedKnown is set.
	expectedNumber  uint64
	isExpectedKnown bool
}

// AddPicture takes the next payload in decoding order, and reports whether its frame_num shows that no
// reference picture is missing before it. It returns false if it cannot tell.
func (t *ReferenceTracker) AddPicture(payload []byte) (isConsecutive bool) {
	units, _ := SplitLengthPrefixed(payload, LengthSize) // A malformed payload has no slice.
	for _, unit := range units {
		switch getUnitType(unit) {
		case codec.NALUTypeSPS:
			if t.sps = new(codec.SPS); t.sps.Unmarshal(unit) != nil || t.sps.Log2MaxFrameNumMinus4 > 12 {
				t.sps = nil
			}
		case codec.NALUTypeIDR, codec.NALUTypeNonIDR:
			return t.addSlice(unit)
		}
	}
	t.isExpectedKnown = false
	return false
}

// GetFrameNumber returns the frame_num of the latest picture, if AddPicture returned true for it.
func (t *ReferenceTracker) GetFrameNumber() int { return int(t.lastNumber) }

func (t *ReferenceTracker) addSlice(unit []byte) (isConsecutive bool) {
	const referenceMask = 0x60
	number, isKnown := readFrameNumber(unit, t.sps)
	t.lastNumber, isConsecutive = number, isKnown && t.isExpectedKnown && number == t.expectedNumber
	if isKnown && unit[0]&referenceMask != 0 {
		number = (number + 1) % (16 << t.sps.Log2MaxFrameNumMinus4)
	}
	t.expectedNumber, t.isExpectedKnown = number, isKnown
	return isConsecutive
}

// readFrameNumber fails for a field picture too, since both fields of a frame have one frame_num.
func readFrameNumber(slice []byte, sps *codec.SPS) (number uint64, ok bool) {
	if sps == nil {
		return 0, false
	}
	header, position := codec.EmulationPreventionRemove(slice[1:min(len(slice), maxSliceHeaderPrefix)]), 0
	for range 3 { // first_mb_in_slice, slice_type and pic_parameter_set_id
		if _, err := bits.ReadGolombUnsigned(header, &position); err != nil {
			return 0, false
		}
	}
	if sps.SeparateColourPlaneFlag {
		position += 2
	}
	number, numberErr := bits.ReadBits(header, &position, 4+int(sps.Log2MaxFrameNumMinus4))
	isField, flagErr := bits.ReadFlag(header, &position)
	return number, errors.Join(numberErr, flagErr) == nil && (sps.FrameMbsOnlyFlag || !isField)
}
