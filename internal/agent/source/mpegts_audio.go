package source

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

const (
	// adtsSyncWord is the first 12 bits of an ADTS frame.
	adtsSyncWord = 0xfff
	// After a timestamp step of over maxUncheckedAudioStep, audio waits for lossCheckPictureCount pictures: the one that
	// was being assembled, and the first that starts later.
	maxUncheckedAudioStep = 250 * time.Millisecond
	lossCheckPictureCount = 2
)

// tsAudio divides the audio track's PES packets into audio packets.
type tsAudio struct {
	stream       *stream
	packets      pesAssembler
	streamType   astits.StreamType
	channelCount int
	// isUnnumbered is set if the transport can lose datagrams without noticing.
	isUnnumbered bool

	latm latmDecoder
	// unparsed is the start of an audio packet that continues in the next PES packet, and nextTime is its timestamp.
	unparsed []byte
	nextTime time.Duration
}

func (a *tsAudio) markLoss() { a.unparsed, a.stream.audio.followsLoss = nil, true }

// observePicture marks the audio around a loss that only the video shows.
func (a *tsAudio) observePicture(picture video.Picture) {
	output := &a.stream.audio
	output.awaitedPictureCount = max(output.awaitedPictureCount-1, 0)
	if a.isUnnumbered && picture.FollowsLoss {
		a.packets.hasOtherLoss, a.packets.followsOtherLoss = true, true
		for index := range output.held {
			output.held[index].followsLoss = true
		}
	}
}

func (a *tsAudio) addPES(packet pesPacket) {
	a.stream.audio.followsLoss = a.stream.audio.followsLoss || packet.followsOtherLoss
	for a.unparsed = append(a.unparsed, packet.data...); len(a.unparsed) > 0; {
		// The timestamp is that of the first audio packet that starts in the PES packet.
		if packet.hasTime && len(a.unparsed) <= len(packet.data) {
			if a.isUnnumbered && packet.presentationTime-a.nextTime > maxUncheckedAudioStep {
				a.stream.audio.awaitedPictureCount = lossCheckPictureCount
			}
			a.nextTime, packet.hasTime = packet.presentationTime, false
		}
		packets, size, err := a.parsePackets(a.unparsed)
		if errors.Is(err, io.ErrUnexpectedEOF) && packet.isComplete {
			return
		}
		if err != nil {
			a.stream.reportAudioError(err)
			a.markLoss()
			return
		}
		a.nextTime = a.stream.writeAudio(packets, a.nextTime)
		a.unparsed = a.unparsed[size:]
	}
}

// parsePackets parses the first unit of the track's framing, and returns its size.
func (a *tsAudio) parsePackets(data []byte) (packets []media.AudioPacket, size int, err error) {
	switch a.streamType {
	case astits.StreamTypeAACAudio:
		return parseADTSFrame(data)
	case astits.StreamTypeAACLATMAudio:
		// | 0x2b7 (11 bits) | size of the AudioMuxElement (13 bits) |
		const headerSize = 3
		if len(data) < headerSize {
			return nil, 0, io.ErrUnexpectedEOF
		}
		if binary.BigEndian.Uint16(data)>>5 != 0x2b7 {
			return nil, 0, errors.New("a LATM frame has no sync word")
		}
		if size = headerSize + int(binary.BigEndian.Uint16(data[1:])&0x1fff); size > len(data) {
			return nil, 0, io.ErrUnexpectedEOF
		}
		a.latm.element.MuxConfigPresent = true
		packets, err = a.latm.decodeElement(data[headerSize:size])
		return packets, size, err
	case astits.StreamTypePrivateData:
		var unit substructs.OpusAccessUnit
		size, err = unit.Unmarshal(data)
		format, formatError := newAudioFormat(media.CodecOpus, a.channelCount, opusSampleRate)
		return buildPackets(format, unit.Packet), size, errors.Join(err, formatError)
	default:
		format, err := newAudioFormat(g711StreamTypes[a.streamType], 1, g711SampleRate)
		return buildPackets(format, data), len(data), err
	}
}

// parseADTSFrame parses the frame at the start of data (ISO/IEC 14496-3 section 1.A.2), and returns its size.
func parseADTSFrame(data []byte) (packets []media.AudioPacket, size int, err error) {
	const headerSize, checksumSize, protectionAbsent = 7, 2, 1
	if len(data) < headerSize {
		return nil, 0, io.ErrUnexpectedEOF
	}
	size, dataStart := int(binary.BigEndian.Uint32(data[2:])>>5&0x1fff), headerSize
	if data[1]&protectionAbsent == 0 { // mediacommon refuses such frames.
		dataStart += checksumSize
	}
	if binary.BigEndian.Uint16(data)>>4 != adtsSyncWord || size < dataStart || size > dataStart+mpeg4audio.MaxAccessUnitSize {
		return nil, 0, errors.New("an ADTS header is malformed")
	}
	if size > len(data) {
		return nil, 0, io.ErrUnexpectedEOF
	}
	fields := binary.BigEndian.Uint16(data[2:])
	objectType, rateIndex, channelConfig := fields>>14+1, fields>>10&0xf, fields>>6&7
	format, err := parseAACFormat(binary.BigEndian.AppendUint16(nil, objectType<<11|rateIndex<<7|channelConfig<<3))
	return buildPackets(format, data[dataStart:size]), size, err
}
