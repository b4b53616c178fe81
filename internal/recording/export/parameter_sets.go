package export

import (
	"slices"

	"github.com/abema/go-mp4"
	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h265"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

// Limits of an AVCDecoderConfigurationRecord, which H.265's identifiers do not reach.
const (
	maxSPSCount = 31
	maxPPSCount = 255
)

// readParameterSets returns as many parameter sets of keyframe as a sample entry holds.
func readParameterSets(keyframe *media.Frame) video.ParameterSets {
	sets := video.ReadParameterSets(keyframe.VideoCodec(), keyframe.Payload)
	for kind, limit := range [nal.KindCount]int{nal.KindVPS: maxSPSCount, nal.KindSPS: maxSPSCount, nal.KindPPS: maxPPSCount} {
		sets.Units[kind] = slices.Clip(sets.Units[kind][:min(len(sets.Units[kind]), limit)])
	}
	return sets
}

// buildSampleEntry takes complete parameter sets. If the SPS does not parse, the entry lacks the picture's size and format.
// Decoders read those from the SPS, so the footage is exported all the same.
func buildSampleEntry(sets *video.ParameterSets) box {
	const dotsPerInch72, colorWithoutAlpha = 72 << 16, 24
	entryType, buildConfig := mp4.BoxTypeAvc1(), buildH264Config
	if sets.Codec == media.CodecH265 {
		entryType, buildConfig = mp4.BoxTypeHvc1(), buildH265Config
	}
	format := sets.ParseFormat()
	return newBox(&mp4.VisualSampleEntry{
		SampleEntry: mp4.SampleEntry{AnyTypeBox: mp4.AnyTypeBox{Type: entryType}, DataReferenceIndex: 1},
		Width:       uint16(format.Width), Height: uint16(format.Height), Horizresolution: dotsPerInch72, Vertresolution: dotsPerInch72,
		FrameCount: 1, Depth: colorWithoutAlpha, PreDefined3: -1,
	}, buildConfig(sets))
}

func buildH264Config(sets *video.ParameterSets) box {
	convertUnits := func(units [][]byte) (converted []mp4.AVCParameterSet) {
		for _, unit := range units {
			converted = append(converted, mp4.AVCParameterSet{Length: uint16(len(unit)), NALUnit: unit})
		}
		return converted
	}
	sps, pps := sets.Units[nal.KindSPS], sets.Units[nal.KindPPS]
	return newBox(&mp4.AVCDecoderConfiguration{
		AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}, ConfigurationVersion: 1,
		Profile: sps[0][1], ProfileCompatibility: sps[0][2], Level: sps[0][3],
		Reserved: 0x3f, LengthSizeMinusOne: nal.LengthSize - 1, Reserved2: 0x7,
		NumOfSequenceParameterSets: uint8(len(sps)), SequenceParameterSets: convertUnits(sps),
		NumOfPictureParameterSets: uint8(len(pps)), PictureParameterSets: convertUnits(pps),
	})
}

// buildH265Config follows ISO/IEC 14496-15 section 8.3.3.1.
func buildH265Config(sets *video.ParameterSets) box {
	sps, err := h265.ParseSPS(sets.Units[nal.KindSPS][0])
	if err != nil {
		sps = new(h265.SPS)
	}
	profile := sps.ProfileTierLevel
	config := &mp4.HvcC{
		ConfigurationVersion: 1,
		GeneralProfileSpace:  profile[0] >> 6, GeneralTierFlag: profile[0]&0x20 != 0, GeneralProfileIdc: profile[0] & 0x1f,
		GeneralConstraintIndicator: [6]uint8(profile[5:11]), GeneralLevelIdc: profile[11],
		Reserved1: 0xf, Reserved2: 0x3f, Reserved3: 0x3f, Reserved4: 0x1f, Reserved5: 0x1f,
		ChromaFormatIdc: uint8(sps.ChromaFormat), BitDepthLumaMinus8: uint8(sps.LumaBitDepthMinus8 & 7), BitDepthChromaMinus8: uint8(sps.ChromaBitDepthMinus8 & 7),
		// go-mp4 divides these four bits in halves. They are 3 bits of numTemporalLayers and 1 of temporalIdNested.
		NumTemporalLayers: uint8(sps.SubLayerCount >> 1), TemporalIdNested: uint8(sps.SubLayerCount & 1 << 1),
		LengthSizeMinusOne: nal.LengthSize - 1, NumOfNaluArrays: uint8(nal.KindCount),
	}
	if sps.HasNestedSubLayers {
		config.TemporalIdNested |= 1
	}
	for index := range config.GeneralProfileCompatibility {
		config.GeneralProfileCompatibility[index] = profile[1+index/8]&(0x80>>(index%8)) != 0
	}
	for kind, units := range sets.Units {
		array := mp4.HEVCNaluArray{Completeness: true, NaluType: uint8(codec.NALUType_VPS_NUT) + uint8(kind), NumNalus: uint16(len(units))}
		for _, unit := range units {
			array.Nalus = append(array.Nalus, mp4.HEVCNalu{Length: uint16(len(unit)), NALUnit: unit})
		}
		config.NaluArrays = append(config.NaluArrays, array)
	}
	return newBox(config)
}
