package h264

import (
	"bytes"
	"slices"

	"example.com/fieldcam/internal/media/nal"
)

const (
	// maxMacroblocks and maxWidthInMacroblocks are the limits of level 6.2.
	maxMacroblocks, maxWidthInMacroblocks = 139_264, 1055
	// maxTrailingBits allows for the stop bit and for an encoder's padding after the last macroblock.
	maxTrailingBits = 64

	// Values of mb_type in an I slice. Those between are Intra_16x16.
	typeIntraNxN, typePCM = 0, 25
	// unavailable is the coefficient count of a block outside the slice.
	unavailable = -1
)

// blockCategory is ctxBlockCat (H.264 table 9-42).
type blockCategory int

const (
	blockLumaDC blockCategory = iota
	blockLumaAC
	blockLuma4x4
	blockChromaDC
	blockChromaAC
	blockLuma8x8
)

var maxCoefficientCounts = [...]int{16, 15, 16, 4, 15, 64}

// macroblock has the fields on which the parsing of its neighbors depends.
type macroblock struct {
	// isCoded is false for a macroblock that is skipped or unavailable.
	isCoded, isInter, isDirect bool
	// motion is indexed by reference list, row and column.
	motion [2][4][4]motion
	// mbType is that of an intra macroblock, as in an I slice.
	mbType                          uint32
	uses8x8Transform, hasChromaMode bool
	// codedBlockPattern has a bit for each 8x8 luma block, and above them 1 for chroma DC, or 2 for DC and AC.
	codedBlockPattern uint32
	// counts has the number of coefficients of each 4x4 block, by plane, row and column.
	counts   [3][4][4]int8
	dcCounts [3]int8
}

func (m macroblock) fillCounts(count int8) macroblock {
	row := [4]int8{count, count, count, count}
	for plane := range m.counts {
		m.counts[plane], m.dcCounts[plane] = [4][4]int8{row, row, row, row}, count
	}
	return m
}

var (
	unavailableMacroblock = macroblock{codedBlockPattern: 0x0f}.fillCounts(unavailable)
	pcmMacroblock         = macroblock{isCoded: true, mbType: typePCM, codedBlockPattern: 0x2f}.fillCounts(16)
)

// entropyReader reads the syntax elements of a slice, given the neighbors of the macroblock or block.
type entropyReader interface {
	// restart is called at the start of the slice data, and after PCM samples.
	restart()
	readSkipFlag(sliceType uint32, left, top *macroblock) bool
	readMacroblockType(sliceType uint32, left, top *macroblock) uint32
	readQuadrantType(sliceType uint32) uint32
	readReference(left, top motion, referenceCount uint32) (isNonzero bool)
	readMotionDifferences(left, top motion) [2]uint8
	readTransformFlag(left, top *macroblock) bool
	skipPredictionMode()
	readChromaMode(left, top *macroblock) (isNonzero bool)
	readCodedBlockPattern(left, top *macroblock, isInter bool) uint32
	skipQuantizerDelta(isPresent bool)
	readBlock(category blockCategory, leftCount, topCount int8) (coefficientCount int8)
	checkEndOfSlice(expected bool)
}

// checkSlices parses the entropy coding of a picture's slices. isComplete is false if one of them does not end
// with the macroblock before the next slice, as when bytes or slices are missing. isChecked is false if there is no slice
// of a progressive 4:2:0 picture.
func (p *parsedParameters) checkSlices(units [][]byte) (isChecked, isComplete bool) {
	var starts []int
	units = slices.DeleteFunc(slices.Clone(units), func(unit []byte) bool { return !isSlice(unit) || p.parseSliceHeader(unit).isRepetition })
	for _, unit := range units {
		starts = append(starts, int(min(newUnitReader(unit, slicePrefixSize).ReadGolomb(), maxMacroblocks)))
	}
	if len(starts) == 0 {
		return false, true
	}
	first := p.parseSliceHeader(units[0])
	for index, unit := range units {
		header := p.parseSliceHeader(unit)
		if first.hasParsableData && header.pictureIdentity != first.pictureIdentity {
			return true, false
		}
		if !header.hasParsableData {
			continue
		}
		end := int(header.sps.PicWidthInMbsMinus1+1) * int(header.sps.PicHeightInMapUnitsMinus1+1)
		if index+1 < len(starts) {
			end = min(end, starts[index+1])
		}
		if isChecked = true; end <= starts[index] || !p.parseSlice(unit, end-starts[index]) {
			return true, false
		}
	}
	return isChecked, true
}

// sliceParser follows H.264 sections 7.3.4 and 7.3.5, and reconstructs nothing.
type sliceParser struct {
	bits               *nal.BitReader
	entropy            entropyReader
	header             sliceHeader
	current, left, top *macroblock
}

// parseSlice reports whether unit has exactly macroblockCount macroblocks.
func (p *parsedParameters) parseSlice(unit []byte, macroblockCount int) bool {
	r := newUnitReader(unit, len(unit))
	r.Data = bytes.TrimRight(r.Data, "\x00") // cabac_zero_words
	s := sliceParser{bits: r, entropy: &cavlcReader{BitReader: r}, header: p.readSliceHeader(r, unit)}
	initializers := contextInitializers
	if s.header.pps.usesCABAC && s.header.sliceType != sliceI {
		initializers = interContextInitializers[min(r.ReadGolomb(), uint32(len(interContextInitializers)-1))]
	}
	quantizer := s.header.pps.initialQuantizer + r.ReadSignedGolomb()
	if s.header.pps.hasDeblockingControl && r.ReadGolomb() != 1 {
		r.SkipGolombs(2)
	}
	if s.header.pps.usesCABAC {
		s.entropy = newCABACReader(r, quantizer, initializers)
	}
	s.entropy.restart()
	width := int(s.header.sps.PicWidthInMbsMinus1) + 1
	recent := make([]macroblock, min(width, max(macroblockCount, 0))+1)
	for index := 0; index < macroblockCount && r.Err == nil; index++ {
		s.current, s.left, s.top = &recent[index%len(recent)], &unavailableMacroblock, &unavailableMacroblock
		if index > 0 && (int(s.header.firstMacroblock)+index)%width > 0 {
			s.left = &recent[(index-1)%len(recent)]
		}
		if index >= width {
			s.top = &recent[(index-width)%len(recent)]
		}
		s.parseMacroblock()
		s.entropy.checkEndOfSlice(index == macroblockCount-1)
	}
	return r.Err == nil && 8*len(r.Data)-r.Position <= maxTrailingBits
}

