package h264

import (
	"slices"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"example.com/fieldcam/internal/media/nal"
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

func newUnitReader(unit []byte, maxSize int) *nal.BitReader {
	return &nal.BitReader{Data: codec.EmulationPreventionRemove(unit[1:min(len(unit), maxSize)])}
}

// isFirstSlice reports whether unit is a slice whose first_mb_in_slice is 0.
func isFirstSlice(unit []byte) bool { return isSlice(unit) && len(unit) > 1 && unit[1]&0x80 != 0 }

// isIntraReference reports whether every slice of units is an I slice of a reference picture.
func isIntraReference(units [][]byte) bool {
	return !slices.ContainsFunc(units, func(unit []byte) bool {
		r := newUnitReader(unit, slicePrefixSize)
		r.SkipGolombs(1)
		return isSlice(unit) && (r.ReadGolomb()%sliceTypeCount != sliceI || unit[0]&referenceMask == 0)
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
		id := min(r.ReadGolomb(), maxPPSID)
		pps := &pictureParameters{spsID: min(r.ReadGolomb(), maxSPSID)}
		pps.usesCABAC = r.ReadFlag()
		pps.hasBottomFieldOrder = r.ReadFlag()
		hasSliceGroups := r.ReadGolomb() > 0
		pps.referenceCounts = [2]uint32{r.ReadGolomb() + 1, r.ReadGolomb() + 1}
		pps.hasWeights = [3]bool{false, r.ReadFlag(), r.ReadBits(2) == 1}
		pps.initialQuantizer = 26 + r.ReadSignedGolomb()
		r.SkipGolombs(2) // other quantization parameters
		pps.hasDeblockingControl = r.ReadFlag()
		r.ReadFlag() // constrained_intra_pred_flag
		pps.hasRedundantCount = r.ReadFlag()
		pps.allows8x8Transform = r.HasMoreData() && r.ReadFlag()
		if p.pps[id] = pps; r.Err != nil || hasSliceGroups {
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

// sliceHeader has the fields that delimit and order a stream's pictures.
type sliceHeader struct {
	// isKnown is false if pictureIdentity is cut off, or a parameter set is missing. Only isFirstSlice is then set.
	isKnown bool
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

func (h *sliceHeader) getCounters() nal.Counters {
	if !h.isKnown {
		return nal.Counters{}
	}
	return nal.Counters{
		IsKnown: true, IsIDR: h.isIDR, IsReference: h.isReference, FrameNumber: h.frameNumber, MaxFrameNumber: h.maxFrameNumber,
		OrderCount: h.orderCount, MaxOrderCount: h.maxOrderCount, OrderStep: 2,
	}
}

func (p *parsedParameters) parseSliceHeader(unit []byte) sliceHeader {
	return p.readSliceHeader(newUnitReader(unit, maxHeaderSize), unit)
}

// readSliceHeader follows H.264 section 7.3.3 to the end of dec_ref_pic_marking.
func (p *parsedParameters) readSliceHeader(r *nal.BitReader, unit []byte) sliceHeader {
	header := sliceHeader{firstMacroblock: r.ReadGolomb(), isFirstSlice: isFirstSlice(unit)}
	sliceType := r.ReadGolomb() % sliceTypeCount
	pps := p.pps[min(r.ReadGolomb(), maxPPSID)]
	if pps == nil || p.sps[pps.spsID] == nil {
		return sliceHeader{isFirstSlice: header.isFirstSlice}
	}
	sps := p.sps[pps.spsID]
	header.sps, header.pps, header.sliceType = sps, pps, sliceType
	header.isIDR, header.isReference = getUnitType(unit) == codec.NALUTypeIDR, unit[0]&referenceMask != 0
	if header.readIdentity(r); r.Err != nil {
		return sliceHeader{isFirstSlice: header.isFirstSlice}
	}
	if header.isKnown = true; header.isIDR {
		r.ReadBits(2) // no_output_of_prior_pics_flag, long_term_reference_flag
	} else if header.referenceCounts = readReferenceLists(r, sps, pps, referenceListCounts[sliceType]); header.isReference {
		header.readReferenceMarking(r)
	}
	header.hasParsableData = sliceType <= sliceI && !header.isRepetition && getUnitType(unit) != codec.NALUTypeDataPartitionA &&
		sps.FrameMbsOnlyFlag && sps.ChromaFormatIdc == 1 && max(sps.PicWidthInMbsMinus1, sps.PicHeightInMapUnitsMinus1) < maxWidthInMacroblocks
	return header
}

func (h *sliceHeader) readIdentity(r *nal.BitReader) {
	h.isRepetition = h.sps.SeparateColourPlaneFlag && r.ReadBits(2) > 0
	h.frameNumber, h.maxFrameNumber = r.ReadBits(4+int(h.sps.Log2MaxFrameNumMinus4)), 16<<h.sps.Log2MaxFrameNumMinus4
	h.isField = !h.sps.FrameMbsOnlyFlag && r.ReadFlag()
	if h.isBottomField = h.isField && r.ReadFlag(); h.isIDR {
		h.idrID = r.ReadGolomb()
	}
	bottomFieldCount := nal.CountFlag(h.pps.hasBottomFieldOrder && !h.isField)
	if h.sps.PicOrderCntType == 0 {
		h.orderCount, h.maxOrderCount = r.ReadBits(4+int(h.sps.Log2MaxPicOrderCntLsbMinus4)), 16<<h.sps.Log2MaxPicOrderCntLsbMinus4
		r.SkipGolombs(bottomFieldCount)
	} else if h.sps.PicOrderCntType == 1 && !h.sps.DeltaPicOrderAlwaysZeroFlag {
		h.orderCount = r.ReadGolomb()
		r.SkipGolombs(bottomFieldCount)
	}
	h.isRepetition = h.pps.hasRedundantCount && r.ReadGolomb() > 0 || h.isRepetition
}

// readReferenceLists returns the sizes of a slice's reference lists, and skips their modifications and weights.
func readReferenceLists(r *nal.BitReader, sps *codec.SPS, pps *pictureParameters, listCount int) [2]uint32 {
	const endOfModifications, highProfile = 3, 100
	if listCount == 2 {
		r.ReadFlag() // direct_spatial_mv_pred_flag
	}
	counts := pps.referenceCounts
	if listCount > 0 && r.ReadFlag() {
		for list := range listCount {
			counts[list] = r.ReadGolomb() + 1
		}
	}
	for range listCount {
		for isModified := r.ReadFlag(); isModified && r.Err == nil && r.ReadGolomb() != endOfModifications; {
			r.SkipGolombs(1)
		}
	}
	if !pps.hasWeights[listCount] {
		return counts
	}
	hasChroma := sps.ProfileIdc < highProfile || sps.ChromaFormatIdc != 0 && !sps.SeparateColourPlaneFlag
	if r.SkipGolombs(1); hasChroma {
		r.SkipGolombs(1)
	}
	for _, count := range counts[:listCount] {
		for range min(count, maxReferenceCount) {
			if r.ReadFlag() {
				r.SkipGolombs(2)
			}
			if hasChroma && r.ReadFlag() {
				r.SkipGolombs(4)
			}
		}
	}
	return counts
}

// readReferenceMarking reads the dec_ref_pic_marking of a picture that is not an IDR picture.
func (h *sliceHeader) readReferenceMarking(r *nal.BitReader) {
	argumentCounts := [...]int{1: 1, 2: 1, 3: 2, 4: 1, 6: 1}
	for isAdaptive := r.ReadFlag(); isAdaptive; {
		operation := r.ReadGolomb()
		if operation >= uint32(len(argumentCounts)) || operation == 0 {
			break
		}
		h.resetsFrameNumber = h.resetsFrameNumber || operation == resetOperation
		if operation == releaseOperation {
			h.releasedDistances = append(h.releasedDistances, r.ReadGolomb()+1)
		} else {
			r.SkipGolombs(argumentCounts[operation])
		}
	}
}
