package h264

import "slices"

// Sets of reference lists. Direct prediction uses none.
const (
	list0 = 1 << iota
	list1
	bothLists = list0 | list1
)

// typeP8x8WithoutReferences is P_8x8ref0, which has no reference indexes.
const typeP8x8WithoutReferences = 4

// partitioning divides a macroblock or one of its quadrants into equal parts. Sizes count 4x4 blocks.
type partitioning struct {
	width, height int
	// lists has the reference lists of the first two parts. All parts of a quadrant use the first.
	lists [2]uint8
}

// macroblockPartitionings is indexed by slice type and mb_type (tables 7-13 and 7-14). Higher types are those of an I slice.
var macroblockPartitionings = [sliceTypeCount][]partitioning{
	sliceP: {{4, 4, [2]uint8{list0}}, {4, 2, [2]uint8{list0, list0}}, {2, 4, [2]uint8{list0, list0}}, {width: 2, height: 2}, {width: 2, height: 2}},
	sliceB: listBPartitionings(),
}

func listBPartitionings() (all []partitioning) {
	for lists := range uint8(bothLists + 1) {
		all = append(all, partitioning{4, 4, [2]uint8{lists}})
	}
	for _, lists := range [][2]uint8{
		{list0, list0}, {list1, list1}, {list0, list1}, {list1, list0}, {list0, bothLists}, {list1, bothLists},
		{bothLists, list0}, {bothLists, list1}, {bothLists, bothLists},
	} {
		all = append(all, partitioning{4, 2, lists}, partitioning{2, 4, lists})
	}
	return append(all, partitioning{width: 2, height: 2})
}

// quadrantPartitionings is indexed by slice type and sub_mb_type (tables 7-17 and 7-18).
var quadrantPartitionings = [...][]partitioning{
	sliceP: {{2, 2, [2]uint8{list0}}, {2, 1, [2]uint8{list0}}, {1, 2, [2]uint8{list0}}, {1, 1, [2]uint8{list0}}},
	sliceB: {
		{width: 2, height: 2}, {2, 2, [2]uint8{list0}}, {2, 2, [2]uint8{list1}}, {2, 2, [2]uint8{bothLists}},
		{2, 1, [2]uint8{list0}}, {1, 2, [2]uint8{list0}}, {2, 1, [2]uint8{list1}}, {1, 2, [2]uint8{list1}},
		{2, 1, [2]uint8{bothLists}}, {1, 2, [2]uint8{bothLists}},
		{1, 1, [2]uint8{list0}}, {1, 1, [2]uint8{list1}}, {1, 1, [2]uint8{bothLists}},
	},
}

// motion has the fields of a 4x4 block and one reference list on which the parsing of its neighbors depends.
type motion struct {
	hasNonzeroReference bool
	// differences are the magnitudes of the motion vector's differences, up to maxMotionDifference.
	differences [2]uint8
}

// blockArea is a rectangle of 4x4 blocks in the current macroblock.
type blockArea struct{ row, column, width, height int }

// iterateParts yields the parts of a in coding order.
func (a blockArea) iterateParts(p partitioning) func(func(blockArea) bool) {
	return func(yield func(blockArea) bool) {
		for row := a.row; row < a.row+a.height; row += p.height {
			for column := a.column; column < a.column+a.width; column += p.width {
				if !yield(blockArea{row, column, p.width, p.height}) {
					return
				}
			}
		}
	}
}

// partition is an area with one reference in each of parts.lists[0], and a motion vector for each of its parts.
type partition struct {
	blockArea
	parts partitioning
}

// parseInterMacroblock parses all that precedes the chroma blocks.
func (s *sliceParser) parseInterMacroblock(mbType uint32) {
	m, sliceType := s.current, s.header.sliceType
	*m = macroblock{isInter: true, isDirect: sliceType == sliceB && mbType == 0, isCoded: true}
	layout, partitions := macroblockPartitionings[sliceType][mbType], make([]partition, 0, 4)
	for area := range (blockArea{0, 0, 4, 4}).iterateParts(layout) {
		parts := layout
		if layout.width == 2 && layout.height == 2 {
			parts = quadrantPartitionings[sliceType][s.entropy.readQuadrantType(sliceType)]
		} else {
			parts.lists[0] = layout.lists[len(partitions)]
		}
		partitions = append(partitions, partition{area, parts})
	}
	if sliceType != sliceP || mbType != typeP8x8WithoutReferences {
		s.parseReferences(partitions)
	}
	s.parseMotionVectors(partitions)
	m.codedBlockPattern = s.entropy.readCodedBlockPattern(s.left, s.top, true)
	hasSmallParts := slices.ContainsFunc(partitions, func(p partition) bool {
		return min(p.parts.width, p.parts.height) < 2 || p.parts.lists[0] == 0 && !s.header.sps.Direct8x8InferenceFlag
	})
	m.uses8x8Transform = m.codedBlockPattern&0x0f != 0 && s.header.pps.allows8x8Transform && !hasSmallParts &&
		s.entropy.readTransformFlag(s.left, s.top)
	s.entropy.skipQuantizerDelta(m.codedBlockPattern != 0)
	s.parseLumaBlocks(blockLuma4x4)
}

func (s *sliceParser) parseReferences(partitions []partition) {
	for list, referenceCount := range s.header.referenceCounts {
		for _, p := range partitions {
			if referenceCount > 1 && p.parts.lists[0]>>list&1 != 0 {
				left, top := s.getNeighborMotion(list, p.blockArea)
				s.setMotion(list, p.blockArea, motion{hasNonzeroReference: s.entropy.readReference(left, top, referenceCount)})
			}
		}
	}
}

func (s *sliceParser) parseMotionVectors(partitions []partition) {
	for list := range s.current.motion {
		for _, p := range partitions {
			if p.parts.lists[0]>>list&1 == 0 {
				continue
			}
			for part := range p.iterateParts(p.parts) {
				value := s.current.motion[list][part.row][part.column]
				value.differences = s.entropy.readMotionDifferences(s.getNeighborMotion(list, part))
				s.setMotion(list, part, value)
			}
		}
	}
}

func (s *sliceParser) getNeighborMotion(list int, area blockArea) (left, top motion) {
	leftMacroblock, topMacroblock := s.selectNeighbors(area.row, area.column)
	return leftMacroblock.motion[list][area.row][(area.column-1)&3], topMacroblock.motion[list][(area.row-1)&3][area.column]
}

func (s *sliceParser) setMotion(list int, area blockArea, value motion) {
	for block := range area.iterateParts(partitioning{width: 1, height: 1}) {
		s.current.motion[list][block.row][block.column] = value
	}
}
