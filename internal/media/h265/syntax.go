// Package h265 implements nal.Syntax for H.265. It reads parameter sets and slice headers, and no slice data.
// It starts no goroutine and imports only media/nal.
package h265

import (
	"bytes"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"example.com/fieldcam/internal/media/nal"
)

// A NAL unit's header (H.265 section 7.3.1.2).
//
//	| 0 | type (6 bits) | layer (6 bits) | sub-layer plus 1 (3 bits) |
const (
	headerSize    = 2
	forbiddenMask = 0x80
	typeMask      = 0x7e
	subLayerMask  = 0x07
)

// Syntax implements nal.Syntax.
type Syntax struct{}

func getUnitType(unit []byte) codec.NALUType { return codec.NALUType(unit[0] & typeMask >> 1) }

func isBaseLayer(unit []byte) bool { return unit[0]&1 == 0 && unit[1]&^subLayerMask == 0 }

func isIRAP(unitType codec.NALUType) bool {
	return unitType >= codec.NALUType_BLA_W_LP && unitType <= codec.NALUType_CRA_NUT
}

func isIDR(unitType codec.NALUType) bool {
	return unitType == codec.NALUType_IDR_W_RADL || unitType == codec.NALUType_IDR_N_LP
}

func isRASL(unitType codec.NALUType) bool {
	return unitType == codec.NALUType_RASL_N || unitType == codec.NALUType_RASL_R
}

func isRADL(unitType codec.NALUType) bool {
	return unitType == codec.NALUType_RADL_N || unitType == codec.NALUType_RADL_R
}

func isSlice(unit []byte) bool { return Syntax{}.GetRole(unit) == nal.RoleSlice }

// newUnitReader reads what follows the header of unit, within its first maxSize bytes.
func newUnitReader(unit []byte, maxSize int) *nal.BitReader {
	return &nal.BitReader{Data: h264.EmulationPreventionRemove(unit[min(len(unit), headerSize):min(len(unit), maxSize)])}
}

// GetRole follows H.265 section 7.4.2.4.4. A unit of another layer than the base layer has nal.RoleOther, and one with an
// invalid header is filler.
func (Syntax) GetRole(unit []byte) nal.Role {
	const firstReservedPrefix, lastReservedPrefix, lastUnspecifiedPrefix = 41, 44, 55
	switch unitType := getUnitType(unit); {
	case len(unit) < headerSize, unit[0]&forbiddenMask != 0, unit[1]&subLayerMask == 0, unitType == codec.NALUType_FD_NUT:
		return nal.RoleFiller
	case !isBaseLayer(unit):
		return nal.RoleOther
	case unitType <= codec.NALUType_RASL_R, isIRAP(unitType):
		return nal.RoleSlice
	case unitType >= codec.NALUType_VPS_NUT && unitType <= codec.NALUType_PPS_NUT:
		return nal.RoleParameterSet
	case unitType == codec.NALUType_AUD_NUT:
		return nal.RoleDelimiter
	case unitType == codec.NALUType_EOS_NUT, unitType == codec.NALUType_EOB_NUT, unitType == codec.NALUType_SUFFIX_SEI_NUT:
		return nal.RoleSuffix
	case unitType == codec.NALUType_PREFIX_SEI_NUT, unitType >= firstReservedPrefix && unitType <= lastReservedPrefix,
		unitType >= codec.NALUType_AggregationUnit && unitType <= lastUnspecifiedPrefix:
		return nal.RolePrefix
	default:
		return nal.RoleOther
	}
}

// IsFirstSlice implements nal.Syntax.
func (Syntax) IsFirstSlice(unit []byte) bool {
	return isSlice(unit) && len(unit) > headerSize && unit[headerSize]&0x80 != 0
}

// NewSplitter implements nal.Syntax.
func (Syntax) NewSplitter() nal.Splitter { return new(splitter) }

// NewTracker implements nal.Syntax.
func (Syntax) NewTracker() nal.Tracker { return new(tracker) }

// IdentifyParameterSet implements nal.Syntax.
func (Syntax) IdentifyParameterSet(unit []byte) (nal.ParameterSetID, bool) {
	r := newUnitReader(unit, maxHeaderSize)
	var id nal.ParameterSetID
	switch getUnitType(unit) {
	case codec.NALUType_VPS_NUT:
		id = nal.ParameterSetID{Kind: nal.KindVPS, Number: r.ReadBits(4)}
	case codec.NALUType_SPS_NUT:
		id = nal.ParameterSetID{Kind: nal.KindSPS, Number: new(SPS).readIdentifier(r)}
	default:
		id = nal.ParameterSetID{Kind: nal.KindPPS, Number: readLimitedGolomb(r, maxPPSID)}
	}
	return id, r.Err == nil
}

