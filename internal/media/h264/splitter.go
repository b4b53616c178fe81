package h264

import "example.com/fieldcam/internal/media/nal"

// splitter finds the first slice of each picture (H.264 section 7.4.1.2.4). The two fields of a frame are one picture.
// The zero value has seen no NAL unit.
type splitter struct {
	parameters parsedParameters
	// last is the header of the latest slice, if hasSlice is set.
	last     sliceHeader
	hasSlice bool
	// hasFirstSlice is set if the current frame or field has its first macroblock.
	hasFirstSlice, isSecondField bool
}

// ClassifySlice takes the next slice, or a prefix of it, and changes nothing.
func (s *splitter) ClassifySlice(prefix []byte) (nal.Counters, nal.Boundary) {
	header := s.parameters.parseSliceHeader(prefix)
	switch {
	case !s.startsFrameOrField(header), s.startsSecondField(header):
		return header.getCounters(), nal.SamePicture
	case !header.isFirstSlice || compareFrameNumbers(s.last, header) == nal.ContinuityBroken:
		return header.getCounters(), nal.NewPictureAfterLoss
	default:
		return header.getCounters(), nal.NewPicture
	}
}

// AddUnit takes the next whole NAL unit.
func (s *splitter) AddUnit(unit []byte) {
	if s.parameters.addUnit(unit); !isSlice(unit) {
		return
	}
	header := s.parameters.parseSliceHeader(unit)
	if s.startsFrameOrField(header) {
		s.isSecondField, s.hasFirstSlice = s.startsSecondField(header), false
	}
	s.last, s.hasSlice, s.hasFirstSlice = header, true, s.hasFirstSlice || header.isFirstSlice
}

func (s *splitter) startsFrameOrField(header sliceHeader) bool {
	return !s.hasSlice || header.isFirstSlice && !header.isRepetition && (s.hasFirstSlice || !s.last.isKnown) ||
		header.isKnown && s.last.isKnown && header.pictureIdentity != s.last.pictureIdentity
}

func (s *splitter) startsSecondField(header sliceHeader) bool {
	return header.isField && header.isFirstSlice && !header.isIDR && s.last.isField && !s.isSecondField &&
		header.isBottomField != s.last.isBottomField && header.frameNumber == s.last.frameNumber
}
