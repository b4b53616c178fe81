package nal

import "time"

// Syntax reads the headers of one codec. No method changes its arguments, and no NAL unit that it is given is empty.
type Syntax interface {
	// GetRole, IsFirstSlice and NewSplitter divide NAL units into pictures.
	GetRole(unit []byte) Role
	IsFirstSlice(unit []byte) bool
	NewSplitter() Splitter

	// IdentifyParameterSet takes a unit with RoleParameterSet, and reports whether the Number of its ID is valid.
	IdentifyParameterSet(unit []byte) (ParameterSetID, bool)
	// ParseFormat returns the zero value for an SPS that is malformed.
	ParseFormat(sps []byte) Format

	// ParseEntryPoint takes the units of a keyframe.
	ParseEntryPoint(units [][]byte) EntryPoint
	// BuildOrientationUnit returns the SEI unit that gives orientation to the picture of slice.
	BuildOrientationUnit(orientation Orientation, slice []byte) []byte

	// NewTracker follows the references between pictures.
	NewTracker() Tracker
}

// Role is the function of a NAL unit within its access unit.
type Role int

// The roles.
const (
	// RoleOther is that of a unit that may be anywhere in its access unit.
	RoleOther Role = iota
	// RoleSlice starts with a slice header.
	RoleSlice
	RoleParameterSet
	// RolePrefix comes before the slices of its picture, and RoleSuffix is valid only after one.
	RolePrefix
	RoleSuffix
	// RoleDelimiter and RoleFiller have no information.
	RoleDelimiter
	RoleFiller
)

// PrecedesSlices reports whether a unit with r belongs to the picture of the next slice.
func (r Role) PrecedesSlices() bool {
	return r == RoleParameterSet || r == RolePrefix || r == RoleDelimiter
}

// ParameterSetKind orders parameter sets as a decoder needs them.
type ParameterSetKind int

// The kinds. Only H.265 has a VPS.
const (
	KindVPS ParameterSetKind = iota
	KindSPS
	KindPPS
	KindCount
)

// ParameterSetID identifies a parameter set. A later one with the same ID replaces it.
type ParameterSetID struct {
	Kind   ParameterSetKind
	Number uint32
}

// Format is what an SPS says about the pictures that refer to it.
type Format struct {
	Width, Height int
	// ReorderCount is the most pictures that can be decoded before a picture and shown after it.
	ReorderCount int
	// FrameInterval is zero if the SPS has no frame rate.
	FrameInterval time.Duration
}

// EntryPoint describes a keyframe.
type EntryPoint struct {
	// IsOpen is set if a decoder keeps its state across the keyframe, so that pictures after it may refer to ones before it.
	IsOpen bool
	// IsBrokenLink is set if decoding must start anew, because the preceding pictures are not those that the encoder referred to.
	IsBrokenLink bool
	Orientation  Orientation
}

// Boundary is the relation of a slice to the slices before it.
type Boundary int

// The boundaries.
const (
	SamePicture Boundary = iota
	NewPicture
	// NewPictureAfterLoss is a new picture whose first slice or preceding reference picture is missing.
	NewPictureAfterLoss
)

// Counters are the fields of a slice header that count pictures. Each counts modulo its maximum, which is 0 if the
// stream has no such counter.
type Counters struct {
	// IsKnown is false if the header is cut off, or a parameter set is missing. No other field is then set.
	IsKnown bool
	// IsIDR is set if the picture restarts the counters.
	IsIDR, IsReference bool
	// FrameNumber counts reference pictures in decoding order.
	FrameNumber, MaxFrameNumber uint32
	// OrderCount rises in presentation order, in most streams by OrderStep for each frame.
	OrderCount, MaxOrderCount, OrderStep uint32
}

// Splitter finds the first slice of each picture of one stream.
type Splitter interface {
	// ClassifySlice takes the next slice, or a prefix of it, and changes nothing.
	ClassifySlice(prefix []byte) (Counters, Boundary)
	// AddUnit takes the next whole NAL unit.
	AddUnit(unit []byte)
}

// Continuity is what a picture's headers say about the reference pictures before it.
type Continuity int

// The values of Continuity.
const (
	ContinuityUnknown Continuity = iota
	// ContinuityIntact means that no reference picture is missing.
	ContinuityIntact
	// ContinuityBroken means that one is.
	ContinuityBroken
)

// Tracker follows the pictures of one stream in decoding order.
type Tracker interface {
	// AddParameterSet takes a unit with RoleParameterSet that applies to the next picture.
	AddParameterSet(unit []byte)
	// AddPicture takes the units of the next picture, with any parameter sets.
	AddPicture(units [][]byte) Continuity
	// IsIntraPicture reports whether the picture of units is a reference picture that is coded without prediction from others.
	IsIntraPicture(units [][]byte) bool
	// CheckSlices takes the units of the next picture, and reports whether bytes are missing within its slices. If it cannot
	// tell, isChecked is false and isComplete is set.
	CheckSlices(units [][]byte) (isChecked, isComplete bool)
	// CountSinceIDR returns the least number of pictures that, if missing together with an IDR picture, would give the
	// latest picture its counters. It is valid after ContinuityIntact.
	CountSinceIDR() int
	// ClassifyPicture takes the units of the latest picture, and reports whether decoding can start at it. isIntact is set if
	// nothing has been lost since the previous keyframe. It returns the units to add before the first slice, so that the
	// keyframe has the right EntryPoint.
	ClassifyPicture(units [][]byte, isIntact bool) (isKeyframe bool, added [][]byte)
}
