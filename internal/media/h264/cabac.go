package h264

import (
	"math/bits"

	"example.com/fieldcam/internal/media/nal"
)

// The first context of each syntax element (H.264 table 9-34), and of each block category (table 9-40).
const (
	contextMacroblockType = 3
	contextQuantizerDelta = 60
	contextChromaMode     = 64
	contextPredictionFlag = 68
	contextPredictionMode = 69
	contextLumaPattern    = 73
	contextChromaPattern  = 77
	contextCodedBlockFlag = 85
	contextTransformFlag  = 399
	contextCount          = 436
)

var blockContexts = [...]struct{ significant, last, level int }{
	{105, 166, 227}, {120, 181, 237}, {134, 195, 247}, {149, 210, 257}, {152, 213, 266}, {402, 417, 426},
}

// cabacReader is the entropyReader for arithmetic coding (H.264 section 9.3).
//
// Its time is linear in its input: a decision takes at least 6 from codeRange, so at most 43 in a row read
// no bit. Every loop within a macroblock has a constant limit, and the end of the input ends the slice.
type cabacReader struct {
	bits               *nal.BitReader
	codeRange, offset  uint32
	contexts           [contextCount]struct{ state, mostProbable uint8 }
	hadQuantizerChange bool
}

func newCABACReader(input *nal.BitReader, quantizer int, initializers map[int][]int8) *cabacReader {
	r := &cabacReader{bits: input}
	for first, pairs := range initializers {
		for index := range len(pairs) / 2 {
			state := min(max(int(pairs[2*index])*min(max(quantizer, 0), 51)>>4+int(pairs[2*index+1]), 1), 126)
			context := &r.contexts[first+index]
			context.state, context.mostProbable = uint8(max(63-state, state-64)), uint8(state/64)
		}
	}
	return r
}

func (r *cabacReader) restart() {
	r.bits.SkipToByte(0)
	r.codeRange, r.offset, r.hadQuantizerChange = 510, r.bits.ReadBits(9), false
}

func (r *cabacReader) renormalize() {
	if shift := 9 - bits.Len32(r.codeRange); shift > 0 {
		r.codeRange, r.offset = r.codeRange<<shift, r.offset<<shift|r.bits.ReadBits(shift)
	}
}

func (r *cabacReader) readDecision(contextIndex int) bool {
	context := &r.contexts[contextIndex]
	value, leastRange := context.mostProbable, uint32(leastProbableRanges[context.state][r.codeRange>>6&3])
	if r.codeRange -= leastRange; r.offset < r.codeRange {
		context.state = min(context.state+1, 62)
	} else {
		if value ^= 1; context.state == 0 {
			context.mostProbable = value
		}
		r.offset, r.codeRange, context.state = r.offset-r.codeRange, leastRange, leastProbableTransitions[context.state]
	}
	r.renormalize()
	return value == 1
}

func (r *cabacReader) readBypass() bool {
	if r.offset = r.offset<<1 | r.bits.ReadBits(1); r.offset < r.codeRange {
		return false
	}
	r.offset -= r.codeRange
	return true
}

func (r *cabacReader) readTermination() bool {
	if r.codeRange -= 2; r.offset >= r.codeRange {
		return true
	}
	r.renormalize()
	return false
}

// readUnary returns the number of decisions before a zero, up to limit.
func (r *cabacReader) readUnary(contextIndex, limit int) (count int) {
	for count < limit && r.readDecision(contextIndex) {
		count++
	}
	return count
}

// readBypassGolomb reads an Exp-Golomb code of the given order.
func (r *cabacReader) readBypassGolomb(order int) (value uint64) {
	const maxOrder = 32
	for ; order < maxOrder && r.readBypass(); order++ {
		value += 1 << order
	}
	for order--; order >= 0; order-- {
		value += uint64(nal.CountFlag(r.readBypass())) << order
	}
	return value
}

func (r *cabacReader) readMacroblockType(sliceType uint32, left, top *macroblock) uint32 {
	switch sliceType {
	case sliceP:
		return r.readTypeP()
	case sliceB:
		return r.readTypeB(left, top)
	}
	const first = contextMacroblockType
	increment := nal.CountFlag(left.mbType != typeIntraNxN) + nal.CountFlag(top.mbType != typeIntraNxN)
	return r.readIntraType([6]int{first + increment, first + 3, first + 4, first + 5, first + 6, first + 7})
}