// ParseFormat implements nal.Syntax.
func (Syntax) ParseFormat(unit []byte) nal.Format {
	sps, err := ParseSPS(unit)
	if err != nil {
		return nal.Format{}
	}
	format := nal.Format{Width: sps.Width, Height: sps.Height, ReorderCount: sps.reorderCount}
	if whole := new(codec.SPS); whole.Unmarshal(unit) == nil && whole.VUI != nil && whole.VUI.TimingInfo != nil && whole.VUI.TimingInfo.TimeScale > 0 {
		format.FrameInterval = time.Second * time.Duration(whole.VUI.TimingInfo.NumUnitsInTick) / time.Duration(whole.VUI.TimingInfo.TimeScale)
	}
	return format
}

// ParseEntryPoint implements nal.Syntax. A BLA picture is a broken link that resets the decoder by itself.
func (Syntax) ParseEntryPoint(units [][]byte) nal.EntryPoint {
	unitType := findSliceType(units)
	isCRA := unitType == codec.NALUType_CRA_NUT
	return nal.EntryPoint{
		IsOpen:       isCRA,
		IsBrokenLink: isCRA && hasBrokenLinkMessage(units) || unitType == codec.NALUType_BLA_W_LP,
		Orientation:  nal.ReadOrientation(units, getMessages),
	}
}

// BuildOrientationUnit implements nal.Syntax. The message persists, as an MP4 track's matrix does.
func (Syntax) BuildOrientationUnit(orientation nal.Orientation, slice []byte) []byte {
	return orientation.BuildUnit(buildMessageHeader(slice[1]), 1, 1)
}

// IsVPS reports whether unit starts like a VPS of the base layer, which has 16 reserved bits that are set.
func IsVPS(unit []byte) bool {
	return len(unit) > 6 && string(unit[:headerSize]) == "\x40\x01" && string(unit[4:6]) == "\xff\xff"
}

// IsSkippedLeadingPicture reports whether payload is a RASL picture, which may refer to pictures before its keyframe.
func IsSkippedLeadingPicture(payload []byte) bool {
	return isRASL(findSliceType(nal.SplitPayload(payload)))
}

// IsDecodableLeadingPicture reports whether payload is a RADL picture.
func IsDecodableLeadingPicture(payload []byte) bool {
	return isRADL(findSliceType(nal.SplitPayload(payload)))
}

// ConvertToBrokenLink returns the payload of a keyframe with a CRA picture as a BLA picture, whose slices have the same syntax.
// A decoder then discards its references, and the RASL pictures that follow (H.265 section 8.1.3).
func ConvertToBrokenLink(payload []byte) []byte {
	payload = bytes.Clone(payload)
	for _, unit := range nal.SplitPayload(payload) {
		if isSlice(unit) && getUnitType(unit) == codec.NALUType_CRA_NUT {
			unit[0] = byte(codec.NALUType_BLA_W_LP) << 1
		}
	}
	return payload
}

// findSliceType returns the type of the first slice of units, or that of filler if there is none.
func findSliceType(units [][]byte) codec.NALUType {
	if index := slices.IndexFunc(units, isSlice); index >= 0 {
		return getUnitType(units[index])
	}
	return codec.NALUType_FD_NUT
}

func buildMessageHeader(subLayerPlus1 byte) []byte {
	return []byte{byte(codec.NALUType_PREFIX_SEI_NUT) << 1, subLayerPlus1}
}

func getMessages(unit []byte) []byte {
	if len(unit) < headerSize || getUnitType(unit) != codec.NALUType_PREFIX_SEI_NUT {
		return nil
	}
	return unit[headerSize:]
}

// hasBrokenLinkMessage reports whether units have a recovery point with broken_link_flag (H.265 section D.2.8).
func hasBrokenLinkMessage(units [][]byte) bool {
	for r := range nal.FindMessages(units, getMessages, nal.MessageRecoveryPoint) {
		if r.SkipGolombs(1); r.ReadBits(2)&1 == 1 {
			return true
		}
	}
	return false
}

// buildBrokenLinkUnit returns a recovery point with a recovery_poc_cnt of 0, exact_match_flag and broken_link_flag.
func buildBrokenLinkUnit() []byte {
	return nal.BuildMessageUnit(buildMessageHeader(1), nal.MessageRecoveryPoint, 0b1_1_1, 3)
}
