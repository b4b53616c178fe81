package source

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpfragmented"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpmpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
)

// rtpAudioDecoder returns the audio packets that an RTP packet completes.
type rtpAudioDecoder func(*rtp.Packet) ([]media.AudioPacket, error)

func newRTPAudioDecoder(trackFormat format.Format) (rtpAudioDecoder, error) {
	switch f := trackFormat.(type) {
	case *format.G711:
		if f.MULaw {
			return newUnframedDecoder(media.CodecMuLaw, f.ChannelCount, f.SampleRate)
		}
		return newUnframedDecoder(media.CodecALaw, f.ChannelCount, f.SampleRate)
	case *format.Opus:
		return newUnframedDecoder(media.CodecOpus, f.ChannelCount, opusSampleRate)
	case *format.MPEG4Audio:
		audioFormat, formatError := newAACFormat(f.Config)
		decoder, err := f.CreateDecoder()
		return func(packet *rtp.Packet) ([]media.AudioPacket, error) {
			units, err := decoder.Decode(packet)
			if errors.Is(err, rtpmpeg4audio.ErrMorePacketsNeeded) {
				err = nil
			}
			return buildPackets(audioFormat, units...), err
		}, errors.Join(formatError, err)
	case *format.MPEG4AudioLATM:
		latm := latmDecoder{mpeg4audio.AudioMuxElement{MuxConfigPresent: f.CPresent, StreamMuxConfig: f.StreamMuxConfig}}
		decoder, err := f.CreateDecoder()
		return func(packet *rtp.Packet) ([]media.AudioPacket, error) {
			element, err := decoder.Decode(packet)
			if errors.Is(err, rtpfragmented.ErrMorePacketsNeeded) {
				return nil, nil
			} else if err != nil {
				return nil, err
			}
			return latm.decodeElement(element)
		}, err
	default:
		return nil, newAudioCodecError(cmp.Or(trackFormat.RTPMap(), fmt.Sprint("RTP payload type ", trackFormat.PayloadType())))
	}
}

// newUnframedDecoder returns the decoder of a codec whose RTP payload is one audio packet.
func newUnframedDecoder(codec media.AudioCodec, channelCount, sampleRate int) (rtpAudioDecoder, error) {
	audioFormat, err := newAudioFormat(codec, channelCount, sampleRate)
	return func(packet *rtp.Packet) ([]media.AudioPacket, error) {
		return buildPackets(audioFormat, packet.Payload), nil
	}, err
}