func (s *sliceParser) parseMacroblock() {
	m, sliceType := s.current, s.header.sliceType
	if sliceType != sliceI && s.entropy.readSkipFlag(sliceType, s.left, s.top) {
		*m = macroblock{}
		s.entropy.skipQuantizerDelta(false)
		return
	}
	switch mbType, interTypeCount := s.entropy.readMacroblockType(sliceType, s.left, s.top), uint32(len(macroblockPartitionings[sliceType])); {
	case mbType < interTypeCount:
		s.parseInterMacroblock(mbType)
	case mbType == interTypeCount+typePCM:
		*m = pcmMacroblock
		s.bits.SkipToByte(32*int(8+s.header.sps.BitDepthLumaMinus8&7) + 16*int(8+s.header.sps.BitDepthChromaMinus8&7))
		s.entropy.restart()
		return
	default:
		s.parseIntraMacroblock(mbType - interTypeCount)
	}
	for plane := 1; plane <= 2 && m.codedBlockPattern>>4 > 0; plane++ {
		m.dcCounts[plane] = s.readBlock(blockChromaDC, s.left.dcCounts[plane], s.top.dcCounts[plane])
	}
	for index := 0; index < 8 && m.codedBlockPattern>>4 > 1; index++ {
		s.parseBlock(blockChromaAC, 1+index/4, index/2%2, index%2)
	}
}

// parseIntraMacroblock parses all that precedes the chroma blocks.
func (s *sliceParser) parseIntraMacroblock(mbType uint32) {
	m := s.current
	switch *m = (macroblock{isCoded: true, mbType: mbType}); mbType {
	case typeIntraNxN:
		blockCount := 16
		if m.uses8x8Transform = s.header.pps.allows8x8Transform && s.entropy.readTransformFlag(s.left, s.top); m.uses8x8Transform {
			blockCount = 4
		}
		for range blockCount {
			s.entropy.skipPredictionMode()
		}
		m.hasChromaMode = s.entropy.readChromaMode(s.left, s.top)
		m.codedBlockPattern = s.entropy.readCodedBlockPattern(s.left, s.top, false)
		s.entropy.skipQuantizerDelta(m.codedBlockPattern != 0)
		s.parseLumaBlocks(blockLuma4x4)
	default:
		m.hasChromaMode = s.entropy.readChromaMode(s.left, s.top)
		m.codedBlockPattern = (m.mbType-1)/4%3<<4 | (m.mbType-1)/12*0x0f
		s.entropy.skipQuantizerDelta(true)
		m.dcCounts[0] = s.readBlock(blockLumaDC, s.selectLumaDCCount(s.left, 0, 3), s.selectLumaDCCount(s.top, 3, 0))
		s.parseLumaBlocks(blockLumaAC)
	}
}

// selectLumaDCCount returns the count of the neighbor's DC block for CABAC, and that of its adjacent block for CAVLC.
func (s *sliceParser) selectLumaDCCount(neighbor *macroblock, row, column int) int8 {
	if s.header.pps.usesCABAC {
		return neighbor.dcCounts[0]
	}
	return neighbor.counts[0][row][column]
}

func (s *sliceParser) parseLumaBlocks(category blockCategory) {
	for quadrant := range 4 {
		switch row, column, counts := quadrant&2, quadrant&1*2, &s.current.counts[0]; {
		case s.current.codedBlockPattern>>quadrant&1 == 0:
		case s.current.uses8x8Transform && s.header.pps.usesCABAC: // CAVLC codes an 8x8 block as four 4x4 blocks.
			count := s.readBlock(blockLuma8x8, 0, 0)
			counts[row][column], counts[row][column+1], counts[row+1][column], counts[row+1][column+1] = count, count, count, count
		default:
			for index := range 4 {
				s.parseBlock(category, 0, row+index/2, column+index%2)
			}
		}
	}
}

// readBlock applies CABAC's rule that an unavailable block counts as coded only beside an intra macroblock.
func (s *sliceParser) readBlock(category blockCategory, leftCount, topCount int8) int8 {
	if s.current.isInter && s.header.pps.usesCABAC {
		leftCount, topCount = max(leftCount, 0), max(topCount, 0)
	}
	return s.entropy.readBlock(category, leftCount, topCount)
}

// selectNeighbors returns the macroblocks that have the neighbors of a block.
func (s *sliceParser) selectNeighbors(row, column int) (left, top *macroblock) {
	left, top = s.current, s.current
	if column == 0 {
		left = s.left
	}
	if row == 0 {
		top = s.top
	}
	return left, top
}

func (s *sliceParser) parseBlock(category blockCategory, plane, row, column int) {
	left, top := s.selectNeighbors(row, column)
	mask := 3 >> min(plane, 1)
	leftCount, topCount := left.counts[plane][row][(column-1)&mask], top.counts[plane][(row-1)&mask][column]
	s.current.counts[plane][row][column] = s.readBlock(category, leftCount, topCount)
}
