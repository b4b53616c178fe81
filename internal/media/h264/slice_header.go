package h264

import (
	"slices"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// maxHeaderSize covers a slice header with full weight tables, and slicePrefixSize its first two fields.
	maxHeaderSize   = 1024
	slicePrefixSize = 12
	referenceMask   = 0x60
	maxLog2Minus4   = 12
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

// pictureParameters has the fields of a PPS on which a slice header's layout depends (H.264 section 7.3.2.2).
type pictureParameters struct {
	spsID               uint32
	hasBottomFieldOrder bool
	referenceCounts     [2]uint32
	// hasWeights is indexed by a slice's number of reference lists.
	hasWeights        [3]bool
	hasRedundantCount bool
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
		r.readFlag() // entropy_coding_mode_flag
		pps.hasBottomFieldOrder = r.readFlag()
		hasSliceGroups := r.readGolomb() > 0
		pps.referenceCounts = [2]uint32{r.readGolomb() + 1, r.readGolomb() + 1}
		pps.hasWeights = [3]bool{false, r.readFlag(), r.readBits(2) == 1}
		r.skipGolombs(3) // quantization parameters
		r.readBits(2)    // deblocking and intra prediction flags
		pps.hasRedundantCount = r.readFlag()
		if p.pps[id] = pps; r.err != nil || hasSliceGroups {
			p.pps[id] = nil
		}
	}
}

// sliceHeader has the fields that order a stream's reference pictures.
type sliceHeader struct {
	frameNumber, maxFrameNumber uint32
	isIDR, isReference          bool
	isField, allowsGaps         bool
	// resetsFrameNumber is set by memory_management_control_operation 5.
	resetsFrameNumber bool
}

// parseSliceHeader follows H.264 section 7.3.3.
func (p *parsedParameters) parseSliceHeader(unit []byte) (header sliceHeader, ok bool) {
	r := newUnitReader(unit, maxHeaderSize)
	r.skipGolombs(1) // first_mb_in_slice
	listCount := referenceListCounts[r.readGolomb()%sliceTypeCount]
	pps := p.pps[min(r.readGolomb(), maxPPSID)]
	if pps == nil || p.sps[pps.spsID] == nil {
		return sliceHeader{}, false
	}
	sps := p.sps[pps.spsID]
	if sps.SeparateColourPlaneFlag {
		r.readBits(2)
	}
	header = sliceHeader{
		frameNumber:    r.readBits(4 + int(sps.Log2MaxFrameNumMinus4)),
		maxFrameNumber: 16 << sps.Log2MaxFrameNumMinus4,
		isIDR:          getUnitType(unit) == codec.NALUTypeIDR,
		isReference:    unit[0]&referenceMask != 0,
		isField:        !sps.FrameMbsOnlyFlag && r.readFlag(),
		allowsGaps:     sps.GapsInFrameNumValueAllowedFlag,
	}
	if ok = r.err == nil; header.isReference && !header.isIDR {
		skipPictureOrder(r, sps, pps, header.isField)
		skipReferenceLists(r, sps, pps, listCount)
		header.resetsFrameNumber = readResetOperation(r)
	}
	return header, ok
}

func skipPictureOrder(r *bitReader, sps *codec.SPS, pps *pictureParameters, isField bool) {
	bottomFieldCount := 0
	if isField {
		r.readFlag() // bottom_field_flag
	} else if pps.hasBottomFieldOrder {
		bottomFieldCount = 1
	}
	if sps.PicOrderCntType == 0 {
		r.readBits(4 + int(sps.Log2MaxPicOrderCntLsbMinus4))
		r.skipGolombs(bottomFieldCount)
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		r.skipGolombs(1 + bottomFieldCount)
	}
	if pps.hasRedundantCount {
		r.skipGolombs(1)
	}
}

// skipReferenceLists skips the sizes, modifications and weights of a slice's reference lists.
func skipReferenceLists(r *bitReader, sps *codec.SPS, pps *pictureParameters, listCount int) {
	const endOfModifications, maxReferenceCount, highProfile = 3, 32, 100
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
		return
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
}

// readResetOperation reads the dec_ref_pic_marking of a picture that is not an IDR picture.
func readResetOperation(r *bitReader) bool {
	const resetOperation = 5
	argumentCounts := [...]int{1: 1, 2: 1, 3: 2, 4: 1, 6: 1}
	for isAdaptive := r.readFlag(); isAdaptive; {
		operation := r.readGolomb()
		if operation >= uint32(len(argumentCounts)) || argumentCounts[operation] == 0 {
			return operation == resetOperation
		}
		r.skipGolombs(argumentCounts[operation])
	}
	return false
}
