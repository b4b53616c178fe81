package h264

import (
	"math/bits"
	"slices"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"example.com/fieldcam/internal/media/nal"
)

const (
	// maxPrimerDistance limits the number of pictures in a Primer, and maxReferenceFrames is H.264's limit of max_num_ref_frames.
	maxPrimerDistance, maxReferenceFrames = 64, 16
	// typeGray is the mb_type of Intra_16x16 with DC prediction and no coded AC or chroma block.
	typeGray = 3
)

// Primer is a sequence of gray pictures that stand for the references before the keyframe of an open GOP. A strict decoder,
// such as Chromium's, fails when a picture releases a reference that it has never decoded.
type Primer struct {
	// PPS has an identifier that the keyframe does not use.
	PPS []byte
	// Payloads are in decoding order, and start with an IDR picture.
	Payloads [][]byte
}

// BuildPrimer returns what to decode before payloads, which start with a keyframe and have no leading picture.
// It is empty if they release no earlier reference.
func BuildPrimer(payloads [][]byte) Primer {
	var references referenceTracker
	units := nal.SplitPayload(payloads[0])
	references.AddPicture(units)
	keyframe, ppsID := references.last, slices.Index(references.parameters.pps[:], nil)
	if !keyframe.isKnown || keyframe.isIDR || ppsID < 0 || !canBuildPrimer(keyframe.sps) {
		return Primer{}
	}
	kept := listReleasedReferences(payloads)
	if len(kept) == 0 {
		return Primer{}
	}
	b := primerBuilder{keyframe, uint32(ppsID)}
	copies := planCopies(kept, keyframe.sps.MaxNumRefFrames)
	if (keyframe.frameNumber-uint32(len(copies)))%keyframe.maxFrameNumber == 0 {
		copies = copies[1:] // The IDR picture has that frame_num.
	}
	pps, distance := b.buildPPS(), uint32(len(copies)+1)
	units = slices.DeleteFunc(units, func(unit []byte) bool { return !isParameterSet(unit) })
	primer := Primer{pps, [][]byte{nal.JoinLengthPrefixed(append(units, pps, b.buildGraySlice(distance)))}}
	for _, released := range copies {
		distance--
		primer.Payloads = append(primer.Payloads, nal.JoinLengthPrefixed([][]byte{b.buildCopySlice(distance, released)}))
	}
	return primer
}

func canBuildPrimer(sps *codec.SPS) bool {
	return !sps.SeparateColourPlaneFlag && sps.MaxNumRefFrames > 0 && sps.MaxNumRefFrames <= maxReferenceFrames &&
		max(sps.PicWidthInMbsMinus1, sps.PicHeightInMapUnitsMinus1) < maxWidthInMacroblocks
}

// listReleasedReferences returns how far before the first payload, in frame numbers, the references are that payloads release.
func listReleasedReferences(payloads [][]byte) (distances []uint32) {
	var references referenceTracker
	var elapsed uint32
	for index, payload := range payloads {
		previousNumber := references.last.frameNumber
		references.AddPicture(nal.SplitPayload(payload))
		header := references.last
		if !header.isKnown || header.isField || header.isIDR || header.resetsFrameNumber {
			break
		}
		if index > 0 {
			elapsed += (header.frameNumber - previousNumber) % header.maxFrameNumber
		}
		for _, distance := range header.releasedDistances {
			if distance > elapsed && distance-elapsed <= maxPrimerDistance && !slices.Contains(distances, distance-elapsed) {
				distances = append(distances, distance-elapsed)
			}
		}
	}
	return distances
}

// planCopies returns the distances that each copy of the IDR picture releases, so that exactly the references at
// keptDistances before the keyframe remain. The first referenceCount copies displace what a decoder infers for a gap in frame_num.
func planCopies(keptDistances []uint32, referenceCount uint32) [][]uint32 {
	copies := make([][]uint32, referenceCount+1)
	for index := range referenceCount {
		copies[referenceCount] = append(copies[referenceCount], index+1)
	}
	for previous := slices.Max(keptDistances); previous > 1; previous-- {
		var released []uint32
		if !slices.Contains(keptDistances, previous) {
			released = []uint32{1}
		}
		copies = append(copies, released)
	}
	return copies
}

