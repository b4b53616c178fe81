package h264

import "slices"

// pictureOrder is what frame_num says about the reference pictures before a picture.
type pictureOrder int

const (
	orderUnknown pictureOrder = iota
	orderConsecutive
	orderGap
)

// ReferenceTracker follows frame_num, which counts reference pictures modulo at least 16 and restarts
// at each IDR picture (H.264 section 7.4.3). The zero value has seen no picture.
type ReferenceTracker struct {
	parameters parsedParameters
	// last is the header of the latest picture.
	last SliceHeader
}

// AddPicture takes the next payload in decoding order, and reports whether its frame_num shows that no
// reference picture is missing before it. It returns false if it cannot tell.
func (t *ReferenceTracker) AddPicture(payload []byte) (isConsecutive bool) {
	return t.addUnits(splitPayload(payload)) == orderConsecutive
}

// FrameNumber returns the frame_num of the latest picture, if AddPicture returned true for it.
func (t *ReferenceTracker) FrameNumber() int { return int(t.last.frameNumber) }

func (t *ReferenceTracker) addUnits(units [][]byte) pictureOrder {
	for _, unit := range units {
		t.parameters.addUnit(unit)
	}
	previous := t.last
	t.last = SliceHeader{}
	if index := slices.IndexFunc(units, IsSlice); index >= 0 {
		t.last = t.parameters.parseSliceHeader(units[index])
	}
	return compareFrameNumbers(previous, t.last)
}

func compareFrameNumbers(previous, next SliceHeader) pictureOrder {
	if !previous.IsKnown || !next.IsKnown {
		return orderUnknown
	}
	if previous.resetsFrameNumber {
		previous.frameNumber = 0
	}
	expected := previous.frameNumber
	if previous.isReference {
		expected = (expected + 1) % previous.maxFrameNumber
	}
	// Both fields of a frame have one frame_num, so it does not show that one of them is missing.
	switch number := next.frameNumber; {
	case number == expected && !previous.isField && !next.isField:
		return orderConsecutive
	case number == expected, number == previous.frameNumber && previous.isField, next.isIDR, next.sps.GapsInFrameNumValueAllowedFlag:
		return orderUnknown
	default:
		return orderGap
	}
}

// splitPayload returns the NAL units of a frame's payload. A malformed payload has none.
func splitPayload(payload []byte) [][]byte {
	units, _ := SplitLengthPrefixed(payload, LengthSize)
	return units
}
