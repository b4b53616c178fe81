package source

import (
	"errors"
	"fmt"
	"slices"
	"time"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media/h264"
)

var errMissingFragment = errors.New("an RTP fragment of a NAL unit is missing")

// rtpSequence follows the sequence numbers of one track.
type rtpSequence struct {
	expected uint16
	started  bool
}

// detectLoss takes the next packet, and reports whether packets are missing before it.
func (s *rtpSequence) detectLoss(packet *rtp.Packet) bool {
	isLost := s.started && packet.SequenceNumber != s.expected
	s.expected, s.started = packet.SequenceNumber+1, true
	return isLost
}

// unwrapTimestamp returns the value nearest to previous whose low 32 bits are the timestamp of packet.
func unwrapTimestamp(previous int64, packet *rtp.Packet) int64 {
	return previous + int64(int32(packet.Timestamp-uint32(previous)))
}

// rtpVideo joins RTP packets into access units (RFC 6184) and derives their decoding timestamps. gortsplib's decoder
// refuses more than 50 NAL units, and does not report every fragment that it discards.
//
// A new timestamp ends an access unit. The marker ends it one frame interval sooner, but some cameras set it on
// every slice, so it counts only after a whole keyframe has had no slice after a marker.
type rtpVideo struct {
	stream    *stream
	sequence  rtpSequence
	extractor codec.DTSExtractor
	// marksSlices is set once a slice has followed a marked slice of the same picture.
	marksSlices bool

	units     [][]byte
	fragment  []byte
	unitBytes int
	// hasSlice is set if the timestamp has had a slice, and isMarked if the latest packet since had the marker.
	hasSlice, isMarked bool
	isTruncated        bool
	// presentationTicks is the unwrapped RTP timestamp of units.
	presentationTicks int64
	decodeTicks       int64
}

func newRTPVideo(s *stream) *rtpVideo {
	v := &rtpVideo{stream: s}
	v.extractor.Initialize()
	return v
}

func (v *rtpVideo) addPacket(packet *rtp.Packet) {
	isLost := v.sequence.detectLoss(packet)
	if ticks := unwrapTimestamp(v.presentationTicks, packet); ticks != v.presentationTicks {
		v.isTruncated = v.isTruncated || isLost && (!v.isMarked || !v.isMarkerReliable())
		v.flushAccessUnit()
		v.presentationTicks, v.hasSlice, v.isMarked = ticks, false, false
	}
	if isLost {
		// The normalizer notices if the first slice is missing.
		v.stream.normalizer.MarkLoss()
		v.isTruncated = v.isTruncated || v.hasSlice
		v.abandonFragment()
	}
	units, err := v.extractUnits(packet.Payload)
	if err != nil {
		v.stream.reportDamage(err)
		v.isTruncated = true
	}
	if slices.ContainsFunc(units, h264.IsSlice) || v.fragment != nil && h264.IsSlice(v.fragment) {
		v.hasSlice, v.marksSlices = true, v.marksSlices || v.isMarked
	}
	v.units = append(v.units, units...)
	v.unitBytes += len(packet.Payload)
	v.isMarked = packet.Marker && v.hasSlice && v.fragment == nil
	if v.isMarked && v.isMarkerReliable() || v.unitBytes > maxUnparsedBytes {
		v.flushAccessUnit()
	}
}

func (v *rtpVideo) isMarkerReliable() bool { return !v.marksSlices && v.stream.frameCount > 0 }

// extractUnits returns the NAL units that payload completes.
func (v *rtpVideo) extractUnits(payload []byte) ([][]byte, error) {
	const typeMask, startFlag, endFlag = 0x1f, 0x80, 0x40
	if len(payload) == 0 {
		return nil, nil
	}
	packetType := codec.NALUType(payload[0] & typeMask)
	isFragment := packetType == codec.NALUTypeFUA && len(payload) >= 2
	if !isFragment || payload[1]&startFlag != 0 {
		v.abandonFragment()
	}
	switch {
	case packetType == codec.NALUTypeSTAPA:
		return h264.SplitLengthPrefixed(slices.Clone(payload[1:]), 2)
	case packetType < codec.NALUTypeSTAPA:
		return splitUnit(payload), nil
	case packetType > codec.NALUTypeFUB: // Receivers ignore the undefined types.
		return nil, nil
	case !isFragment:
		return nil, fmt.Errorf("RTP packet type %v is not supported; set the camera to packetization mode 1", packetType)
	case payload[1]&startFlag != 0:
		v.fragment = []byte{payload[0]&^typeMask | payload[1]&typeMask}
	case v.fragment == nil:
		return nil, errMissingFragment
	}
	if v.fragment = append(v.fragment, payload[2:]...); payload[1]&endFlag == 0 {
		return nil, nil
	}
	units := splitUnit(v.fragment)
	v.fragment = nil
	return units, nil
}

// splitUnit returns a copy of unit, or of its parts: some cameras send several NAL units with start codes as one.
func splitUnit(unit []byte) [][]byte { return h264.SplitAnnexB(slices.Concat([]byte{0, 0, 1}, unit)) }

// abandonFragment keeps the start of a NAL unit whose end is missing.
func (v *rtpVideo) abandonFragment() {
	if v.fragment != nil {
		v.units = append(v.units, v.fragment)
		v.fragment, v.isTruncated = nil, true
	}
}

// endInput outputs the last access unit of a connection.
func (v *rtpVideo) endInput() {
	v.isTruncated = v.isTruncated || !v.isMarked || v.marksSlices
	v.flushAccessUnit()
}

func (v *rtpVideo) flushAccessUnit() {
	v.abandonFragment()
	picture := v.stream.buildPicture(v.units, !v.isTruncated)
	if v.units, v.unitBytes, v.isTruncated = nil, 0, false; picture.Payload != nil {
		v.stream.writePicture(picture, v.deriveDecodeTime(picture.Payload), convertTicks(v.presentationTicks, videoClockRate))
	}
}

// deriveDecodeTime computes the decoding timestamp, which RTP does not carry, from the picture order
// count. Where the extractor cannot follow a stream, pictures keep their presentation times and
// decoding times only rise, until the next IDR picture.
func (v *rtpVideo) deriveDecodeTime(payload []byte) time.Duration {
	units, _ := h264.SplitLengthPrefixed(payload, h264.LengthSize) // the normalizer wrote the lengths
	ticks, err := v.extractor.Extract(units, v.presentationTicks)
	if err != nil {
		v.extractor = codec.DTSExtractor{}
		v.extractor.Initialize()
		ticks = v.presentationTicks
	}
	if behind := v.decodeTicks - ticks; v.stream.frameCount > 0 && behind >= 0 && behind < videoClockRate {
		ticks = v.decodeTicks + videoClockRate/1000
	}
	v.decodeTicks = ticks
	return convertTicks(ticks, videoClockRate)
}
