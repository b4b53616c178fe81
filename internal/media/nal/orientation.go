package nal

import "cmp"

// quarterTurn is 90 degrees as an anticlockwise_rotation.
const quarterTurn = 1 << 14

// Orientation says how a decoded picture is transformed for display. A payload carries it as a display
// orientation SEI message (H.264 section D.2.27, H.265 section D.3.17). The zero value leaves the picture as it is.
type Orientation struct {
	// IsMirrored flips the picture horizontally, before it is rotated.
	IsMirrored bool
	// QuarterTurns is the anticlockwise rotation, from 0 to 3.
	QuarterTurns int
}

// ReadOrientation returns the orientation of a picture. getMessages is as for FindMessages.
func ReadOrientation(units [][]byte, getMessages func([]byte) []byte) (orientation Orientation) {
	for r := range FindMessages(units, getMessages, messageOrientation) {
		if isCanceled := r.ReadFlag(); isCanceled {
			continue
		}
		horizontalFlip, verticalFlip := r.ReadBits(1), r.ReadBits(1)
		turns := (r.ReadBits(16)+quarterTurn/2)/quarterTurn + 2*verticalFlip
		orientation = Orientation{IsMirrored: horizontalFlip != verticalFlip, QuarterTurns: int(turns % 4)}
	}
	return orientation
}

// ConvertMatrix returns the orientation that an MP4 track's matrix gives, ignoring scale and translation.
func ConvertMatrix(matrix [9]int32) Orientation {
	getSigns := func(m [9]int32) [4]int {
		return [4]int{cmp.Compare(m[0], 0), cmp.Compare(m[1], 0), cmp.Compare(m[3], 0), cmp.Compare(m[4], 0)}
	}
	for index := range 8 {
		if candidate := (Orientation{IsMirrored: index >= 4, QuarterTurns: index % 4}); getSigns(candidate.Matrix()) == getSigns(matrix) {
			return candidate
		}
	}
	return Orientation{}
}

// Matrix returns o as the matrix of an MP4 track (ISO/IEC 14496-12 section 6.2.2).
func (o Orientation) Matrix() [9]int32 {
	const one = 1 << 16
	sines := [4]int32{0, one, 0, -one}
	sine, cosine := sines[o.QuarterTurns], sines[(o.QuarterTurns+1)%4]
	matrix := [9]int32{cosine, -sine, 0, sine, cosine, 0, 0, 0, 1 << 30}
	if o.IsMirrored {
		matrix[0], matrix[1] = -matrix[0], -matrix[1]
	}
	return matrix
}

// BuildUnit returns an SEI unit with o. The codecs differ in the fields after the rotation, which are the low
// trailerBitCount bits of trailer.
func (o Orientation) BuildUnit(header []byte, trailer uint64, trailerBitCount int) []byte {
	// | cancel | horizontal flip | vertical flip | rotation (16 bits) |
	const bitCount, horizontalFlip = 19, 1 << 17
	fields := uint64(o.QuarterTurns * quarterTurn)
	if o.IsMirrored {
		fields |= horizontalFlip
	}
	return BuildMessageUnit(header, messageOrientation, fields<<trailerBitCount|trailer, bitCount+trailerBitCount)
}