type primerBuilder struct {
	keyframe sliceHeader
	ppsID    uint32
}

// buildPPS selects CAVLC, one slice group, one reference and no optional field.
func (b primerBuilder) buildPPS() []byte {
	var w nal.BitWriter
	w.WriteGolombs(b.ppsID, b.keyframe.pps.spsID)
	w.WriteBits(0b00_111_000_111_000, 14)
	return w.FinishUnit(referenceMask | byte(codec.NALUTypePPS))
}

func (b primerBuilder) countMacroblocks() uint32 {
	sps := b.keyframe.sps
	return (sps.PicWidthInMbsMinus1 + 1) * (sps.PicHeightInMapUnitsMinus1 + 1) << nal.CountFlag(!sps.FrameMbsOnlyFlag)
}

// startSlice writes the fields that identify the picture at distance before the keyframe. An I slice is of an IDR picture.
func (b primerBuilder) startSlice(sliceType, distance uint32) *nal.BitWriter {
	w, sps, frameNumber := &nal.BitWriter{}, b.keyframe.sps, b.keyframe.frameNumber-distance
	if sliceType == sliceI {
		frameNumber = 0
	}
	w.WriteGolombs(0, sliceType+sliceTypeCount, b.ppsID)
	w.WriteBits(uint64(frameNumber), bits.Len32(b.keyframe.maxFrameNumber)-1)
	w.WriteBits(0, nal.CountFlag(!sps.FrameMbsOnlyFlag)) // field_pic_flag
	if sliceType == sliceI {
		w.WriteGolombs(0) // idr_pic_id
	}
	if sps.PicOrderCntType == 0 {
		w.WriteBits(uint64(b.keyframe.orderCount-2*distance), bits.Len32(b.keyframe.maxOrderCount)-1)
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		w.WriteGolombs(0)
	}
	return w
}

func (b primerBuilder) buildGraySlice(distance uint32) []byte {
	w, sps := b.startSlice(sliceI, distance), b.keyframe.sps
	w.WriteBits(0, 2) // dec_ref_pic_marking
	w.WriteGolombs(0) // slice_qp_delta
	for index := range b.countMacroblocks() {
		w.WriteBits(0, nal.CountFlag(sps.MbAdaptiveFrameFieldFlag && index%2 == 0)) // mb_field_decoding_flag
		if w.WriteGolombs(typeGray); sps.ChromaFormatIdc == 1 || sps.ChromaFormatIdc == 2 {
			w.WriteGolombs(0) // intra_chroma_pred_mode
		}
		w.WriteGolombs(0)                                               // mb_qp_delta
		w.WriteBits(0b111, 1+2*nal.CountFlag(sps.ChromaFormatIdc == 3)) // an empty DC block for each plane that is coded like luma
	}
	return w.FinishUnit(referenceMask | byte(codec.NALUTypeIDR))
}

// buildCopySlice returns a P slice that skips every macroblock.
func (b primerBuilder) buildCopySlice(distance uint32, releasedDistances []uint32) []byte {
	w := b.startSlice(sliceP, distance)
	w.WriteBits(0, 2) // the default reference list
	if w.WriteBits(uint64(nal.CountFlag(len(releasedDistances) > 0)), 1); len(releasedDistances) > 0 {
		for _, released := range releasedDistances {
			w.WriteGolombs(releaseOperation, released-1)
		}
		w.WriteGolombs(0)
	}
	w.WriteGolombs(0, b.countMacroblocks()) // slice_qp_delta, mb_skip_run
	return w.FinishUnit(referenceMask | byte(codec.NALUTypeNonIDR))
}
