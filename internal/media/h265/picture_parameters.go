package h265

import "example.com/fieldcam/internal/media/nal"

// maxTileCount is above the number of tile columns or rows of level 6.2.
const maxTileCount = 32

// pictureParameters has the fields of a PPS on which the layout of a slice header depends (H.265 section 7.3.2.3).
// mediacommon reads only the first five.
type pictureParameters struct {
	spsID                                  uint32
	allowsDependentSegments, hasOutputFlag bool
	extraBitCount                          int

	hasCABACFlag bool
	// listSizes has the default size of each reference list.
	listSizes        [2]int
	hasChromaOffsets bool
	// hasWeights is indexed by slice_type.
	hasWeights [2]bool
	// hasEntryPoints is set for tiles or wavefronts. It is false if an extension adds fields before them.
	hasEntryPoints                                               bool
	filtersAcrossSlices, allowsDeblockingChanges, usesDeblocking bool
	allowsListChanges                                            bool
}

// parsePPS returns nil if the fields that identify a picture are malformed.
func parsePPS(unit []byte) *pictureParameters {
	r := newUnitReader(unit, maxParameterSetSize)
	r.SkipGolombs(1)
	pps := &pictureParameters{
		spsID: readLimitedGolomb(r, maxSPSID), allowsDependentSegments: r.ReadFlag(), hasOutputFlag: r.ReadFlag(), extraBitCount: int(r.ReadBits(3)),
	}
	if r.Err != nil {
		return nil
	}
	r.ReadFlag() // sign_data_hiding_enabled_flag
	pps.hasCABACFlag = r.ReadFlag()
	pps.listSizes = [2]int{1 + int(readLimitedGolomb(r, maxReferenceCount)), 1 + int(readLimitedGolomb(r, maxReferenceCount))}
	r.SkipGolombs(1) // init_qp_minus26
	r.ReadBits(2)    // constrained_intra_pred_flag, transform_skip_enabled_flag
	r.SkipGolombs(nal.CountFlag(r.ReadFlag()) + 2)
	pps.hasChromaOffsets = r.ReadFlag()
	pps.hasWeights[sliceP], pps.hasWeights[sliceB] = r.ReadFlag(), r.ReadFlag()
	r.ReadFlag() // transquant_bypass_enabled_flag
	hasTiles, hasWavefronts := r.ReadFlag(), r.ReadFlag()
	if hasTiles {
		skipTiles(r)
	}
	pps.filtersAcrossSlices, pps.usesDeblocking = r.ReadFlag(), true
	if hasDeblockingControl := r.ReadFlag(); hasDeblockingControl {
		pps.allowsDeblockingChanges, pps.usesDeblocking = r.ReadFlag(), !r.ReadFlag()
		r.SkipGolombs(2 * nal.CountFlag(pps.usesDeblocking))
	}
	if hasScalingLists := r.ReadFlag(); hasScalingLists {
		skipScalingLists(r)
	}
	pps.allowsListChanges = r.ReadFlag()
	r.SkipGolombs(1) // log2_parallel_merge_level_minus2
	r.ReadFlag()     // slice_segment_header_extension_present_flag
	hasExtension := r.ReadFlag()
	pps.hasEntryPoints = (hasTiles || hasWavefronts) && !hasExtension && r.Err == nil
	return pps
}

func skipTiles(r *nal.BitReader) {
	boundaryCount := int(readLimitedGolomb(r, maxTileCount) + readLimitedGolomb(r, maxTileCount))
	if isUniform := r.ReadFlag(); !isUniform {
		r.SkipGolombs(boundaryCount)
	}
	r.ReadFlag() // loop_filter_across_tiles_enabled_flag
}
