package source

import (
	"bytes"
)

// maxSliceHeaderPrefix covers the fields of a slice header that identify its picture.
const maxSliceHeaderPrefix = 64

var startCode = []byte{0, 0, 1}

// byteStreamSplitter divides a byte stream (annex B of H.264 and H.265) into NAL units for a pictureAssembler.
type byteStreamSplitter struct {
	pictures pictureAssembler
	// unit is the NAL unit whose end has not been seen, if hasStartCode is set. unitTimes are those of its start.
	unit         []byte
	unitTimes    pictureTimes
	hasStartCode bool
}

// addBytes takes the next part of the stream, which may start and end anywhere. times applies to the units that start in it.
// It returns false if the unfinished unit has exceeded maxUnparsedBytes.
func (b *byteStreamSplitter) addBytes(data []byte, times pictureTimes) bool {
	scanned := max(0, len(b.unit)-len(startCode)+1)
	b.unit = append(b.unit, data...)
	for {
		index := bytes.Index(b.unit[scanned:], startCode)
		if index < 0 {
			break
		}
		rest := b.unit[scanned+index+len(startCode):]
		b.unit = b.unit[:scanned+index]
		b.endUnit()
		b.unit, b.hasStartCode, b.unitTimes, scanned = rest, true, times, 0
	}
	if b.hasStartCode {
		b.pictures.startSlice(b.unit, len(b.unit) >= maxSliceHeaderPrefix, b.unitTimes)
	}
	return len(b.unit) <= maxUnparsedBytes
}

func (b *byteStreamSplitter) endUnit() {
	// A NAL unit never ends in a zero byte, so those are padding or part of a long start code.
	if unit := bytes.TrimRight(b.unit, "\x00"); b.hasStartCode && len(unit) > 0 {
		b.pictures.addUnits(b.unitTimes, unit)
	}
	b.unit, b.hasStartCode = nil, false
}
