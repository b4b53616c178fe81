package h264

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// The offsets of the identifiers in an SPS and a PPS, and their largest values.
	spsIDOffset, maxSPSID = 4, 31
	ppsIDOffset, maxPPSID = 1, 255
	// maxParameterSetSize is above the size of a parameter set with every scaling list.
	maxParameterSetSize = 4096
	// maxLeadingUnits bounds the units that are kept while no picture arrives.
	maxLeadingUnits = 64
)

// Normalizer turns one stream's access units into frame payloads, so that every keyframe can be
// decoded by itself. The zero value is ready for use.
type Normalizer struct {
	sps, pps map[uint32][]byte
	// leading holds units that arrived without a picture, and belong to the next one.
	leading [][]byte
	started bool
}

// Normalize returns the payload for the NAL units of one access unit. A keyframe is an IDR
// picture or a recovery point; its payload starts with every known SPS and PPS. Delimiters and
// filler are removed. The payload is nil if units hold no picture, and before the first keyframe.
func (n *Normalizer) Normalize(units [][]byte) (payload []byte, isKeyframe bool) {
	units, n.leading = append(n.leading, units...), nil
	units = slices.DeleteFunc(units, func(unit []byte) bool {
		return len(unit) == 0 || getUnitType(unit) == codec.NALUTypeAccessUnitDelimiter || getUnitType(unit) == codec.NALUTypeFillerData
	})
	hasPicture := false
	for _, unit := range units {
		switch unitType := getUnitType(unit); unitType {
		case codec.NALUTypeSPS:
			n.sps = storeParameterSet(n.sps, unit, spsIDOffset, maxSPSID)
		case codec.NALUTypePPS:
			n.pps = storeParameterSet(n.pps, unit, ppsIDOffset, maxPPSID)
		case codec.NALUTypeSEI:
			isKeyframe = isKeyframe || hasRecoveryPoint(unit)
		case codec.NALUTypeIDR, codec.NALUTypeNonIDR, codec.NALUTypeDataPartitionA:
			hasPicture, isKeyframe = true, isKeyframe || unitType == codec.NALUTypeIDR
		}
	}
	if !hasPicture {
		n.leading = units[max(0, len(units)-maxLeadingUnits):]
		return nil, false
	}
	if isKeyframe = isKeyframe && len(n.sps) > 0 && len(n.pps) > 0; isKeyframe {
		n.started = true
		units = slices.Concat(sortByID(n.sps), sortByID(n.pps), slices.DeleteFunc(units, func(unit []byte) bool {
			return getUnitType(unit) == codec.NALUTypeSPS || getUnitType(unit) == codec.NALUTypePPS
		}))
	}
	if !n.started {
		return nil, false
	}
	return joinLengthPrefixed(units), isKeyframe
}

// storeParameterSet adds unit to sets under its identifier. It ignores a malformed unit.
func storeParameterSet(sets map[uint32][]byte, unit []byte, idOffset int, maxID uint32) map[uint32][]byte {
	position := 0
	id, err := bits.ReadGolombUnsigned(unit[min(idOffset, len(unit)):], &position)
	if err != nil || id > maxID || len(unit) > maxParameterSetSize {
		return sets
	}
	if sets == nil {
		sets = make(map[uint32][]byte)
	}
	sets[id] = bytes.Clone(unit)
	return sets
}

func sortByID(sets map[uint32][]byte) [][]byte {
	units := make([][]byte, 0, len(sets))
	for _, id := range slices.Sorted(maps.Keys(sets)) {
		units = append(units, sets[id])
	}
	return units
}

func joinLengthPrefixed(units [][]byte) []byte {
	size := 0
	for _, unit := range units {
		size += LengthSize + len(unit)
	}
	payload := make([]byte, 0, size)
	for _, unit := range units {
		payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(unit))), unit...)
	}
	return payload
}
