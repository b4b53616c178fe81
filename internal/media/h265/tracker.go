package h265

import (
	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"example.com/fieldcam/internal/media/nal"
)

// tracker implements nal.Tracker.
type tracker struct {
	parameters parsedParameters
	references referenceState
	// isLinkBroken is set if the latest picture is a keyframe that lacks pictures which its RASL pictures may refer to.
	isLinkBroken bool
}

func (t *tracker) AddParameterSet(unit []byte) { t.parameters.addUnit(unit) }

func (t *tracker) AddPicture(units [][]byte) (continuity nal.Continuity) {
	hasSlice := false
	for _, unit := range units {
		if t.addOtherUnit(unit); isSlice(unit) && !hasSlice {
			header := t.parameters.parseSliceHeader(unit)
			continuity, hasSlice = t.references.addPicture(&header), true
			t.isLinkBroken = t.references.skipsLeadingPictures
		}
	}
	if !hasSlice {
		t.references = referenceState{}
	}
	return continuity
}

// addOtherUnit takes a parameter set, or an end of sequence, after which a CRA picture starts decoding anew.
func (t *tracker) addOtherUnit(unit []byte) {
	t.parameters.addUnit(unit)
	if unitType := getUnitType(unit); (Syntax{}).GetRole(unit) == nal.RoleSuffix && unitType != codec.NALUType_SUFFIX_SEI_NUT {
		t.references = referenceState{}
	}
}

func (t *tracker) IsIntraPicture(units [][]byte) bool { return isIRAP(findSliceType(units)) }

func (t *tracker) CheckSlices(units [][]byte) (isChecked, isComplete bool) {
	return t.parameters.checkSliceSizes(units)
}

func (t *tracker) CountSinceIDR() int { return t.references.countSinceIDR }

// ClassifyPicture accepts IDR, CRA and BLA pictures. It marks a CRA picture whose RASL pictures cannot be decoded.
func (t *tracker) ClassifyPicture(units [][]byte, isIntact bool) (isKeyframe bool, added [][]byte) {
	unitType := findSliceType(units)
	if unitType == codec.NALUType_CRA_NUT && (!isIntact || t.isLinkBroken) && !hasBrokenLinkMessage(units) {
		added = [][]byte{buildBrokenLinkUnit()}
	}
	return isIRAP(unitType), added
}

// splitter implements nal.Splitter (H.265 section 7.4.2.4.4).
type splitter struct {
	tracker tracker
	// first and last are the headers of the current picture's first and latest slice segments, if hasSlice is set.
	first, last sliceHeader
	hasSlice    bool
}

func (s *splitter) ClassifySlice(prefix []byte) (nal.Counters, nal.Boundary) {
	header, references := s.tracker.parameters.parseSliceHeader(prefix), s.tracker.references
	switch {
	case !s.startsPicture(&header):
		return header.getCounters(), nal.SamePicture
	case !header.isFirst || references.addPicture(&header) == nal.ContinuityBroken:
		return header.getCounters(), nal.NewPictureAfterLoss
	default:
		return header.getCounters(), nal.NewPicture
	}
}

func (s *splitter) AddUnit(unit []byte) {
	if s.tracker.addOtherUnit(unit); !isSlice(unit) {
		return
	}
	header := s.tracker.parameters.parseSliceHeader(unit)
	if s.startsPicture(&header) {
		s.first = header
		s.tracker.references.addPicture(&header)
	}
	s.last, s.hasSlice = header, true
}

func (s *splitter) startsPicture(header *sliceHeader) bool {
	if !s.hasSlice || header.isFirst || header.unitType != s.last.unitType {
		return true
	}
	// Separate color planes repeat each address.
	isComparable := header.sps != nil && s.first.sps != nil && s.last.sps != nil
	return isComparable && (header.address <= s.last.address && !header.sps.hasSeparatePlanes ||
		!header.isDependent && !s.first.isDependent && header.lowOrder != s.first.lowOrder)
}
