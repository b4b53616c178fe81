package h264

import codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// Boundary is the relation of a slice to the slices before it.
type Boundary int

// The boundaries.
const (
	SamePicture Boundary = iota
	NewPicture
	// NewPictureAfterLoss is a new picture whose first slice or preceding reference picture is missing.
	NewPictureAfterLoss
)

// Splitter finds the first slice of each picture (H.264 section 7.4.1.2.4). The two fields of a frame are one picture.
// The zero value has seen no NAL unit.
type Splitter struct {
	parameters parsedParameters
	// last is the header of the latest slice, if hasSlice is set.
	last     SliceHeader
	hasSlice bool
	// hasFirstSlice is set if the current frame or field has its first macroblock.
	hasFirstSlice, isSecondField bool
}

// ClassifySlice takes the next slice, or a prefix of it, and changes nothing.
func (s *Splitter) ClassifySlice(prefix []byte) (SliceHeader, Boundary) {
	header := s.parameters.parseSliceHeader(prefix)
	switch {
	case !s.startsFrameOrField(header), s.startsSecondField(header):
		return header, SamePicture
	case !header.isFirstSlice || compareFrameNumbers(s.last, header) == orderGap:
		return header, NewPictureAfterLoss
	default:
		return header, NewPicture
	}
}

// AddUnit takes the next whole NAL unit.
func (s *Splitter) AddUnit(unit []byte) {
	if s.parameters.addUnit(unit); !IsSlice(unit) {
		return
	}
	header := s.parameters.parseSliceHeader(unit)
	if s.startsFrameOrField(header) {
		s.isSecondField, s.hasFirstSlice = s.startsSecondField(header), false
	}
	s.last, s.hasSlice, s.hasFirstSlice = header, true, s.hasFirstSlice || header.isFirstSlice
}

func (s *Splitter) startsFrameOrField(header SliceHeader) bool {
	return !s.hasSlice || header.isFirstSlice && !header.isRepetition && (s.hasFirstSlice || !s.last.IsKnown) ||
		header.IsKnown && s.last.IsKnown && header.pictureIdentity != s.last.pictureIdentity
}

func (s *Splitter) startsSecondField(header SliceHeader) bool {
	return header.isField && header.isFirstSlice && !header.isIDR && s.last.isField && !s.isSecondField &&
		header.isBottomField != s.last.isBottomField && header.frameNumber == s.last.frameNumber
}

// PrecedesSlices reports whether unit is of a type that comes before the slices of its picture (H.264 section 7.4.1.2.3).
func PrecedesSlices(unit []byte) bool {
	unitType := getUnitType(unit)
	return unitType >= codec.NALUTypeSEI && unitType <= codec.NALUTypeAccessUnitDelimiter ||
		unitType >= codec.NALUTypePrefix && unitType <= codec.NALUTypeReserved18
}
