package source

import (
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

// rtpSequence follows the sequence numbers of one track.
type rtpSequence struct {
	expected uint16
	source   uint32
	started  bool
	// mayRestart is set if the next packet may be the first of a new sender, and so is no repetition.
	mayRestart bool
}

// detectLoss takes the next packet, and reports whether packets are missing before it.
func (s *rtpSequence) detectLoss(packet *rtp.Packet) bool {
	isLost := s.started && packet.SequenceNumber != s.expected
	*s = rtpSequence{expected: packet.SequenceNumber + 1, source: packet.SSRC, started: true}
	return isLost
}

// isRepeated reports whether packet is a duplicate, or arrives after its loss was detected.
func (s *rtpSequence) isRepeated(packet *rtp.Packet) bool {
	return s.started && !s.mayRestart && packet.SSRC == s.source && s.expected-1-packet.SequenceNumber < reorderCapacity
}

// unwrapTimestamp returns the value nearest to previous whose low 32 bits are the timestamp of packet.
func unwrapTimestamp(previous int64, packet *rtp.Packet) int64 {
	return previous + int64(int32(packet.Timestamp-uint32(previous)))
}

// rtpVideo extracts NAL units from RTP packets and derives decoding timestamps. gortsplib's decoder
// refuses more than 50 NAL units, and does not report every fragment that it discards.
type rtpVideo struct {
	stream   *stream
	pictures pictureAssembler
	sequence rtpSequence

	fragment []byte
	// presentationTicks is the unwrapped RTP timestamp of the latest packet, and times has it as both times.
	presentationTicks int64
	times             pictureTimes
}

func newRTPVideo(s *stream, codec media.VideoCodec) *rtpVideo {
	v := &rtpVideo{stream: s}
	v.pictures = pictureAssembler{stream: s, deriveDecodeTime: new(decodeClock).deriveDecodeTime}
	v.pictures.setCodec(codec)
	return v
}

func (v *rtpVideo) addPacket(packet *rtp.Packet) {
	if v.sequence.detectLoss(packet) || len(v.fragment) > maxUnparsedBytes {
		v.abandonFragment()
		v.pictures.markLoss(true)
	}
	v.presentationTicks = unwrapTimestamp(v.presentationTicks, packet)
	presentationTime := convertTicks(v.presentationTicks, videoClockRate)
	v.times = pictureTimes{presentationTime, presentationTime, v.stream.getArrivalTime()}
	units, err := v.extractUnits(packet.Payload)
	if err != nil {
		v.pictures.reportLoss(err, true)
	}
	if v.pictures.addUnits(v.times, units...); packet.Marker && v.fragment == nil {
		v.pictures.markEnd()
	}
}

// abandonFragment keeps the start of a slice whose end is missing.
func (v *rtpVideo) abandonFragment() {
	if v.fragment != nil {
		if v.pictures.getRole(v.fragment) == nal.RoleSlice {
			v.pictures.addUnits(v.times, v.fragment)
		}
		v.pictures.markLoss(true)
		v.fragment = nil
	}
}

// endInput outputs the last picture of a connection.
func (v *rtpVideo) endInput() {
	v.abandonFragment()
	v.pictures.endInput()
}
