package h264

import (
	"math"
	"math/bits"

	"example.com/fieldcam/internal/media/nal"
)

// recoveryPoint is an SEI message that marks a keyframe which is not an IDR picture (H.264 section D.2.8).
type recoveryPoint struct {
	// frameCount is the increase of frame_num after which pictures are correct, if decoding starts here.
	frameCount uint32
	// isBrokenLink is set if the preceding pictures are not those that the encoder referred to.
	isBrokenLink bool
}

func findRecoveryPoint(units [][]byte) (point recoveryPoint, isFound bool) {
	for r := range nal.FindMessages(units, getMessages, nal.MessageRecoveryPoint) {
		isFound = true
		point.frameCount = min(r.ReadGolomb(), math.MaxUint16)
		r.ReadFlag() // exact_match_flag
		point.isBrokenLink = r.ReadFlag() || point.isBrokenLink
	}
	return point, isFound
}

func (p recoveryPoint) buildUnit() []byte {
	const flagBitCount, brokenLinkFlag = 4, 0b0100
	fields := uint64(p.frameCount+1) << flagBitCount
	if p.isBrokenLink {
		fields |= brokenLinkFlag
	}
	return nal.BuildMessageUnit(messageHeader, nal.MessageRecoveryPoint, fields, 2*bits.Len32(p.frameCount+1)-1+flagBitCount)
}

// RefreshTracker follows the pictures from the keyframe at which decoding starts. With intra refresh, that keyframe
// is correct only in part, and the following pictures complete it. The zero value expects the keyframe.
type RefreshTracker struct {
	references referenceTracker
	started    bool
	// remainingCount is the increase of frame_num that the refresh still takes.
	remainingCount uint32
}

// AddPicture takes the next payload in decoding order, and reports whether the refresh is complete.
func (t *RefreshTracker) AddPicture(payload []byte) (isComplete bool) {
	if t.started && t.remainingCount == 0 {
		return true
	}
	units, previousNumber := nal.SplitPayload(payload), t.references.last.frameNumber
	t.references.AddPicture(units)
	if header := t.references.last; !t.started || header.isIDR {
		point, _ := findRecoveryPoint(units)
		t.started, t.remainingCount = true, point.frameCount
	} else if header.isKnown {
		t.remainingCount -= min(t.remainingCount, (header.frameNumber-previousNumber)%header.maxFrameNumber)
	} else {
		t.remainingCount--
	}
	return t.remainingCount == 0
}
