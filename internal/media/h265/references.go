package h265

import (
	"math"
	"slices"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"example.com/fieldcam/internal/media/nal"
)

// referenceState is the part of a decoder's state that says which pictures it has, by their order counts (H.265 sections 8.3.1
// and 8.3.2). Each picture lists all earlier ones that it or a later picture may refer to. The slices are replaced and never
// modified, so a copy is independent. The zero value waits for a keyframe.
type referenceState struct {
	isStarted bool
	// baseOrder is the order count from which the next takes its high bits, and keyframeOrder that of the latest keyframe.
	baseOrder, keyframeOrder int
	// skipsLeadingPictures is set if the latest keyframe lacks pictures that its RASL pictures may refer to.
	skipsLeadingPictures bool
	// available has the pictures that can be referred to, and recent the latest maxReferenceCount pictures.
	available, recent []int
	countSinceIDR     int
}

// addPicture takes the header of an independent slice segment of the next picture.
func (s *referenceState) addPicture(header *sliceHeader) nal.Continuity {
	isCRA := header.unitType == codec.NALUType_CRA_NUT
	switch {
	case header.sps == nil || header.isDependent:
		*s = referenceState{}
		return nal.ContinuityUnknown
	case isIRAP(header.unitType) && (!isCRA || !s.isStarted):
		pictures := []int{header.lowOrder}
		*s = referenceState{
			isStarted: true, baseOrder: header.lowOrder, keyframeOrder: header.lowOrder, skipsLeadingPictures: true,
			available: pictures, recent: pictures,
		}
		return nal.ContinuityUnknown
	case !s.isStarted:
		return nal.ContinuityUnknown
	}
	order := s.extendOrder(header)
	continuity := s.applyReferences(header, order)
	if isCRA {
		s.keyframeOrder, s.skipsLeadingPictures = order, continuity == nal.ContinuityBroken
	}
	if header.isFirstSubLayer && header.isSubLayerReference() && !isRASL(header.unitType) && !isRADL(header.unitType) {
		s.baseOrder = order
	}
	s.recent = append(slices.Clip(s.recent[max(0, len(s.recent)+1-maxReferenceCount):]), order)
	s.countSinceIDR++
	return continuity
}

// extendOrder returns the order count nearest to baseOrder that has the low bits of header.
func (s *referenceState) extendOrder(header *sliceHeader) int {
	modulus := 1 << header.sps.orderBitCount
	distance := (header.lowOrder - s.baseOrder) & (modulus - 1)
	if distance > modulus/2 {
		distance -= modulus
	}
	return s.baseOrder + distance
}

// applyReferences replaces the available pictures with those that header keeps.
func (s *referenceState) applyReferences(header *sliceHeader, order int) nal.Continuity {
	kept, missing, lacksUsedPicture := []int{order}, []int(nil), false
	for _, picture := range header.references {
		switch found, isAvailable := s.findPicture(picture, order, 1<<header.sps.orderBitCount); {
		case isAvailable:
			kept = append(kept, found)
		case found < s.keyframeOrder && order > s.keyframeOrder && !picture.isLongTerm:
			// No picture after a keyframe can refer to one before it, but some encoders use one set for every picture.
		default:
			// A CRA picture is an intra picture. It keeps pictures for its RASL pictures.
			missing, lacksUsedPicture = append(missing, found), lacksUsedPicture || picture.isUsed || header.unitType == codec.NALUType_CRA_NUT
		}
	}
	reorderedCount := 0
	for _, earlier := range s.recent {
		if earlier > order {
			reorderedCount++
		}
	}
	// These orders are impossible unless a missing IDR picture has restarted the count.
	isTrailing := header.unitType < codec.NALUType_RADL_N
	hasRestarted := reorderedCount == maxReferenceCount || slices.Contains(s.recent, order) || isTrailing && order <= s.keyframeOrder
	switch s.available = kept; {
	case isRASL(header.unitType) && s.skipsLeadingPictures:
		return nal.ContinuityUnknown
	case lacksUsedPicture || hasRestarted:
		// One loss is reported once.
		s.available, s.recent, s.keyframeOrder = slices.Concat(kept, missing), nil, math.MinInt
		return nal.ContinuityBroken
	case len(missing) > 0 || reorderedCount > header.sps.reorderCount:
		return nal.ContinuityUnknown
	default:
		return nal.ContinuityIntact
	}
}

// findPicture returns the order count that the picture with currentOrder means by picture.
func (s *referenceState) findPicture(picture reference, currentOrder, modulus int) (order int, isAvailable bool) {
	order, mask := currentOrder+picture.order, -1
	if picture.isLongTerm {
		if order = currentOrder&^(modulus-1) - picture.cycleCount*modulus + picture.order; !picture.hasCycleCount {
			mask = modulus - 1
		}
	}
	if index := slices.IndexFunc(s.available, func(other int) bool { return other&mask == order&mask }); index >= 0 {
		return s.available[index], true
	}
	return order, false
}
