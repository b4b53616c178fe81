package h265

import (
	"slices"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"example.com/fieldcam/internal/media/nal"
)

const (
	// maxHeaderSize covers a slice header up to the end of its reference picture set, and an SPS up to its identifier.
	maxHeaderSize = 512
	// maxOrderDistance is the limit of a difference between the order counts of two pictures.
	maxOrderDistance = 1<<15 - 1
)

// reference is an entry of a reference picture set (H.265 section 8.3.2).
type reference struct {
	// order is the difference of order counts from the current picture. For a long-term picture it is the low bits of its own.
	order int
	// isUsed is false if only later pictures may be predicted from it.
	isUsed     bool
	isLongTerm bool
	// If hasCycleCount is set, the high bits of a long-term picture's order count are cycleCount below the current picture's.
	hasCycleCount bool
	cycleCount    int
}

// sliceHeader has the fields that delimit and order a stream's pictures.
type sliceHeader struct {
	unitType                 codec.NALUType
	isFirst, isFirstSubLayer bool
	// sps is nil if the header is cut off, or a parameter set is missing. The fields below are then zero.
	sps     *SPS
	pps     *pictureParameters
	address uint32
	// A dependent slice segment has no field after address.
	isDependent bool
	// lowOrder is slice_pic_order_cnt_lsb.
	lowOrder   int
	references []reference
	sliceType  uint32
	// usesSampleOffsets is set by skipPredictionFields.
	usesSampleOffsets bool
}

func (p *parsedParameters) parseSliceHeader(unit []byte) sliceHeader {
	return p.readSliceHeader(newUnitReader(unit, maxHeaderSize), unit)
}

// readSliceHeader follows H.265 section 7.3.6.1 to the end of the reference picture set.
func (p *parsedParameters) readSliceHeader(r *nal.BitReader, unit []byte) sliceHeader {
	unknown := sliceHeader{unitType: getUnitType(unit), isFirst: r.ReadFlag(), isFirstSubLayer: unit[1]&subLayerMask == 1}
	if isIRAP(unknown.unitType) {
		r.ReadFlag() // no_output_of_prior_pics_flag
	}
	header, pps := unknown, p.pps[readLimitedGolomb(r, maxPPSID)]
	if pps == nil || p.sps[pps.spsID] == nil {
		return unknown
	}
	if header.sps, header.pps = p.sps[pps.spsID], pps; !header.isFirst {
		header.isDependent = pps.allowsDependentSegments && r.ReadFlag()
		header.address = r.ReadBits(header.sps.addressBitCount)
	}
	if !header.isDependent {
		r.ReadBits(pps.extraBitCount)
		header.sliceType = readLimitedGolomb(r, sliceI)
		r.ReadBits(nal.CountFlag(pps.hasOutputFlag) + 2*nal.CountFlag(header.sps.hasSeparatePlanes))
	}
	if !header.isDependent && !isIDR(header.unitType) {
		header.lowOrder = int(r.ReadBits(header.sps.orderBitCount))
		header.references = readReferences(r, header.sps)
	}
	if r.Err != nil {
		return unknown
	}
	return header
}

// isSubLayerReference is false for a picture to which none of its own sub-layer refers.
func (h *sliceHeader) isSubLayerReference() bool { return isIRAP(h.unitType) || h.unitType%2 == 1 }

func (h *sliceHeader) getCounters() nal.Counters {
	if h.sps == nil {
		return nal.Counters{}
	}
	return nal.Counters{
		IsKnown: true, IsIDR: isIDR(h.unitType), IsReference: h.isSubLayerReference(),
		OrderCount: uint32(h.lowOrder), MaxOrderCount: 1 << h.sps.orderBitCount, OrderStep: 1,
	}
}

func readReferences(r *nal.BitReader, sps *SPS) (references []reference) {
	if isInSPS := r.ReadFlag(); isInSPS {
		references = slices.Clip(readElement(r, sps.shortTermSets))
	} else {
		references = readShortTermSet(r, sps.shortTermSets, true)
	}
	if !sps.allowsLongTermPictures {
		return references
	}
	var listedCount uint32
	if len(sps.longTermPictures) > 0 {
		listedCount = readLimitedGolomb(r, maxReferenceCount)
	}
	var cycleCount int
	for index := range listedCount + readLimitedGolomb(r, maxReferenceCount) {
		var picture reference
		if index < listedCount {
			picture = readElement(r, sps.longTermPictures)
		} else {
			picture = readLongTermPicture(r, sps)
		}
		if index == listedCount {
			cycleCount = 0
		}
		if picture.hasCycleCount = r.ReadFlag(); picture.hasCycleCount {
			cycleCount += int(readLimitedGolomb(r, 1<<(32-sps.orderBitCount)))
		}
		picture.cycleCount = cycleCount
		references = append(references, picture)
	}
	return references
}

// readElement reads an index, and returns that element.
func readElement[T any](r *nal.BitReader, elements []T) (element T) {
	index := int(r.ReadBits(countIndexBits(len(elements))))
	if r.CheckSyntax(index < len(elements)); r.Err != nil {
		return element
	}
	return elements[index]
}

func readLongTermPicture(r *nal.BitReader, sps *SPS) reference {
	return reference{order: int(r.ReadBits(sps.orderBitCount)), isUsed: r.ReadFlag(), isLongTerm: true}
}

// readShortTermSet follows H.265 section 7.3.7. earlier has the sets of the SPS that precede this one. The pictures before the
// current one come first, and each half starts with the nearest picture.
func readShortTermSet(r *nal.BitReader, earlier [][]reference, isInSlice bool) (set []reference) {
	if isPredicted := len(earlier) > 0 && r.ReadFlag(); isPredicted {
		index := len(earlier) - 1
		if isInSlice {
			index -= int(readLimitedGolomb(r, uint32(index)))
		}
		return readPredictedSet(r, earlier[index])
	}
	counts := [2]uint32{readLimitedGolomb(r, maxReferenceCount), readLimitedGolomb(r, maxReferenceCount)}
	for half, sign := range [2]int{-1, 1} {
		order := 0
		for range counts[half] {
			order += sign * (1 + int(readLimitedGolomb(r, maxOrderDistance)))
			set = append(set, reference{order: order, isUsed: r.ReadFlag()})
		}
	}
	return set
}

// readPredictedSet reads a set that is a part of source, and of source's own picture, moved by one distance.
func readPredictedSet(r *nal.BitReader, source []reference) (set []reference) {
	distance := (1 - 2*int(r.ReadBits(1))) * (1 + int(readLimitedGolomb(r, maxOrderDistance)))
	for _, picture := range append(slices.Clip(source), reference{}) {
		moved := reference{order: picture.order + distance, isUsed: r.ReadFlag()}
		if isKept := moved.isUsed || r.ReadFlag(); isKept && moved.order != 0 {
			set = append(set, moved)
		}
	}
	slices.SortFunc(set, func(first, second reference) int {
		if first.order < 0 && second.order < 0 {
			return second.order - first.order
		}
		return first.order - second.order
	})
	r.CheckSyntax(len(set) <= 2*maxReferenceCount)
	return set
}
