// Package h264 implements nal.Syntax for H.264, and what only H.264 needs to start decoding without an IDR picture:
// Primer and RefreshTracker. It starts no goroutine and imports only media/nal.
package h264

import (
	"slices"
	"time"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"example.com/fieldcam/internal/media/nal"
)

const (
	// The offsets of the identifiers in an SPS and a PPS, and their largest values.
	spsIDOffset, maxSPSID = 4, 31
	ppsIDOffset, maxPPSID = 1, 255
	baselineProfile       = 66
)

var messageHeader = []byte{byte(codec.NALUTypeSEI)}

// Syntax implements nal.Syntax.
type Syntax struct{}

func getUnitType(unit []byte) codec.NALUType { return codec.NALUType(unit[0] & 0x1f) }

// GetRole follows H.264 section 7.4.1.2.3.
func (Syntax) GetRole(unit []byte) nal.Role {
	switch unitType := getUnitType(unit); {
	case isSlice(unit):
		return nal.RoleSlice
	case isParameterSet(unit):
		return nal.RoleParameterSet
	case unitType == codec.NALUTypeAccessUnitDelimiter:
		return nal.RoleDelimiter
	case unitType == codec.NALUTypeFillerData:
		return nal.RoleFiller
	case unitType == codec.NALUTypeSEI, unitType >= codec.NALUTypePrefix && unitType <= codec.NALUTypeReserved18:
		return nal.RolePrefix
	default:
		return nal.RoleOther
	}
}

// IsFirstSlice implements nal.Syntax.
func (Syntax) IsFirstSlice(unit []byte) bool { return isFirstSlice(unit) }

// NewSplitter implements nal.Syntax.
func (Syntax) NewSplitter() nal.Splitter { return new(splitter) }

// NewTracker implements nal.Syntax.
func (Syntax) NewTracker() nal.Tracker { return new(tracker) }

// IdentifyParameterSet implements nal.Syntax.
func (Syntax) IdentifyParameterSet(unit []byte) (nal.ParameterSetID, bool) {
	kind, offset, maxID := nal.KindPPS, ppsIDOffset, uint32(maxPPSID)
	if getUnitType(unit) == codec.NALUTypeSPS {
		kind, offset, maxID = nal.KindSPS, spsIDOffset, maxSPSID
	}
	r := nal.BitReader{Data: unit[min(offset, len(unit)):]}
	number := r.ReadGolomb()
	return nal.ParameterSetID{Kind: kind, Number: number}, r.Err == nil && number <= maxID
}

// ParseFormat takes the number of reference frames as the ReorderCount of a stream that may reorder and states no limit.
func (Syntax) ParseFormat(unit []byte) nal.Format {
	var sps codec.SPS
	if sps.Unmarshal(unit) != nil {
		return nal.Format{}
	}
	format := nal.Format{Width: sps.Width(), Height: sps.Height()}
	if sps.VUI != nil && sps.VUI.BitstreamRestriction != nil {
		format.ReorderCount = int(min(sps.VUI.BitstreamRestriction.MaxNumReorderFrames, maxReferenceFrames))
	} else if sps.ProfileIdc != baselineProfile && sps.PicOrderCntType == 0 {
		format.ReorderCount = int(min(sps.MaxNumRefFrames, maxReferenceFrames))
	}
	if sps.VUI != nil && sps.VUI.TimingInfo != nil && sps.VUI.TimingInfo.TimeScale > 0 {
		format.FrameInterval = 2 * time.Second * time.Duration(sps.VUI.TimingInfo.NumUnitsInTick) / time.Duration(sps.VUI.TimingInfo.TimeScale)
	}
	return format
}

// ParseEntryPoint implements nal.Syntax.
func (Syntax) ParseEntryPoint(units [][]byte) nal.EntryPoint {
	point, _ := findRecoveryPoint(units)
	return nal.EntryPoint{
		IsOpen:       slices.ContainsFunc(units, func(unit []byte) bool { return isSlice(unit) && !isIDRSlice(unit) }),
		IsBrokenLink: point.isBrokenLink,
		Orientation:  nal.ReadOrientation(units, getMessages),
	}
}

// BuildOrientationUnit implements nal.Syntax.
func (Syntax) BuildOrientationUnit(orientation nal.Orientation, _ []byte) []byte {
	// | repetition period of 1 (3 bits) | extension |
	return orientation.BuildUnit(messageHeader, 0b010_0, 4)
}

// IsSPS reports whether unit is a valid SPS.
func IsSPS(unit []byte) bool {
	return getUnitType(unit) == codec.NALUTypeSPS && new(codec.SPS).Unmarshal(unit) == nil
}

// IsBSlice reports whether unit is a bidirectionally predicted slice.
func IsBSlice(unit []byte) bool {
	r := newUnitReader(unit, slicePrefixSize)
	r.SkipGolombs(1)
	return isSlice(unit) && r.ReadGolomb()%sliceTypeCount == sliceB
}

// isSlice reports whether unit starts with a slice header.
func isSlice(unit []byte) bool {
	unitType := getUnitType(unit)
	return unitType == codec.NALUTypeIDR || unitType == codec.NALUTypeNonIDR || unitType == codec.NALUTypeDataPartitionA
}

func isIDRSlice(unit []byte) bool { return getUnitType(unit) == codec.NALUTypeIDR }

func isParameterSet(unit []byte) bool {
	return getUnitType(unit) == codec.NALUTypeSPS || getUnitType(unit) == codec.NALUTypePPS
}

func getMessages(unit []byte) []byte {
	if getUnitType(unit) != codec.NALUTypeSEI {
		return nil
	}
	return unit[len(messageHeader):]
}
