package source

import (
	"bytes"

	"example.com/fieldcam/internal/media/h264"
)

// maxSliceHeaderPrefix covers the fields of a slice header that identify its picture.
const maxSliceHeaderPrefix = 64

var startCode = []byte{0, 0, 1}

// tsVideo divides the video track's byte stream into NAL units. A PES packet may start and end anywhere in it.
type tsVideo struct {
	packets  pesAssembler
	pictures pictureAssembler
	// isUnnumbered is set if the transport can lose datagrams without noticing.
	isUnnumbered bool
	frameRate    h264.FrameRateTracker

	// unit is the NAL unit whose end has not been seen, if hasStartCode is set.
	unit         []byte
	hasStartCode bool
	// packetTimes are those of the latest PES packet that had any, and unitTimes what they were at the start of unit.
	packetTimes, unitTimes pictureTimes
	hasTimes               bool
	// consumedBytes counts the data that addPartialPES has taken from the current PES packet.
	consumedBytes int
	// isTruncated is set if the end of the latest PES packet may be missing.
	isTruncated bool
	// dividesPictures is set once a PES packet may have continued a picture, so that a whole packet need not end one.
	dividesPictures bool
}

// addPartialPES takes all that has arrived of the current PES packet.
func (v *tsVideo) addPartialPES(packet pesPacket) {
	if len(packet.data) == v.consumedBytes {
		return
	}
	if v.consumedBytes == 0 {
		v.startPES(packet)
	}
	scanned := max(0, len(v.unit)-len(startCode)+1)
	v.unit, v.consumedBytes = append(v.unit, packet.data[v.consumedBytes:]...), len(packet.data)
	for {
		index := bytes.Index(v.unit[scanned:], startCode)
		if index < 0 {
			break
		}
		rest := v.unit[scanned+index+len(startCode):]
		v.unit = v.unit[:scanned+index]
		v.endUnit()
		v.unit, v.hasStartCode, v.unitTimes, scanned = rest, true, v.packetTimes, 0
	}
	if v.hasStartCode {
		v.pictures.startSlice(v.unit, len(v.unit) >= maxSliceHeaderPrefix, v.unitTimes)
	}
	if len(v.unit) > maxUnparsedBytes {
		v.isTruncated = true
		v.markLoss()
	}
}

func (v *tsVideo) startPES(packet pesPacket) {
	isNewTime := packet.hasTime && (!v.hasTimes || packet.presentationTime != v.packetTimes.presentationTime)
	if isNewTime {
		v.packetTimes, v.hasTimes = pictureTimes{packet.decodeTime, packet.presentationTime, v.pictures.stream.getArrivalTime()}, true
	}
	if v.isTruncated {
		v.markLoss()
	}
	v.dividesPictures = v.dividesPictures || v.hasStartCode && (!isNewTime || !bytes.HasPrefix(packet.data, startCode[:2]))
}

func (v *tsVideo) addPES(packet pesPacket) {
	v.addPartialPES(packet)
	v.consumedBytes, v.isTruncated = 0, !packet.isComplete
}

func (v *tsVideo) endUnit() {
	// A NAL unit never ends in a zero byte, so those are padding or part of a long start code.
	if unit := bytes.TrimRight(v.unit, "\x00"); v.hasStartCode && len(unit) > 0 {
		v.pictures.addUnits(v.unitTimes, unit)
	}
	v.unit, v.hasStartCode = nil, false
}

// detectHiddenLoss finds a loss of a multiple of 16 packets, which leaves the continuity counter right.
func (v *tsVideo) detectHiddenLoss(header h264.SliceHeader, boundary h264.Boundary, times pictureTimes) bool {
	return v.isUnnumbered && v.frameRate.AddPicture(header, times.decodeTime, times.presentationTime) || boundary == h264.NewPictureAfterLoss
}

func (v *tsVideo) markLoss() {
	v.flushPictures(false)
	v.pictures.reportLoss(errPacketLoss, false)
}

// flushPictures outputs what has arrived. hasEnded is set if no packet is missing after it.
func (v *tsVideo) flushPictures(hasEnded bool) {
	if v.endUnit(); v.isTruncated || !hasEnded && v.dividesPictures {
		v.pictures.leading = nil // A truncated parameter set would make every later keyframe undecodable.
		v.pictures.markLoss(true)
	}
	v.pictures.flushPictures()
	v.isTruncated = false
}
