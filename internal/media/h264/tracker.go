package h264

import "slices"

const (
	// maxKeyframeInterval is the number of pictures without an IDR picture or a recovery point after which a stream
	// is taken to have none. An encoder that marks its keyframes may refer across its other intra pictures.
	maxKeyframeInterval = 300
	// maxInitialFailures is the number of intra or of other pictures at the start of a stream after which, if none could be parsed, the
	// cause is taken to be the encoder and not loss, until one can be.
	maxInitialFailures = 3
)

// tracker implements nal.Tracker and nal.SliceChecker.
type tracker struct {
	referenceTracker
	// intraHoldoff is the number of pictures for which an intra picture is not yet taken as a keyframe.
	intraHoldoff             int
	intraChecks, interChecks checkHistory
}

// checkHistory has the results of CheckSlices for one kind of picture.
type checkHistory struct {
	// initialFailureCount is the number of pictures that were refused before hasPassed was set.
	initialFailureCount int
	hasPassed           bool
}

func (t *tracker) AddParameterSet(unit []byte) { t.parameters.addUnit(unit) }

func (t *tracker) CheckSlices(units [][]byte, skipsInterSlices bool) bool {
	history := &t.interChecks
	if isIntraReference(units) {
		history = &t.intraChecks
	} else if skipsInterSlices {
		return true
	}
	isChecked, isComplete := t.parameters.checkSlices(units)
	if history.hasPassed = history.hasPassed || isChecked && isComplete; !isComplete && !history.hasPassed {
		history.initialFailureCount++
		return history.initialFailureCount > maxInitialFailures
	}
	return isComplete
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
