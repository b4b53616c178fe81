package source

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpfragmented"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpmpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
)

// rtpAudioDecoder returns the audio packets that an RTP packet completes.
type rtpAudioDecoder func(*rtp.Packet) ([]media.AudioPacket, error)

func newRTPAudioDecoder(trackFormat mappedFormat, filter replyFilter) (rtpAudioDecoder, error) {
	switch f := trackFormat.Format.(type) {
	case *format.G711:
		if f.MULaw {
			return newUnframedDecoder(media.CodecMuLaw, trackFormat.channelCount, trackFormat.clockRate)
		}
		return newUnframedDecoder(media.CodecALaw, trackFormat.channelCount, trackFormat.clockRate)
	case *format.Opus:
		return newUnframedDecoder(media.CodecOpus, f.ChannelCount, opusSampleRate)
	case *format.MPEG4Audio:
		audioFormat, formatError := newAACFormat(f.Config)
		decoder, err := f.CreateDecoder()
		fragments := aacFragments{sizeLength: f.SizeLength}
		return func(packet *rtp.Packet) ([]media.AudioPacket, error) {
			if packet = fragments.addPacket(packet); packet == nil {
				return nil, nil
			}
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
		name := filter.filterText(trackFormat.RTPMap())
		return nil, newAudioCodecError(cmp.Or(name, fmt.Sprint("RTP payload type ", trackFormat.PayloadType())))
	}
}

// aacFragments joins the fragments of an access unit. Each has the size of the whole unit in its header (RFC 3640 section
// 3.2.1.1), where gortsplib expects that of the fragment.
type aacFragments struct {
	sizeLength int
	// joined is the latest fragment, with the data of those before it.
	joined *rtp.Packet
}

// addPacket returns a packet with whole units, or nil if more fragments are needed. A unit that has lost one is dropped.
func (f *aacFragments) addPacket(packet *rtp.Packet) *rtp.Packet {
	previous, position := f.joined, 16
	f.joined = nil
	unitSize, err := bits.ReadBits(packet.Payload, &position, f.sizeLength)
	if err != nil || unitSize > maxAudioPacketSize {
		return packet
	}
	dataStart := min(2+(int(binary.BigEndian.Uint16(packet.Payload))+7)/8, len(packet.Payload))
	if previous != nil && previous.Timestamp == packet.Timestamp && previous.SequenceNumber+1 == packet.SequenceNumber {
		packet = &rtp.Packet{Header: packet.Header, Payload: slices.Concat(previous.Payload, packet.Payload[dataStart:])}
		packet.Marker = true
	}
	if len(packet.Payload) >= dataStart+int(unitSize) {
		return packet
	}
	f.joined = packet.Clone()
	return nil
}

// newUnframedDecoder returns the decoder of a codec whose RTP payload is one audio packet.
func newUnframedDecoder(codec media.AudioCodec, channelCount, sampleRate int) (rtpAudioDecoder, error) {
	audioFormat, err := newAudioFormat(codec, channelCount, sampleRate)
	return func(packet *rtp.Packet) ([]media.AudioPacket, error) {
		return buildPackets(audioFormat, packet.Payload), nil
	}, err
}
