package h265

import (
	"fmt"
	"math/bits"

	"example.com/fieldcam/internal/media/nal"
)

// Limits of H.265 section 7.4.3 and of level 6.2.
const (
	maxSPSID, maxPPSID = 15, 63
	maxSubLayerCount   = 7
	maxDimension       = 16_888
	maxBitDepthMinus8  = 8
	maxLog2Minus4      = 12
	// maxReferenceCount is the size of the largest decoded picture buffer.
	maxReferenceCount                      = 16
	maxShortTermSetCount, maxLongTermCount = 64, 32
	// maxParameterSetSize covers every scaling list and reference picture set.
	maxParameterSetSize = 8192
)

// SPS has the fields of a sequence parameter set up to its reference pictures (H.265 section 7.3.2.2). mediacommon refuses an SPS
// with long-term pictures or with a sub-layer's profile or level, and does not export its parser of reference picture sets.
type SPS struct {
	// ProfileTierLevel has the general profile, its compatibility and constraint flags, and the level, as they are coded.
	ProfileTierLevel                                       [12]byte
	SubLayerCount                                          int
	HasNestedSubLayers                                     bool
	ChromaFormat, LumaBitDepthMinus8, ChromaBitDepthMinus8 uint32
	// Width and Height are those of the displayed area.
	Width, Height int

	id                                         uint32
	hasSeparatePlanes                          bool
	reorderCount                               int
	orderBitCount                              int
	addressBitCount                            int
	shortTermSets                              [][]reference
	allowsLongTermPictures                     bool
	longTermPictures                           []reference
	hasSampleOffsets, allowsTemporalPrediction bool
}

// ParseSPS parses unit as far as SPS has its fields.
func ParseSPS(unit []byte) (*SPS, error) {
	sps, r := new(SPS), newUnitReader(unit, maxParameterSetSize)
	sps.id = sps.readIdentifier(r)
	width, height := sps.readPictureFormat(r)
	sps.orderBitCount = 4 + int(readLimitedGolomb(r, maxLog2Minus4))
	orderingCount := 1
	if r.ReadFlag() {
		orderingCount = sps.SubLayerCount
	}
	for range orderingCount {
		r.SkipGolombs(1) // sps_max_dec_pic_buffering_minus1
		sps.reorderCount = int(readLimitedGolomb(r, maxReferenceCount))
		r.SkipGolombs(1) // sps_max_latency_increase_plus1
	}
	blockSize := 8 << (readLimitedGolomb(r, 3) + readLimitedGolomb(r, 3))
	sps.addressBitCount = countIndexBits(((width + blockSize - 1) / blockSize) * ((height + blockSize - 1) / blockSize))
	r.SkipGolombs(4) // transform sizes and depths
	if hasScalingLists := r.ReadFlag(); hasScalingLists && r.ReadFlag() {
		skipScalingLists(r)
	}
	r.ReadFlag() // amp_enabled_flag
	sps.hasSampleOffsets = r.ReadFlag()
	if hasPCM := r.ReadFlag(); hasPCM {
		r.ReadBits(8)
		r.SkipGolombs(2)
		r.ReadFlag()
	}
	for range readLimitedGolomb(r, maxShortTermSetCount) {
		sps.shortTermSets = append(sps.shortTermSets, readShortTermSet(r, sps.shortTermSets, false))
	}
	if sps.allowsLongTermPictures = r.ReadFlag(); sps.allowsLongTermPictures {
		for range readLimitedGolomb(r, maxLongTermCount) {
			sps.longTermPictures = append(sps.longTermPictures, readLongTermPicture(r, sps))
		}
	}
	if sps.allowsTemporalPrediction = r.ReadFlag(); r.Err != nil {
		return nil, fmt.Errorf("parse H.265 SPS of %d bytes: %w", len(unit), r.Err)
	}
	return sps, nil
}

func (s *SPS) hasChroma() bool { return s.ChromaFormat != 0 && !s.hasSeparatePlanes }

// readIdentifier reads an SPS up to sps_seq_parameter_set_id.
func (s *SPS) readIdentifier(r *nal.BitReader) uint32 {
	const subLayerFlagCount, profileSize = 16, 11
	r.ReadBits(4) // sps_video_parameter_set_id
	s.SubLayerCount, s.HasNestedSubLayers = 1+int(r.ReadBits(3)), r.ReadFlag()
	r.CheckSyntax(s.SubLayerCount <= maxSubLayerCount)
	for index := range s.ProfileTierLevel {
		s.ProfileTierLevel[index] = byte(r.ReadBits(8))
	}
	if s.SubLayerCount > 1 {
		flags := r.ReadBits(subLayerFlagCount)
		for index := range s.SubLayerCount - 1 {
			hasProfile, hasLevel := flags>>(15-2*index)&1, flags>>(14-2*index)&1
			r.SkipToByte(int(profileSize*hasProfile + hasLevel))
		}
	}
	return readLimitedGolomb(r, maxSPSID)
}

// readPictureFormat reads from chroma_format_idc to the bit depths, and returns the coded size.
func (s *SPS) readPictureFormat(r *nal.BitReader) (width, height int) {
	const chroma444 = 3
	s.ChromaFormat = readLimitedGolomb(r, chroma444)
	s.hasSeparatePlanes = s.ChromaFormat == chroma444 && r.ReadFlag()
	readSize := func() int { return int(readLimitedGolomb(r, maxDimension)) }
	width, height = readSize(), readSize()
	if s.Width, s.Height = width, height; r.ReadFlag() {
		s.Width -= [...]int{1, 2, 2, 1}[s.ChromaFormat] * (readSize() + readSize())
		s.Height -= [...]int{1, 2, 1, 1}[s.ChromaFormat] * (readSize() + readSize())
	}
	r.CheckSyntax(s.Width > 0 && s.Height > 0)
	s.LumaBitDepthMinus8, s.ChromaBitDepthMinus8 = readLimitedGolomb(r, maxBitDepthMinus8), readLimitedGolomb(r, maxBitDepthMinus8)
	return width, height
}

// skipScalingLists follows H.265 section 7.3.4.
func skipScalingLists(r *nal.BitReader) {
	for _, size := range [...]struct{ listCount, codeCount int }{{6, 16}, {6, 64}, {6, 65}, {2, 65}} {
		for range size.listCount {
			if isExplicit := r.ReadFlag(); isExplicit {
				r.SkipGolombs(size.codeCount)
			} else {
				r.SkipGolombs(1)
			}
		}
	}
}

// readLimitedGolomb fails, and returns 0, for a value above limit.
func readLimitedGolomb(r *nal.BitReader, limit uint32) uint32 {
	value := r.ReadGolomb()
	if r.CheckSyntax(value <= limit); r.Err != nil {
		return 0
	}
	return value
}

// countIndexBits returns the size of a field that selects one of count elements.
func countIndexBits(count int) int { return bits.Len(uint(max(count, 1) - 1)) }

// parsedParameters holds a stream's parameter sets by identifier. One that cannot be parsed is nil.
type parsedParameters struct {
	sps [maxSPSID + 1]*SPS
	pps [maxPPSID + 1]*pictureParameters
}

func (p *parsedParameters) addUnit(unit []byte) {
	if (Syntax{}).GetRole(unit) != nal.RoleParameterSet {
		return
	}
	switch id, isValid := (Syntax{}).IdentifyParameterSet(unit); {
	case isValid && id.Kind == nal.KindSPS:
		p.sps[id.Number], _ = ParseSPS(unit)
	case isValid && id.Kind == nal.KindPPS:
		p.pps[id.Number] = parsePPS(unit)
	}
}
