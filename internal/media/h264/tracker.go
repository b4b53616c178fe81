package h264

import "slices"

// maxKeyframeInterval is the number of pictures without an IDR picture or a recovery point after which a stream
// is taken to have none. An encoder that marks its keyframes may refer across its other intra pictures.
const maxKeyframeInterval = 300

// tracker implements nal.Tracker.
type tracker struct {
	referenceTracker
	// intraHoldoff is the number of pictures for which an intra picture is not yet taken as a keyframe.
	intraHoldoff int
}

func (t *tracker) AddParameterSet(unit []byte) { t.parameters.addUnit(unit) }

func (t *tracker) IsIntraPicture(units [][]byte) bool { return isIntraReference(units) }

func (t *tracker) CheckSlices(units [][]byte) (isChecked, isComplete bool) {
	return t.parameters.checkSlices(units)
}

// ClassifyPicture accepts an IDR picture, a recovery point, or an intra picture of a stream that has neither. It adds
// a recovery point where the picture has none, or where the pictures before it are missing.
func (t *tracker) ClassifyPicture(units [][]byte, isIntact bool) (isKeyframe bool, added [][]byte) {
	point, hasPoint := findRecoveryPoint(units)
	isIDR := slices.ContainsFunc(units, isIDRSlice)
	if isIDR || hasPoint {
		t.intraHoldoff = maxKeyframeInterval
	} else if t.intraHoldoff = max(0, t.intraHoldoff-1); t.intraHoldoff > 0 || !isIntraReference(units) {
		return false, nil
	}
	if isIDR || hasPoint && isIntact {
		return true, nil
	}
	point.isBrokenLink = !isIntact
	return true, [][]byte{point.buildUnit()}
}
