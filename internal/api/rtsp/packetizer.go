package rtsp

import (
	"bytes"
	"errors"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

const (
	videoPayloadType = 96
	audioPayloadType = 97
	// RFC 3551 assigns these to G.711 at 8 kHz in one channel.
	muLawPayloadType = 0
	aLawPayloadType  = 8
	// maxSequenceJump is below the 3,000 from which RFC 3550 readers discard a packet.
	maxSequenceJump = 1000
)

var errFormatChanged = errors.New("a track's format has changed, so the reader needs a new description")

// packetizer turns the frames of one track into RTP packets.
type packetizer struct {
	media    *description.Media
	encode   func(payload []byte) ([]*rtp.Packet, error)
	reporter senderReporter
	codec    media.VideoCodec
	// isStarted is set from the first frame on.
	isStarted bool
	// sequenceOffset is the number of RTP sequence numbers that were skipped for gaps.
	sequenceOffset uint16
}

func describeMedia(mediaType description.MediaType, payloadFormat format.Format) *description.Media {
	return &description.Media{Type: mediaType, Formats: []format.Format{payloadFormat}}
}

// newPacketizer takes the track's format from one of its keyframes.
func newPacketizer(keyframe *media.Frame) (*packetizer, error) {
	if keyframe.Track == media.TrackAudio {
		return newAudioPacketizer(keyframe.Payload)
	}
	codec := keyframe.VideoCodec()
	videoFormat, encode, err := createVideoEncoder(video.ReadParameterSets(codec, keyframe.Payload))
	return &packetizer{media: describeMedia(description.MediaTypeVideo, videoFormat), codec: codec, encode: func(payload []byte) ([]*rtp.Packet, error) {
		units, err := nal.SplitLengthPrefixed(payload, nal.LengthSize)
		if err != nil {
			return nil, err
		}
		return encode(units)
	}}, err
}

func createVideoEncoder(sets video.ParameterSets) (format.Format, func([][]byte) ([]*rtp.Packet, error), error) {
	sps, pps := sets.GetLast(nal.KindSPS), sets.GetLast(nal.KindPPS)
	if sets.Codec == media.CodecH265 {
		h265 := &format.H265{PayloadTyp: videoPayloadType, VPS: sets.GetLast(nal.KindVPS), SPS: sps, PPS: pps}
		encoder, err := h265.CreateEncoder()
		return h265, encoder.Encode, err
	}
	h264 := &format.H264{PayloadTyp: videoPayloadType, PacketizationMode: 1, SPS: sps, PPS: pps}
	encoder, err := h264.CreateEncoder()
	return h264, encoder.Encode, err
}

func newAudioPacketizer(firstPayload []byte) (*packetizer, error) {
	first, err := media.ParseAudioPacket(firstPayload)
	if err != nil {
		return nil, err
	}
	header := firstPayload[:len(firstPayload)-len(first.Data)]
	audio, encode, err := createAudioEncoder(first)
	return &packetizer{media: describeMedia(description.MediaTypeAudio, audio), encode: func(payload []byte) ([]*rtp.Packet, error) {
		data, hasSameFormat := bytes.CutPrefix(payload, header)
		if !hasSameFormat {
			return nil, errFormatChanged
		}
		return encode(data)
	}}, err
}

func createAudioEncoder(packet media.AudioPacket) (format.Format, func([]byte) ([]*rtp.Packet, error), error) {
	switch packet.Codec {
	case media.CodecAAC:
		// These are the lengths of the mode AAC-hbr in RFC 3640.
		aac := &format.MPEG4Audio{PayloadTyp: audioPayloadType, SizeLength: 13, IndexLength: 3, IndexDeltaLength: 3}
		aac.Config = new(mpeg4audio.AudioSpecificConfig)
		encoder, err := aac.CreateEncoder()
		encode := func(data []byte) ([]*rtp.Packet, error) { return encoder.Encode([][]byte{data}) }
		return aac, encode, errors.Join(err, aac.Config.Unmarshal(packet.Config))
	case media.CodecOpus:
		opus := &format.Opus{PayloadTyp: audioPayloadType, ChannelCount: int(packet.ChannelCount)}
		encoder, err := opus.CreateEncoder()
		return opus, func(data []byte) ([]*rtp.Packet, error) { return packetizeOpus(encoder, data) }, err
	default:
		g711 := &format.G711{
			PayloadTyp:   aLawPayloadType,
			MULaw:        packet.Codec == media.CodecMuLaw,
			SampleRate:   packet.SampleRate,
			ChannelCount: int(packet.ChannelCount),
		}
		if g711.SampleRate != 8000 || g711.ChannelCount != 1 {
			g711.PayloadTyp = audioPayloadType
		} else if g711.MULaw {
			g711.PayloadTyp = muLawPayloadType
		}
		encoder, err := g711.CreateEncoder()
		return g711, encoder.Encode, err
	}
}

// packetizeFrame returns the packets of a frame that is presented at elapsed. It skips an RTP sequence number
// for each of the missingCount frames before it, which readers report as loss.
func (p *packetizer) packetizeFrame(frame *media.Frame, elapsed time.Duration, missingCount uint64) ([]*rtp.Packet, error) {
	if frame.VideoCodec() != p.codec {
		return nil, errFormatChanged
	}
	payload := frame.Payload
	if frame.Track.IsVideo() && frame.IsKeyframe() && (!p.isStarted || missingCount > 0 || video.ParseEntryPoint(frame).IsBrokenLink) {
		payload = video.BuildRestartPayload(frame)
	}
	p.isStarted = true
	packets, err := p.encode(payload)
	p.sequenceOffset += uint16(min(missingCount, maxSequenceJump))
	for _, packet := range packets {
		packet.SequenceNumber += p.sequenceOffset
		packet.Timestamp += uint32(int64(elapsed.Seconds() * float64(p.media.Formats[0].ClockRate())))
	}
	return packets, err
}
