package video

import (
	"bytes"
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

const (
	// maxParameterSetSize is above the size of a parameter set with every scaling list.
	maxParameterSetSize = 4096
	// maxLeadingUnits bounds the units that are kept while no picture arrives.
	maxLeadingUnits = 64
	// maxInitialFailures is the number of intra or of other pictures at the start of a stream after which, if none could be parsed, the
	// cause is taken to be the encoder and not loss, until one can be.
	maxInitialFailures = 3
)

// Picture is one normalized access unit.
type Picture struct {
	Codec      media.VideoCodec
	Payload    []byte
	IsKeyframe bool
	// IsDamaged is set if the picture is incomplete, or may refer to a missing or incomplete picture.
	IsDamaged bool
	// FollowsLoss is set if pictures may be missing between the previous one and this one.
	FollowsLoss bool
}

// Normalizer turns one stream's access units into frame payloads, so that every keyframe can be
// decoded by itself. It never changes a NAL unit. The zero value is ready for H.264.
type Normalizer struct {
	// Orientation, unless it is zero, is added to each picture as an SEI message.
	Orientation nal.Orientation
	// ChecksSliceData makes Normalize check every slice, to find a loss that the container does not show.
	ChecksSliceData bool
	// SkipsInterSlices limits ChecksSliceData to intra pictures.
	SkipsInterSlices bool

	// followsLoss is set from a loss to the next picture.
	followsLoss bool
	codecState
}

// codecState is the part of a Normalizer that a change of codec resets.
type codecState struct {
	codec         media.VideoCodec
	tracker       nal.Tracker
	parameterSets [nal.KindCount]map[uint32][]byte
	// leading holds units that arrived without a picture, and belong to the next one.
	leading [][]byte
	// started is set from the first keyframe on, and isIntact from each keyframe to the next loss.
	started, isIntact        bool
	intraChecks, interChecks checkHistory
}

// checkHistory has the results of nal.Tracker.CheckSlices for one kind of picture.
type checkHistory struct {
	// initialFailureCount is the number of pictures that were refused before hasPassed was set.
	initialFailureCount int
	hasPassed           bool
}

// Codec returns the codec of the next access unit.
func (n *Normalizer) Codec() media.VideoCodec { return n.codec }

// SetCodec sets the codec of the following access units. After a change, pictures resume at a keyframe.
func (n *Normalizer) SetCodec(codec media.VideoCodec) {
	if codec != n.codec || n.tracker == nil {
		n.codecState = codecState{codec: codec, tracker: GetSyntax(codec).NewTracker()}
	}
}

// MarkLoss reports that pictures may be missing before the next access unit.
func (n *Normalizer) MarkLoss() { n.isIntact, n.followsLoss = false, true }

// Normalize returns the picture that the NAL units of one access unit make. isComplete is false if a part of
// them may be missing. A keyframe's payload starts with every known parameter set. Delimiters and filler are
// removed. The payload is nil if units hold no picture, and before the first keyframe.
func (n *Normalizer) Normalize(units [][]byte, isComplete bool) Picture {
	n.SetCodec(n.codec)
	// A truncated parameter set would make every later keyframe undecodable.
	if isComplete {
		n.AddParameterSets(units...)
	} else if !n.started && len(units) > 0 {
		n.AddParameterSets(units[:len(units)-1]...)
	}
	units = n.collectUnits(units)
	n.isIntact = n.isIntact && isComplete
	sliceIndex := slices.IndexFunc(units, n.matchRole(nal.RoleSlice))
	if sliceIndex < 0 {
		if isComplete {
			n.leading = units[max(0, len(units)-maxLeadingUnits):]
		}
		return Picture{}
	}
	isComplete = isComplete && n.checkSlices(units)
	if n.tracker.AddPicture(units) == nal.ContinuityBroken || !isComplete {
		n.MarkLoss()
	}
	var isKeyframe bool
	var added [][]byte
	if isComplete && n.hasParameterSets() {
		isKeyframe, added = n.tracker.ClassifyPicture(units, n.isIntact)
	}
	if n.Orientation != (nal.Orientation{}) {
		added = append(added, GetSyntax(n.codec).BuildOrientationUnit(n.Orientation, units[sliceIndex]))
	}
	// A suffix that has missed its picture would apply to this one.
	units = slices.Concat(slices.DeleteFunc(units[:sliceIndex], n.matchRole(nal.RoleSuffix)), added, units[sliceIndex:])
	if isKeyframe {
		n.started, n.isIntact = true, true
		units = append(n.listParameterSets(), slices.DeleteFunc(units, n.matchRole(nal.RoleParameterSet))...)
	}
	if !n.started {
		return Picture{}
	}
	picture := Picture{Codec: n.codec, Payload: nal.JoinLengthPrefixed(units), IsKeyframe: isKeyframe, IsDamaged: !n.isIntact, FollowsLoss: n.followsLoss}
	n.followsLoss = false
	return picture
}

// AddParameterSets stores each valid parameter set among units for the following keyframes.
func (n *Normalizer) AddParameterSets(units ...[]byte) {
	n.SetCodec(n.codec)
	syntax := GetSyntax(n.codec)
	for _, unit := range units {
		if len(unit) == 0 || syntax.GetRole(unit) != nal.RoleParameterSet {
			continue
		}
		n.tracker.AddParameterSet(unit)
		if id, isValid := syntax.IdentifyParameterSet(unit); isValid && len(unit) <= maxParameterSetSize {
			if n.parameterSets[id.Kind] == nil {
				n.parameterSets[id.Kind] = map[uint32][]byte{}
			}
			n.parameterSets[id.Kind][id.Number] = bytes.Clone(unit)
		}
	}
}

func (n *Normalizer) hasParameterSets() bool {
	return !slices.ContainsFunc(n.parameterSets[getFirstKind(n.codec):], func(sets map[uint32][]byte) bool { return len(sets) == 0 })
}

func (n *Normalizer) listParameterSets() (units [][]byte) {
	for _, sets := range n.parameterSets {
		for _, number := range slices.Sorted(maps.Keys(sets)) {
			units = append(units, sets[number])
		}
	}
	return units
}

// checkSlices reports whether the slices among units are whole, as far as that is known.
func (n *Normalizer) checkSlices(units [][]byte) bool {
	if !slices.ContainsFunc(units, GetSyntax(n.codec).IsFirstSlice) {
		return false
	}
	if !n.ChecksSliceData {
		return true
	}
	history := &n.interChecks
	if n.tracker.IsIntraPicture(units) {
		history = &n.intraChecks
	} else if n.SkipsInterSlices {
		return true
	}
	isChecked, isComplete := n.tracker.CheckSlices(units)
	if history.hasPassed = history.hasPassed || isChecked && isComplete; !isComplete && !history.hasPassed {
		history.initialFailureCount++
		return history.initialFailureCount > maxInitialFailures
	}
	return isComplete
}

// collectUnits returns the leading units and those of units that a payload keeps.
func (n *Normalizer) collectUnits(units [][]byte) [][]byte {
	units, n.leading = append(n.leading, units...), nil
	isDelimiter, isFiller := n.matchRole(nal.RoleDelimiter), n.matchRole(nal.RoleFiller)
	return slices.DeleteFunc(units, func(unit []byte) bool { return len(unit) == 0 || isDelimiter(unit) || isFiller(unit) })
}

func (n *Normalizer) matchRole(role nal.Role) func(unit []byte) bool {
	syntax := GetSyntax(n.codec)
	return func(unit []byte) bool { return syntax.GetRole(unit) == role }
}
