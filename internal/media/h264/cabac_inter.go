package h264

import "example.com/fieldcam/internal/media/nal"

// The first context of each syntax element of P and B slices (H.264 table 9-34).
const (
	contextSkipP, contextTypeP, contextIntraTypeP, contextQuadrantTypeP = 11, 14, 17, 21
	contextSkipB, contextTypeB, contextIntraTypeB, contextQuadrantTypeB = 24, 27, 32, 36
	contextHorizontalMotion, contextVerticalMotion, contextReference    = 40, 47, 54
)

// maxMotionDifference is the least sum of two neighbors' differences that selects the last context.
const maxMotionDifference = 33

// readDecisions returns the number whose binary digits are count decisions.
func (r *cabacReader) readDecisions(contextIndex, count int) (value uint32) {
	for range count {
		value = value<<1 | uint32(nal.CountFlag(r.readDecision(contextIndex)))
	}
	return value
}

func (r *cabacReader) readSkipFlag(sliceType uint32, left, top *macroblock) bool {
	first := [...]int{sliceP: contextSkipP, sliceB: contextSkipB}[sliceType]
	return r.readDecision(first + nal.CountFlag(left.isCoded) + nal.CountFlag(top.isCoded))
}

// readTypeP follows table 9-37, as do readTypeB and, for table 9-38, readQuadrantType.
func (r *cabacReader) readTypeP() uint32 {
	switch {
	case r.readDecision(contextTypeP):
		return r.readIntraTypeSuffix(sliceP, contextIntraTypeP)
	case r.readDecision(contextTypeP + 1):
		return 2 - r.readDecisions(contextTypeP+3, 1)
	default:
		return 3 * r.readDecisions(contextTypeP+2, 1)
	}
}

func (r *cabacReader) readTypeB(left, top *macroblock) uint32 {
	const first, last = contextTypeB, contextTypeB + 5
	if !r.readDecision(first + nal.CountFlag(left.isCoded && !left.isDirect) + nal.CountFlag(top.isCoded && !top.isDirect)) {
		return 0
	}
	if !r.readDecision(first + 3) {
		return 1 + r.readDecisions(last, 1)
	}
	switch code := r.readDecisions(first+4, 1)<<3 | r.readDecisions(last, 3); {
	case code < 0b1000:
		return code + 3
	case code == 0b1101:
		return r.readIntraTypeSuffix(sliceB, contextIntraTypeB)
	case code == 0b1110:
		return 11
	case code == 0b1111:
		return 22
	default:
		return 2*code + r.readDecisions(last, 1) - 4
	}
}

func (r *cabacReader) readIntraTypeSuffix(sliceType uint32, first int) uint32 {
	return uint32(len(macroblockPartitionings[sliceType])) + r.readIntraType([6]int{first, first + 1, first + 2, first + 2, first + 3, first + 3})
}

func (r *cabacReader) readQuadrantType(sliceType uint32) uint32 {
	if sliceType == sliceB {
		return r.readQuadrantTypeB()
	}
	switch {
	case r.readDecision(contextQuadrantTypeP):
		return 0
	case !r.readDecision(contextQuadrantTypeP + 1):
		return 1
	default:
		return 3 - r.readDecisions(contextQuadrantTypeP+2, 1)
	}
}

func (r *cabacReader) readQuadrantTypeB() uint32 {
	const first, last = contextQuadrantTypeB, contextQuadrantTypeB + 3
	switch {
	case !r.readDecision(first):
		return 0
	case !r.readDecision(first + 1):
		return 1 + r.readDecisions(last, 1)
	case !r.readDecision(first + 2):
		return 3 + r.readDecisions(last, 2)
	case !r.readDecision(last):
		return 7 + r.readDecisions(last, 2)
	default:
		return 11 + r.readDecisions(last, 1)
	}
}

func (r *cabacReader) readReference(left, top motion, _ uint32) (isNonzero bool) {
	isNonzero = r.readDecision(contextReference + nal.CountFlag(left.hasNonzeroReference) + 2*nal.CountFlag(top.hasNonzeroReference))
	if isNonzero && r.readDecision(contextReference+4) {
		r.bits.CheckSyntax(r.readUnary(contextReference+5, maxReferenceCount) < maxReferenceCount)
	}
	return isNonzero
}

func (r *cabacReader) readMotionDifferences(left, top motion) (differences [2]uint8) {
	const maxPrefix, suffixOrder = 9, 3
	for component, first := range [...]int{contextHorizontalMotion, contextVerticalMotion} {
		sum := left.differences[component] + top.differences[component]
		if !r.readDecision(first + nal.CountFlag(sum >= 3) + nal.CountFlag(sum >= maxMotionDifference)) {
			continue
		}
		magnitude := uint64(1)
		for magnitude < maxPrefix && r.readDecision(first+min(int(magnitude)+2, 6)) {
			magnitude++
		}
		if magnitude == maxPrefix {
			magnitude += r.readBypassGolomb(suffixOrder)
		}
		r.readBypass() // sign
		differences[component] = uint8(min(magnitude, maxMotionDifference))
	}
	return differences
}
