package h264

import (
	"slices"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// maxHeaderSize covers a slice header with full weight tables, and slicePrefixSize its first two fields.
	maxHeaderSize     = 1024
	slicePrefixSize   = 12
	referenceMask     = 0x60
	maxLog2Minus4     = 12
	maxReferenceCount = 32
	// Values of memory_management_control_operation.
	releaseOperation, resetOperation = 1, 5
)

// Values of slice_type, modulo sliceTypeCount.
const (
	sliceP = iota
	sliceB
	sliceI
	sliceSP
	sliceSI
	sliceTypeCount
)

var referenceListCounts = [sliceTypeCount]int{sliceP: 1, sliceB: 2, sliceI: 0, sliceSP: 1, sliceSI: 0}

func newUnitReader(unit []byte, maxSize int) *bitReader {
	return &bitReader{data: codec.EmulationPreventionRemove(unit[1:min(len(unit), maxSize)])}
}

// isFirstSlice reports whether unit is a slice whose first_mb_in_slice is 0.
func isFirstSlice(unit []byte) bool { return IsSlice(unit) && len(unit) > 1 && unit[1]&0x80 != 0 }

// isIntraReference reports whether every slice of units is an I slice of a reference picture.
func isIntraReference(units [][]byte) bool {
	return !slices.ContainsFunc(units, func(unit []byte) bool {
		r := newUnitReader(unit, slicePrefixSize)
		r.skipGolombs(1)
		return IsSlice(unit) && (r.readGolomb()%sliceTypeCount != sliceI || unit[0]&referenceMask == 0)
	})
}

// pictureParameters has the fields of a PPS on which a slice's layout depends (H.264 section 7.3.2.2).
type pictureParameters struct {
	spsID               uint32
	hasBottomFieldOrder bool
	referenceCounts     [2]uint32
	// hasWeights is indexed by a slice's number of reference lists.
	hasWeights        [3]bool
	hasRedundantCount bool

	initialQuantizer                                    int
	usesCABAC, hasDeblockingControl, allows8x8Transform bool
}

// parsedParameters holds a stream's parameter sets by identifier. One that cannot be parsed is nil.
type parsedParameters struct {
	sps [maxSPSID + 1]*codec.SPS
	pps [maxPPSID + 1]*pictureParameters
}

func (p *parsedParameters) addUnit(unit []byte) {
	switch getUnitType(unit) {
	case codec.NALUTypeSPS:
		sps := new(codec.SPS)
		err := sps.Unmarshal(unit)
		id := min(sps.ID, maxSPSID)
		if p.sps[id] = sps; err != nil || max(sps.Log2MaxFrameNumMinus4, sps.Log2MaxPicOrderCntLsbMinus4) > maxLog2Minus4 {
			p.sps[id] = nil
		}
	case codec.NALUTypePPS:
		r := newUnitReader(unit, maxHeaderSize)
		id := min(r.readGolomb(), maxPPSID)
		pps := &pictureParameters{spsID: min(r.readGolomb(), maxSPSID)}
		pps.usesCABAC = r.readFlag()
		pps.hasBottomFieldOrder = r.readFlag()
		hasSliceGroups := r.readGolomb() > 0
		pps.referenceCounts = [2]uint32{r.readGolomb() + 1, r.readGolomb() + 1}
		pps.hasWeights = [3]bool{false, r.readFlag(), r.readBits(2) == 1}
		pps.initialQuantizer = 26 + r.readSignedGolomb()
		r.skipGolombs(2) // other quantization parameters
		pps.hasDeblockingControl = r.readFlag()
		r.readFlag() // constrained_intra_pred_flag
		pps.hasRedundantCount = r.readFlag()
		pps.allows8x8Transform = r.hasMoreData() && r.readFlag()
		if p.pps[id] = pps; r.err != nil || hasSliceGroups {
			p.pps[id] = nil
		}
	}
}

// pictureIdentity has the fields that are the same in all slices of a frame or field.
type pictureIdentity struct {
	// orderCount is pic_order_cnt_lsb, or the code of delta_pic_order_cnt[0].
	frameNumber, idrID, orderCount uint32
	isIDR, isReference             bool
	isField, isBottomField         bool
}

// SliceHeader has the fields that delimit and order a stream's pictures.
type SliceHeader struct {
	// IsKnown is false if pictureIdentity is cut off, or a parameter set is missing. Only isFirstSlice is then set.
	IsKnown bool
	pictureIdentity
	sps *codec.SPS
	pps *pictureParameters

	firstMacroblock, sliceType uint32
	// referenceCounts has the size of each reference list.
	referenceCounts [2]uint32
	// maxOrderCount is 0 if the slice has no pic_order_cnt_lsb.
	maxFrameNumber, maxOrderCount uint32
	isFirstSlice                  bool
	// isRepetition is set for a redundant slice or a second color plane, whose macroblocks another slice has too.
	isRepetition bool
	// resetsFrameNumber is set by memory_management_control_operation 5.
	resetsFrameNumber bool
	// releasedDistances has the difference of picture numbers of each releaseOperation.
	releasedDistances []uint32
	// hasParsableData is set if parseSlice supports the slice.
	hasParsableData bool
}

