package video

import (
	"time"

	"example.com/fieldcam/internal/media/nal"
)

// FrameRateTracker finds missing pictures that a nal.Tracker cannot: non-reference pictures, a multiple of a counter's modulus,
// and those before or around an IDR picture. The zero value has seen no picture.
//
// A gap in the timestamps may also be a variable frame rate. It is a loss only if the encoder has counted the missing pictures.
type FrameRateTracker struct {
	decodeTime, presentationTime, idrPresentationTime, frameInterval time.Duration
	// position is the number of frame intervals from the latest IDR picture to the latest picture, in presentation order.
	position int
	// isConstant is set if every picture since that IDR picture has had the count of its position.
	isConstant bool
	// isVariable is set from a picture that has not, to the end of a GOP in which all have. Until then a match may be chance.
	isVariable bool
	// idrInterval is the position of that IDR picture after the one before it, or 0 if the rate was not constant.
	idrInterval            int
	hasNonReferencePicture bool
}

// AddPicture takes the next picture in decoding order, and reports whether pictures are missing before it.
func (t *FrameRateTracker) AddPicture(header nal.Counters, decodeTime, presentationTime time.Duration) (followsLoss bool) {
	interval := decodeTime - t.decodeTime
	hasGap := t.isConstant && t.frameInterval > 0 && interval > t.frameInterval*3/2
	if !t.isConstant {
		t.frameInterval = 0
	} else if !hasGap {
		t.frameInterval = interval
	}
	// With reordering, the decoding times after an IDR picture repeat the intervals before it, which no count confirms.
	hasGap = hasGap && !t.isVariable && decodeTime > t.idrPresentationTime+t.frameInterval/2
	if t.isConstant = t.isConstant && header.IsKnown && t.frameInterval > 0; t.isConstant {
		t.position += int((presentationTime - t.presentationTime).Round(t.frameInterval) / t.frameInterval)
	}
	t.decodeTime, t.presentationTime = decodeTime, presentationTime
	t.hasNonReferencePicture = t.hasNonReferencePicture || header.IsKnown && !header.IsReference
	if hasGap && t.idrInterval > 0 && t.position >= t.idrInterval {
		t.position %= t.idrInterval
	}
	if header.IsIDR {
		followsLoss = hasGap && t.position == 0
		if t.idrInterval = 0; t.isConstant && !hasGap {
			t.idrInterval = t.position
		}
		t.isVariable = t.isVariable && !t.isConstant
		t.position, t.isConstant, t.idrPresentationTime = 0, true, presentationTime
		return followsLoss
	}
	matchesFrameNumber := t.isConstant && header.MaxFrameNumber > 0 && uint32(t.position)%header.MaxFrameNumber == header.FrameNumber
	matchesOrderCount := t.isConstant && header.MaxOrderCount > 0 && header.OrderStep*uint32(t.position)%header.MaxOrderCount == header.OrderCount
	t.isVariable = t.isVariable || t.isConstant && !matchesFrameNumber && !matchesOrderCount
	t.isConstant = matchesFrameNumber || matchesOrderCount
	// Some encoders advance the order count for a picture that they skip, so frame_num decides if it counts every picture.
	if t.hasNonReferencePicture {
		return hasGap && matchesOrderCount
	}
	return hasGap && matchesFrameNumber
}
