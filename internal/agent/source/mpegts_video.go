package source

import (
	"bytes"

	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

// tsVideo divides the video track's byte stream into NAL units. A PES packet may start and end anywhere in it.
type tsVideo struct {
	packets pesAssembler
	byteStreamSplitter
	// isUnnumbered is set if the transport can lose datagrams without noticing.
	isUnnumbered bool
	frameRate    video.FrameRateTracker

	// packetTimes are those of the latest PES packet that had any.
	packetTimes pictureTimes
	hasTimes    bool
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
	data := packet.data[v.consumedBytes:]
	if v.consumedBytes = len(packet.data); !v.addBytes(data, v.packetTimes) {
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

// detectHiddenLoss finds a loss of a multiple of 16 packets, which leaves the continuity counter right.
func (v *tsVideo) detectHiddenLoss(header nal.Counters, boundary nal.Boundary, times pictureTimes) bool {
	return v.isUnnumbered && v.frameRate.AddPicture(header, times.decodeTime, times.presentationTime) || boundary == nal.NewPictureAfterLoss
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
