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

// maxAACSizeLength is the number of bits of maxAudioPacketSize. gortsplib panics on a size that overflows an int.
const maxAACSizeLength = 16

var errIncompleteAAC = errors.New("an RTP packet has less AAC data than its AU header declares, and no further fragment")

// rtpAudioDecoder returns the audio packets that an RTP packet completes.
type rtpAudioDecoder func(*rtp.Packet) ([]media.AudioPacket, error)

func newRTPAudioDecoder(trackFormat mappedFormat, filter replyFilter) (rtpAudioDecoder, error) {
	if trackFormat.clockRate < 1 {
		return nil, fmt.Errorf("the audio track has a clock rate of %d Hz", trackFormat.clockRate)
	}
	switch f := trackFormat.Format.(type) {
	case *format.G711:
		if f.MULaw {
			return newUnframedDecoder(media.CodecMuLaw, trackFormat.channelCount, trackFormat.clockRate)
		}
		return newUnframedDecoder(media.CodecALaw, trackFormat.channelCount, trackFormat.clockRate)
	case *format.Opus:
		return newUnframedDecoder(media.CodecOpus, f.ChannelCount, opusSampleRate)
	case *format.MPEG4Audio:
		return newAACDecoder(f)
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

// newAACDecoder returns the decoder of RFC 3640.
func newAACDecoder(trackFormat *format.MPEG4Audio) (rtpAudioDecoder, error) {
	if trackFormat.SizeLength > maxAACSizeLength {
		return nil, fmt.Errorf("the AAC track's sizelength of %d exceeds %d", trackFormat.SizeLength, maxAACSizeLength)
	}
	audioFormat, formatError := newAACFormat(trackFormat.Config)
	decoder, err := trackFormat.CreateDecoder()
	fragments := aacFragments{sizeLength: trackFormat.SizeLength}
	return func(packet *rtp.Packet) ([]media.AudioPacket, error) {
		// As the length of the AU headers, the sync word would exceed the packet.
		if len(packet.Payload) >= 2 && binary.BigEndian.Uint16(packet.Payload)>>4 == adtsSyncWord {
			return parseADTSFrames(packet.Payload)
		}
		packet, fragmentError := fragments.addPacket(packet)
		if packet == nil {
			return nil, fragmentError
		}
		units, err := decoder.Decode(packet)
		if errors.Is(err, rtpmpeg4audio.ErrMorePacketsNeeded) {
			err = nil
		}
		return buildPackets(audioFormat, units...), cmp.Or(err, fragmentError)
	}, errors.Join(formatError, err)
}

// parseADTSFrames parses the payload of a camera that sends ADTS frames with no AU header.
func parseADTSFrames(payload []byte) (packets []media.AudioPacket, err error) {
	for len(payload) > 0 {
		parsed, size, err := parseADTSFrame(payload)
		if err != nil {
			return packets, fmt.Errorf("parse an RTP payload as ADTS: %w", err)
		}
		packets, payload = append(packets, parsed...), payload[size:]
	}
	return packets, nil
}

// aacFragments joins the fragments of an access unit. Each has the size of the whole unit in its header (RFC 3640 section
// 3.2.1.1), where gortsplib expects that of the fragment.
type aacFragments struct {
	sizeLength int
	// joined is the latest fragment, with the data of those before it.
	joined *rtp.Packet
}

// addPacket returns a packet with whole units, or nil if more fragments are needed. The error reports that the previous
// unit was dropped, since it lacks a fragment.
func (f *aacFragments) addPacket(packet *rtp.Packet) (whole *rtp.Packet, dropError error) {
	previous, position := f.joined, 16
	if f.joined = nil; previous != nil {
		dropError = errIncompleteAAC
	}
	unitSize, err := bits.ReadBits(packet.Payload, &position, f.sizeLength)
	if err != nil {
		return packet, dropError
	}
	dataStart := min(2+(int(binary.BigEndian.Uint16(packet.Payload))+7)/8, len(packet.Payload))
	if previous != nil && previous.Timestamp == packet.Timestamp && previous.SequenceNumber+1 == packet.SequenceNumber {
		packet = &rtp.Packet{Header: packet.Header, Payload: slices.Concat(previous.Payload, packet.Payload[dataStart:])}
		packet.Marker, dropError = true, nil
	}
	if len(packet.Payload) >= dataStart+int(unitSize) {
		return packet, dropError
	}
	f.joined = packet.Clone()
	return nil, dropError
}

// newUnframedDecoder returns the decoder of a codec whose RTP payload is one audio packet.
func newUnframedDecoder(codec media.AudioCodec, channelCount, sampleRate int) (rtpAudioDecoder, error) {
	audioFormat, err := newAudioFormat(codec, channelCount, sampleRate)
	return func(packet *rtp.Packet) ([]media.AudioPacket, error) {
		return buildPackets(audioFormat, packet.Payload), nil
	}, err
}
