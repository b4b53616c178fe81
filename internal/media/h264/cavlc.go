package h264

import (
	"strings"

	"example.com/fieldcam/internal/media/nal"
)

// codeTable is a binary tree of code words. A child is the index of a node, the complement of a value, or 0 for no code word.
type codeTable [][2]int16

// newCodeTables takes the code words of each table in the order of their values. A "-" skips a value.
func newCodeTables(texts ...string) (tables []codeTable) {
	for _, text := range texts {
		table := make(codeTable, 1)
		for value, word := range strings.Fields(text) {
			node := int16(0)
			for index, digit := range strings.Trim(word, "-") {
				if index == len(word)-1 {
					table[node][digit-'0'] = ^int16(value)
				} else if table[node][digit-'0'] == 0 {
					table[node][digit-'0'] = int16(len(table))
					table = append(table, [2]int16{})
				}
				node = table[node][digit-'0']
			}
		}
		tables = append(tables, table)
	}
	return tables
}

// cavlcReader is the entropyReader for variable-length codes (H.264 section 9.2).
type cavlcReader struct {
	*nal.BitReader
	// runLength counts the rest of the current mb_skip_run, and the macroblock after it.
	runLength uint32
}

func (r *cavlcReader) readCode(table codeTable) int {
	node := table[0][r.ReadBits(1)]
	for node > 0 {
		node = table[node][r.ReadBits(1)]
	}
	r.CheckSyntax(node != 0)
	return max(int(^node), 0)
}

func (r *cavlcReader) readBoundedGolomb(limit uint32) uint32 {
	value := r.ReadGolomb()
	r.CheckSyntax(value <= limit)
	return min(value, limit)
}

func (*cavlcReader) restart()                                  {}
func (r *cavlcReader) readTransformFlag(_, _ *macroblock) bool { return r.ReadFlag() }
func (r *cavlcReader) readChromaMode(_, _ *macroblock) bool    { return r.readBoundedGolomb(3) > 0 }

// checkEndOfSlice checks only the skipped macroblocks, since the end of the data ends a slice.
func (r *cavlcReader) checkEndOfSlice(expected bool) { r.CheckSyntax(!expected || r.runLength <= 1) }

func (r *cavlcReader) readSkipFlag(uint32, *macroblock, *macroblock) bool {
	if r.runLength == 0 {
		r.runLength = r.readBoundedGolomb(maxMacroblocks) + 1
	}
	r.runLength--
	return r.runLength > 0
}

func (r *cavlcReader) readMacroblockType(sliceType uint32, _, _ *macroblock) uint32 {
	return r.readBoundedGolomb(uint32(len(macroblockPartitionings[sliceType])) + typePCM)
}

func (r *cavlcReader) readQuadrantType(sliceType uint32) uint32 {
	return r.readBoundedGolomb(uint32(len(quadrantPartitionings[sliceType]) - 1))
}

func (r *cavlcReader) readReference(_, _ motion, referenceCount uint32) (isNonzero bool) {
	if referenceCount == 2 {
		return !r.ReadFlag()
	}
	return r.readBoundedGolomb(referenceCount-1) > 0
}

func (r *cavlcReader) readMotionDifferences(_, _ motion) [2]uint8 {
	r.SkipGolombs(2)
	return [2]uint8{} // No code depends on them.
}

func (r *cavlcReader) skipPredictionMode() {
	if !r.ReadFlag() {
		r.ReadBits(3)
	}
}

func (r *cavlcReader) readCodedBlockPattern(_, _ *macroblock, isInter bool) uint32 {
	code := r.readBoundedGolomb(uint32(len(intraBlockPatterns) - 1))
	if isInter {
		return uint32(interBlockPatterns[code])
	}
	return uint32(intraBlockPatterns[code])
}

func (r *cavlcReader) skipQuantizerDelta(isPresent bool) { r.SkipGolombs(nal.CountFlag(isPresent)) }

func (r *cavlcReader) readBlock(category blockCategory, leftCount, topCount int8) int8 {
	predicted := max(leftCount, topCount, 0)
	if leftCount != unavailable && topCount != unavailable {
		predicted = (leftCount + topCount + 1) / 2
	}
	tokenTable, zeroTables := tokenTables[[...]int{0, 1, 2, 2, 3}[min(predicted/2, 4)]], totalZeroTables
	if category == blockChromaDC {
		tokenTable, zeroTables = tokenTables[4], chromaTotalZeroTables
	}
	token := r.readCode(tokenTable)
	count, zeroCount := token/4, 0
	r.skipLevels(count, token%4)
	if count > 0 && count < maxCoefficientCounts[category] {
		zeroCount = r.readCode(zeroTables[count-1])
	}
	r.CheckSyntax(count+zeroCount <= maxCoefficientCounts[category])
	for index := 1; index < count && zeroCount > 0; index++ {
		zeroCount -= r.readCode(runTables[min(zeroCount, len(runTables))-1])
	}
	r.CheckSyntax(zeroCount >= 0)
	return int8(count)
}

func (r *cavlcReader) skipLevels(count, trailingOneCount int) {
	const maxPrefix, maxSuffixLength = 31, 6
	for range trailingOneCount {
		r.ReadFlag() // sign
	}
	suffixLength := nal.CountFlag(count > 10 && trailingOneCount < 3)
	for index := trailingOneCount; index < count; index++ {
		prefix := 0
		for prefix < maxPrefix && !r.ReadFlag() {
			prefix++
		}
		code := prefix<<suffixLength + 2*nal.CountFlag(index == trailingOneCount && trailingOneCount < 3)
		switch { // An escape code is above every threshold, whatever its suffix.
		case prefix >= 15:
			r.ReadBits(prefix - 3)
		case prefix == 14 && suffixLength == 0:
			r.ReadBits(4)
		case suffixLength > 0:
			code += int(r.ReadBits(suffixLength))
		}
		if suffixLength = max(suffixLength, 1); code/2+1 > 3<<(suffixLength-1) {
			suffixLength = min(suffixLength+1, maxSuffixLength)
		}
	}
}