func (p *parsedParameters) parseSliceHeader(unit []byte) SliceHeader {
	return p.readSliceHeader(newUnitReader(unit, maxHeaderSize), unit)
}

// readSliceHeader follows H.264 section 7.3.3 to the end of dec_ref_pic_marking.
func (p *parsedParameters) readSliceHeader(r *bitReader, unit []byte) SliceHeader {
	header := SliceHeader{firstMacroblock: r.readGolomb(), isFirstSlice: isFirstSlice(unit)}
	sliceType := r.readGolomb() % sliceTypeCount
	pps := p.pps[min(r.readGolomb(), maxPPSID)]
	if pps == nil || p.sps[pps.spsID] == nil {
		return SliceHeader{isFirstSlice: header.isFirstSlice}
	}
	sps := p.sps[pps.spsID]
	header.sps, header.pps, header.sliceType = sps, pps, sliceType
	header.isIDR, header.isReference = getUnitType(unit) == codec.NALUTypeIDR, unit[0]&referenceMask != 0
	if header.readIdentity(r); r.err != nil {
		return SliceHeader{isFirstSlice: header.isFirstSlice}
	}
	if header.IsKnown = true; header.isIDR {
		r.readBits(2) // no_output_of_prior_pics_flag, long_term_reference_flag
	} else if header.referenceCounts = readReferenceLists(r, sps, pps, referenceListCounts[sliceType]); header.isReference {
		header.readReferenceMarking(r)
	}
	header.hasParsableData = sliceType <= sliceI && !header.isRepetition && getUnitType(unit) != codec.NALUTypeDataPartitionA &&
		sps.FrameMbsOnlyFlag && sps.ChromaFormatIdc == 1 && max(sps.PicWidthInMbsMinus1, sps.PicHeightInMapUnitsMinus1) < maxWidthInMacroblocks
	return header
}

func (h *SliceHeader) readIdentity(r *bitReader) {
	h.isRepetition = h.sps.SeparateColourPlaneFlag && r.readBits(2) > 0
	h.frameNumber, h.maxFrameNumber = r.readBits(4+int(h.sps.Log2MaxFrameNumMinus4)), 16<<h.sps.Log2MaxFrameNumMinus4
	h.isField = !h.sps.FrameMbsOnlyFlag && r.readFlag()
	if h.isBottomField = h.isField && r.readFlag(); h.isIDR {
		h.idrID = r.readGolomb()
	}
	bottomFieldCount := countFlag(h.pps.hasBottomFieldOrder && !h.isField)
	if h.sps.PicOrderCntType == 0 {
		h.orderCount, h.maxOrderCount = r.readBits(4+int(h.sps.Log2MaxPicOrderCntLsbMinus4)), 16<<h.sps.Log2MaxPicOrderCntLsbMinus4
		r.skipGolombs(bottomFieldCount)
	} else if h.sps.PicOrderCntType == 1 && !h.sps.DeltaPicOrderAlwaysZeroFlag {
		h.orderCount = r.readGolomb()
		r.skipGolombs(bottomFieldCount)
	}
	h.isRepetition = h.pps.hasRedundantCount && r.readGolomb() > 0 || h.isRepetition
}

// readReferenceLists returns the sizes of a slice's reference lists, and skips their modifications and weights.
func readReferenceLists(r *bitReader, sps *codec.SPS, pps *pictureParameters, listCount int) [2]uint32 {
	const endOfModifications, highProfile = 3, 100
	if listCount == 2 {
		r.readFlag() // direct_spatial_mv_pred_flag
	}
	counts := pps.referenceCounts
	if listCount > 0 && r.readFlag() {
		for list := range listCount {
			counts[list] = r.readGolomb() + 1
		}
	}
	for range listCount {
		for isModified := r.readFlag(); isModified && r.err == nil && r.readGolomb() != endOfModifications; {
			r.skipGolombs(1)
		}
	}
	if !pps.hasWeights[listCount] {
		return counts
	}
	hasChroma := sps.ProfileIdc < highProfile || sps.ChromaFormatIdc != 0 && !sps.SeparateColourPlaneFlag
	if r.skipGolombs(1); hasChroma {
		r.skipGolombs(1)
	}
	for _, count := range counts[:listCount] {
		for range min(count, maxReferenceCount) {
			if r.readFlag() {
				r.skipGolombs(2)
			}
			if hasChroma && r.readFlag() {
				r.skipGolombs(4)
			}
		}
	}
	return counts
}

// readReferenceMarking reads the dec_ref_pic_marking of a picture that is not an IDR picture.
func (h *SliceHeader) readReferenceMarking(r *bitReader) {
	argumentCounts := [...]int{1: 1, 2: 1, 3: 2, 4: 1, 6: 1}
	for isAdaptive := r.readFlag(); isAdaptive; {
		operation := r.readGolomb()
		if operation >= uint32(len(argumentCounts)) || operation == 0 {
			break
		}
		h.resetsFrameNumber = h.resetsFrameNumber || operation == resetOperation
		if operation == releaseOperation {
			h.releasedDistances = append(h.releasedDistances, r.readGolomb()+1)
		} else {
			r.skipGolombs(argumentCounts[operation])
		}
	}
}
