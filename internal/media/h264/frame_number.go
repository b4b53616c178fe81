package h264

import (
	"slices"

	"example.com/fieldcam/internal/media/nal"
)

// referenceTracker follows frame_num, which counts reference pictures modulo at least 16 and restarts
// at each IDR picture (H.264 section 7.4.3). The zero value has seen no picture.
type referenceTracker struct {
	parameters parsedParameters
	// last is the header of the latest picture.
	last sliceHeader
}

func (t *referenceTracker) CountSinceIDR() int { return int(t.last.frameNumber) }

func (t *referenceTracker) AddPicture(units [][]byte) nal.Continuity {
	for _, unit := range units {
		t.parameters.addUnit(unit)
	}
	previous := t.last
	t.last = sliceHeader{}
	if index := slices.IndexFunc(units, isSlice); index >= 0 {
		t.last = t.parameters.parseSliceHeader(units[index])
	}
	return compareFrameNumbers(previous, t.last)
}

func compareFrameNumbers(previous, next sliceHeader) nal.Continuity {
	if !previous.isKnown || !next.isKnown {
		return nal.ContinuityUnknown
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
		return nal.ContinuityIntact
	case number == expected, number == previous.frameNumber && previous.isField, next.isIDR, next.sps.GapsInFrameNumValueAllowedFlag:
		return nal.ContinuityUnknown
	default:
		return nal.ContinuityBroken
	}
}
