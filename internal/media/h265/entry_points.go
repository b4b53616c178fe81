package h265

import (
	"slices"

	"example.com/fieldcam/internal/media/nal"
)

// Values of slice_type.
const (
	sliceB = iota
	sliceP
	sliceI
)

const (
	// maxEntryPointCount is that of a picture of maxDimension in the smallest blocks, with the most tile columns.
	maxEntryPointCount = 20 * maxDimension / 16
	// maxWholeHeaderSize covers a slice header with full weight tables and a thousand entry points.
	maxWholeHeaderSize = 8192
)

// checkSliceSizes compares the size of each slice segment with the entry points in its header, which give the sizes of all but the last
// of its rows or tiles. isComplete is false if a segment is shorter than those. isChecked is false if none has an entry point.
func (p *parsedParameters) checkSliceSizes(units [][]byte) (isChecked, isComplete bool) {
	for _, unit := range units {
		if !isSlice(unit) {
			continue
		}
		r := newUnitReader(unit, maxWholeHeaderSize)
		header := p.readSliceHeader(r, unit)
		if header.sps == nil || !header.pps.hasEntryPoints {
			continue
		}
		if !header.isDependent {
			header.skipPredictionFields(r)
			header.skipFilterFields(r)
		}
		var size uint64
		if count := readLimitedGolomb(r, maxEntryPointCount); count > 0 {
			bitCount := 1 + int(readLimitedGolomb(r, 31))
			for range count {
				size += 1 + uint64(r.ReadBits(bitCount))
			}
		}
		if r.Err == nil && size > 0 {
			if isChecked = true; size >= uint64(len(unit)-headerSize-r.Position/8) {
				return true, false
			}
		}
	}
	return isChecked, true
}

// skipPredictionFields follows H.265 section 7.3.6.1 from the reference picture set to five_minus_max_num_merge_cand.
func (h *sliceHeader) skipPredictionFields(r *nal.BitReader) {
	usesTemporalPrediction := !isIDR(h.unitType) && h.sps.allowsTemporalPrediction && r.ReadFlag()
	if h.sps.hasSampleOffsets {
		h.usesSampleOffsets = r.ReadBits(1+nal.CountFlag(h.sps.hasChroma())) != 0
	}
	if h.sliceType == sliceI {
		return
	}
	sizes := slices.Clone(h.pps.listSizes[:sliceI-h.sliceType])
	if isOverridden := r.ReadFlag(); isOverridden {
		for list := range sizes {
			sizes[list] = 1 + int(readLimitedGolomb(r, maxReferenceCount))
		}
	}
	usedCount := 0
	for _, picture := range h.references {
		usedCount += nal.CountFlag(picture.isUsed)
	}
	for _, size := range sizes {
		if h.pps.allowsListChanges && usedCount > 1 && r.ReadFlag() {
			for range size {
				r.ReadBits(countIndexBits(usedCount))
			}
		}
	}
	r.ReadBits(nal.CountFlag(h.sliceType == sliceB) + nal.CountFlag(h.pps.hasCABACFlag)) // mvd_l1_zero_flag, cabac_init_flag
	if usesTemporalPrediction {
		collocatedList := nal.CountFlag(h.sliceType == sliceB && !r.ReadFlag())
		r.SkipGolombs(nal.CountFlag(sizes[collocatedList] > 1))
	}
	if h.pps.hasWeights[h.sliceType] {
		skipWeights(r, sizes, h.sps.hasChroma())
	}
	r.SkipGolombs(1)
}

// skipWeights follows H.265 section 7.3.6.3.
func skipWeights(r *nal.BitReader, listSizes []int, hasChroma bool) {
	r.SkipGolombs(1 + nal.CountFlag(hasChroma))
	for _, size := range listSizes {
		codeCount := 0
		for index := range size * (1 + nal.CountFlag(hasChroma)) {
			codeCount += nal.CountFlag(r.ReadFlag()) * (2 + 2*(index/size))
		}
		r.SkipGolombs(codeCount)
	}
}

// skipFilterFields follows H.265 section 7.3.6.1 from slice_qp_delta to the entry points.
func (h *sliceHeader) skipFilterFields(r *nal.BitReader) {
	r.SkipGolombs(1 + 2*nal.CountFlag(h.pps.hasChromaOffsets))
	usesDeblocking := h.pps.usesDeblocking
	if h.pps.allowsDeblockingChanges && r.ReadFlag() {
		usesDeblocking = !r.ReadFlag()
		r.SkipGolombs(2 * nal.CountFlag(usesDeblocking))
	}
	r.ReadBits(nal.CountFlag(h.pps.filtersAcrossSlices && (h.usesSampleOffsets || usesDeblocking)))
}
