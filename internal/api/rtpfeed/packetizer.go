package rtpfeed

import (
	"bytes"
	"errors"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph265"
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
)

var errFormatChanged = errors.New("a track's format has changed, so the reader needs a new description")

// Packetizer turns the frames of one track into RTP packets.
type Packetizer struct {
	Format format.Format
	encode func(payload []byte) ([]*rtp.Packet, error)
	codec  media.VideoCodec
	// isStarted is set from the first frame on.
	isStarted bool
}

// NewPacketizer takes the track's format from one of its keyframes. maxPayloadSize, unless it is zero, limits video packets.
func NewPacketizer(keyframe *media.Frame, maxPayloadSize int) (*Packetizer, error) {
	if keyframe.Track == media.TrackAudio {
		return newAudioPacketizer(keyframe.Payload)
	}
	codec := keyframe.VideoCodec()
	videoFormat, encode, err := createVideoEncoder(video.ReadParameterSets(codec, keyframe.Payload), maxPayloadSize)
	return &Packetizer{Format: videoFormat, codec: codec, encode: func(payload []byte) ([]*rtp.Packet, error) {
		units, err := nal.SplitLengthPrefixed(payload, nal.LengthSize)
		if err != nil {
			return nil, err
		}
		return encode(units)
	}}, err
}

func createVideoEncoder(sets video.ParameterSets, maxPayloadSize int) (format.Format, func([][]byte) ([]*rtp.Packet, error), error) {
	sps, pps := sets.GetLast(nal.KindSPS), sets.GetLast(nal.KindPPS)
	if sets.Codec == media.CodecH265 {
		h265 := &format.H265{PayloadTyp: videoPayloadType, VPS: sets.GetLast(nal.KindVPS), SPS: sps, PPS: pps}
		encoder := &rtph265.Encoder{PayloadType: videoPayloadType, PayloadMaxSize: maxPayloadSize}
		return h265, encoder.Encode, encoder.Init()
	}
	h264 := &format.H264{PayloadTyp: videoPayloadType, PacketizationMode: 1, SPS: sps, PPS: pps}
	encoder := &rtph264.Encoder{PayloadType: videoPayloadType, PacketizationMode: h264.PacketizationMode, PayloadMaxSize: maxPayloadSize}
	return h264, encoder.Encode, encoder.Init()
}

func newAudioPacketizer(firstPayload []byte) (*Packetizer, error) {
	first, err := media.ParseAudioPacket(firstPayload)
	if err != nil {
		return nil, err
	}
	header := firstPayload[:len(firstPayload)-len(first.Data)]
	audio, encode, err := createAudioEncoder(first)
	return &Packetizer{Format: audio, encode: func(payload []byte) ([]*rtp.Packet, error) {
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

// PacketizeFrame returns the packets of a frame that is presented at elapsed.
func (p *Packetizer) PacketizeFrame(frame *media.Frame, elapsed time.Duration, followsGap bool) ([]*rtp.Packet, error) {
	if frame.VideoCodec() != p.codec {
		return nil, errFormatChanged
	}
	payload := frame.Payload
	if frame.Track.IsVideo() && frame.IsKeyframe() && (!p.isStarted || followsGap || video.ParseEntryPoint(frame).IsBrokenLink) {
		payload = video.BuildRestartPayload(frame)
	}
	p.isStarted = true
	packets, err := p.encode(payload)
	for _, packet := range packets {
		packet.Timestamp += uint32(int64(elapsed.Seconds() * float64(p.Format.ClockRate())))
	}
	return packets, err
}
