package export

import (
	"bytes"
	"math"
	"slices"

	"github.com/abema/go-mp4"
	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"example.com/fieldcam/internal/media/h264"
)

// Limits of an AVCDecoderConfigurationRecord.
const (
	maxSPSCount = 31
	maxPPSCount = 255
	// minSPSSize covers the NAL header, profile, constraint flags and level.
	minSPSSize = 4
)

// parameterSets are the SPS and PPS NAL units in effect. Its slices are replaced, never modified.
type parameterSets struct{ sps, pps [][]byte }

// updateFromKeyframe takes the parameter sets of payload, if it has both kinds, and reports whether any
// are known.
func (p *parameterSets) updateFromKeyframe(payload []byte) bool {
	var found parameterSets
	units, _ := h264.SplitLengthPrefixed(payload, h264.LengthSize) // a malformed payload has none
	for _, unit := range units {
		if len(unit) == 0 || len(unit) > math.MaxUint16 {
			continue
		}
		switch unitType := codec.NALUType(unit[0] & 0x1f); {
		case unitType == codec.NALUTypeSPS && len(unit) >= minSPSSize && len(found.sps) < maxSPSCount:
			found.sps = append(found.sps, slices.Clone(unit))
		case unitType == codec.NALUTypePPS && len(found.pps) < maxPPSCount:
			found.pps = append(found.pps, slices.Clone(unit))
		}
	}
	if found.sps != nil && found.pps != nil {
		*p = found
	}
	return p.sps != nil
}

func (p *parameterSets) equals(other parameterSets) bool {
	return slices.EqualFunc(p.sps, other.sps, bytes.Equal) && slices.EqualFunc(p.pps, other.pps, bytes.Equal)
}

// getPictureSize returns zeros for an SPS that does not parse. Decoders read the size from the SPS, so
// the footage is exported all the same.
func (p *parameterSets) getPictureSize() (width, height uint16) {
	var sps codec.SPS
	if sps.Unmarshal(p.sps[0]) != nil {
		return 0, 0
	}
	return uint16(sps.Width()), uint16(sps.Height())
}

func (p *parameterSets) buildSampleEntry() box {
	const dotsPerInch72, colorWithoutAlpha = 72 << 16, 24
	convert := func(units [][]byte) (sets []mp4.AVCParameterSet) {
		for _, unit := range units {
			sets = append(sets, mp4.AVCParameterSet{Length: uint16(len(unit)), NALUnit: unit})
		}
		return sets
	}
	width, height := p.getPictureSize()
	return newBox(&mp4.VisualSampleEntry{
		SampleEntry: mp4.SampleEntry{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvc1()}, DataReferenceIndex: 1},
		Width:       width, Height: height, Horizresolution: dotsPerInch72, Vertresolution: dotsPerInch72,
		FrameCount: 1, Depth: colorWithoutAlpha, PreDefined3: -1,
	}, newBox(&mp4.AVCDecoderConfiguration{
		AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}, ConfigurationVersion: 1,
		Profile: p.sps[0][1], ProfileCompatibility: p.sps[0][2], Level: p.sps[0][3],
		Reserved: 0x3f, LengthSizeMinusOne: h264.LengthSize - 1, Reserved2: 0x7,
		NumOfSequenceParameterSets: uint8(len(p.sps)), SequenceParameterSets: convert(p.sps),
		NumOfPictureParameterSets: uint8(len(p.pps)), PictureParameterSets: convert(p.pps),
	}))
}
