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
	// maxKeyframeInterval is the number of pictures without an IDR picture or a recovery point after which a stream
	// is taken to have none. An encoder that marks its keyframes may refer across its other intra pictures.
	maxKeyframeInterval = 300
	// maxInitialFailures is the number of intra or of other pictures at the start of a stream after which, if none could be parsed, the
	// cause is taken to be the encoder and not loss, until one can be.
	maxInitialFailures = 3
)

// Picture is one normalized access unit.
type Picture struct {
	Payload    []byte
	IsKeyframe bool
	// IsDamaged is set if the picture is incomplete, or may refer to a missing or incomplete picture.
	IsDamaged bool
	// FollowsLoss is set if pictures may be missing between the previous one and this one.
	FollowsLoss bool
}

// Normalizer turns one stream's access units into frame payloads, so that every keyframe can be
// decoded by itself. It never changes a NAL unit. The zero value is ready for use.
type Normalizer struct {
	// Orientation, unless it is zero, is added to each picture as an SEI message.
	Orientation Orientation
	// ChecksSliceData makes Normalize parse every slice, to find a loss that the container does not show.
	ChecksSliceData bool
	// SkipsInterSlices limits ChecksSliceData to intra pictures.
	SkipsInterSlices bool

	sps, pps   map[uint32][]byte
	references ReferenceTracker
	// leading holds units that arrived without a picture, and belong to the next one.
	leading [][]byte
	// started is set from the first keyframe on, and isIntact from each keyframe to the next loss.
	started, isIntact bool
	// followsLoss is set from a loss to the next picture.
	followsLoss bool
	// intraHoldoff is the number of pictures for which an intra picture is not yet taken as a keyframe.
	intraHoldoff             int
	intraChecks, interChecks checkHistory
}

// checkHistory has the results of checkSliceData for one kind of picture.
type checkHistory struct {
	// initialFailureCount is the number of pictures that were refused before hasPassed was set.
	initialFailureCount int
	hasPassed           bool
}

// MarkLoss reports that pictures may be missing before the next access unit.
func (n *Normalizer) MarkLoss() { n.isIntact, n.followsLoss = false, true }

// Normalize returns the picture that the NAL units of one access unit make. isComplete is false if a part of
// them may be missing. A keyframe's payload starts with every known SPS and PPS. Delimiters and filler are
// removed. The payload is nil if units hold no picture, and before the first keyframe.
func (n *Normalizer) Normalize(units [][]byte, isComplete bool) Picture {
	// A truncated parameter set would make every later keyframe undecodable.
	if isComplete {
		n.AddParameterSets(units...)
	} else if !n.started && len(units) > 0 {
		n.AddParameterSets(units[:len(units)-1]...)
	}
	units = n.collectUnits(units)
	n.isIntact = n.isIntact && isComplete
	if !slices.ContainsFunc(units, IsSlice) {
		if isComplete {
			n.leading = units[max(0, len(units)-maxLeadingUnits):]
		}
		return Picture{}
	}
	isComplete = isComplete && slices.ContainsFunc(units, isFirstSlice) && n.checkSliceData(units)
	if n.references.addUnits(units) == orderGap || !isComplete {
		n.MarkLoss()
	}
	isKeyframe, added := false, n.Orientation.buildUnits()
	if isComplete && len(n.sps) > 0 && len(n.pps) > 0 {
		var entry [][]byte
		isKeyframe, entry = n.classifyPicture(units)
		added = append(entry, added...)
	}
	units = slices.Insert(units, slices.IndexFunc(units, IsSlice), added...)
	if isKeyframe {
		n.started, n.isIntact = true, true
		units = slices.Concat(sortByID(n.sps), sortByID(n.pps), slices.DeleteFunc(units, isParameterSet))
	}
	if !n.started {
		return Picture{}
	}
	picture := Picture{Payload: joinLengthPrefixed(units), IsKeyframe: isKeyframe, IsDamaged: !n.isIntact, FollowsLoss: n.followsLoss}
	n.followsLoss = false
	return picture
}

// AddParameterSets stores each SPS and PPS among units for the following keyframes.
func (n *Normalizer) AddParameterSets(units ...[]byte) {
	for _, unit := range units {
		switch {
		case len(unit) == 0:
			continue
		case getUnitType(unit) == codec.NALUTypeSPS:
			n.sps = storeParameterSet(n.sps, unit, spsIDOffset, maxSPSID)
		case getUnitType(unit) == codec.NALUTypePPS:
			n.pps = storeParameterSet(n.pps, unit, ppsIDOffset, maxPPSID)
		}
		n.references.parameters.addUnit(unit)
	}
}

// checkSliceData reports whether the slices among units are whole, as far as that is known.
func (n *Normalizer) checkSliceData(units [][]byte) bool {
	if !n.ChecksSliceData {
		return true
	}
	history := &n.interChecks
	if isIntraReference(units) {
		history = &n.intraChecks
	} else if n.SkipsInterSlices {
		return true
	}
	isChecked, isComplete := n.references.parameters.checkSlices(units)
	if history.hasPassed = history.hasPassed || isChecked && isComplete; !isComplete && !history.hasPassed {
		history.initialFailureCount++
		return history.initialFailureCount > maxInitialFailures
	}
	return isComplete
}

// collectUnits returns the leading units and those of units that a payload keeps.
func (n *Normalizer) collectUnits(units [][]byte) [][]byte {
	units, n.leading = append(n.leading, units...), nil
	return slices.DeleteFunc(units, func(unit []byte) bool {
		return len(unit) == 0 || getUnitType(unit) == codec.NALUTypeAccessUnitDelimiter || getUnitType(unit) == codec.NALUTypeFillerData
	})
}

func isIDRSlice(unit []byte) bool { return getUnitType(unit) == codec.NALUTypeIDR }

// classifyPicture reports whether decoding can start at a picture: an IDR picture, a recovery point, or an intra
// picture of a stream that has neither. It returns a recovery point to add where the picture has none, or where
// the pictures before it are missing.
func (n *Normalizer) classifyPicture(units [][]byte) (isKeyframe bool, added [][]byte) {
	point, hasPoint := findRecoveryPoint(units)
	isIDR := slices.ContainsFunc(units, isIDRSlice)
	if isIDR || hasPoint {
		n.intraHoldoff = maxKeyframeInterval
	} else if n.intraHoldoff = max(0, n.intraHoldoff-1); n.intraHoldoff > 0 || !isIntraReference(units) {
		return false, nil
	}
	if isIDR || hasPoint && n.isIntact {
		return true, nil
	}
	point.isBrokenLink = !n.isIntact
	return true, [][]byte{point.buildUnit()}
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