// readIntraType takes the context of each decision of table 9-36.
func (r *cabacReader) readIntraType(contexts [6]int) uint32 {
	if !r.readDecision(contexts[0]) {
		return typeIntraNxN
	}
	if r.readTermination() {
		return typePCM
	}
	mbType := 1 + 12*nal.CountFlag(r.readDecision(contexts[1]))
	if r.readDecision(contexts[2]) {
		mbType += 4 + 4*nal.CountFlag(r.readDecision(contexts[3]))
	}
	return uint32(mbType + 2*nal.CountFlag(r.readDecision(contexts[4])) + nal.CountFlag(r.readDecision(contexts[5])))
}

func (r *cabacReader) readTransformFlag(left, top *macroblock) bool {
	return r.readDecision(contextTransformFlag + nal.CountFlag(left.uses8x8Transform) + nal.CountFlag(top.uses8x8Transform))
}

func (r *cabacReader) skipPredictionMode() {
	if !r.readDecision(contextPredictionFlag) {
		for range 3 {
			r.readDecision(contextPredictionMode)
		}
	}
}

func (r *cabacReader) readChromaMode(left, top *macroblock) bool {
	isNonzero := r.readDecision(contextChromaMode + nal.CountFlag(left.hasChromaMode) + nal.CountFlag(top.hasChromaMode))
	if isNonzero {
		r.readUnary(contextChromaMode+3, 2)
	}
	return isNonzero
}

func (r *cabacReader) readCodedBlockPattern(left, top *macroblock, _ bool) (pattern uint32) {
	for quadrant := range 4 {
		leftPattern := [...]uint32{left.codedBlockPattern, pattern}[quadrant%2]
		topPattern := [...]uint32{top.codedBlockPattern, pattern}[quadrant/2]
		if r.readDecision(contextLumaPattern + int(^leftPattern>>(quadrant^1)&1+^topPattern>>(quadrant^2)&1*2)) {
			pattern |= 1 << quadrant
		}
	}
	for level := range uint32(2) {
		increment := nal.CountFlag(left.codedBlockPattern>>4 > level) + 2*nal.CountFlag(top.codedBlockPattern>>4 > level)
		if !r.readDecision(contextChromaPattern + 4*int(level) + increment) {
			break
		}
		pattern += 1 << 4
	}
	return pattern
}

func (r *cabacReader) skipQuantizerDelta(isPresent bool) {
	const limit = 128
	r.hadQuantizerChange = isPresent && r.readDecision(contextQuantizerDelta+nal.CountFlag(r.hadQuantizerChange))
	if r.hadQuantizerChange && r.readDecision(contextQuantizerDelta+2) {
		r.bits.CheckSyntax(r.readUnary(contextQuantizerDelta+3, limit) < limit)
	}
}

func (r *cabacReader) readBlock(category blockCategory, leftCount, topCount int8) (count int8) {
	flagContext := contextCodedBlockFlag + 4*int(category) + nal.CountFlag(leftCount != 0) + 2*nal.CountFlag(topCount != 0)
	if category != blockLuma8x8 && !r.readDecision(flagContext) {
		return 0
	}
	contexts := blockContexts[category]
	for index := range maxCoefficientCounts[category] - 1 {
		significant, last := index, index
		if category == blockLuma8x8 {
			significant, last = int(significantIncrements8x8[index]), int(lastIncrements8x8[index])
		}
		if r.readDecision(contexts.significant + significant) {
			if r.readDecision(contexts.last + last) {
				break
			}
			count++
		}
	}
	r.skipLevels(contexts.level, count+1)
	return count + 1
}

func (r *cabacReader) skipLevels(firstContext int, count int8) {
	const maxPrefix = 13
	oneCount, largerCount := 0, 0
	for range count {
		if !r.readDecision(firstContext + nal.CountFlag(largerCount == 0)*min(1+oneCount, 4)) {
			oneCount++
		} else if largerCount++; r.readUnary(firstContext+4+min(largerCount, 5), maxPrefix) == maxPrefix {
			r.readBypassGolomb(0)
		}
		r.readBypass() // sign
	}
}

func (r *cabacReader) checkEndOfSlice(expected bool) {
	r.bits.CheckSyntax(r.readTermination() == expected)
}
