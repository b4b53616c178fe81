package source

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/g711"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media/aac"
)

// g711PacketDuration is the default of RFC 3551.
const g711PacketDuration = 20 * time.Millisecond

// speechPayload is that of one RTP packet. Without data, it only advances the timestamp.
type speechPayload struct {
	data      []byte
	tickCount uint32
	hasMarker bool
}

// backchannelFormat converts speech to one format of a camera.
type backchannelFormat struct {
	format.Format
	track *description.Media
	// encode returns the payloads that packet completes. For a nil packet it returns those that hold the remaining sound.
	encode func(packet *speech.Packet) []speechPayload
}

func convertToTicks(duration time.Duration, clockRate int) uint32 {
	return uint32(duration * time.Duration(clockRate) / time.Second)
}

// selectBackchannelFormat prefers Opus, which needs no conversion, and then G.711, which adds no delay.
func selectBackchannelFormat(session *description.Session, filter replyFilter) (backchannelFormat, error) {
	var offers []backchannelFormat
	var names []string
	for _, track := range session.Medias {
		for _, offered := range track.Formats {
			if track.Type == description.MediaTypeAudio && track.IsBackChannel {
				offers = append(offers, backchannelFormat{Format: offered, track: track})
				names = append(names, fmt.Sprint(filter.filterText(offered.RTPMap()), " at ", offered.ClockRate(), " Hz"))
			}
		}
	}
	for _, newEncoder := range []func(format.Format) func(*speech.Packet) []speechPayload{newOpusEncoder, newG711Encoder, newAACEncoder} {
		for _, offer := range offers {
			if offer.encode = newEncoder(offer.Format); offer.encode != nil {
				return offer, nil
			}
		}
	}
	if len(offers) == 0 {
		return backchannelFormat{}, ErrNoBackchannel
	}
	return backchannelFormat{}, fmt.Errorf("the camera's backchannel takes only %s; set its audio output to G.711", strings.Join(names[:min(len(names), 3)], ", "))
}

// newOpusEncoder returns nil for another format, as the two functions below do.
func newOpusEncoder(offered format.Format) func(*speech.Packet) []speechPayload {
	if _, isOpus := offered.(*format.Opus); !isOpus {
		return nil
	}
	return func(packet *speech.Packet) []speechPayload {
		if packet == nil {
			return nil
		}
		return []speechPayload{{data: packet.Data, tickCount: convertToTicks(packet.Duration, offered.ClockRate())}}
	}
}

func newG711Encoder(offered format.Format) func(*speech.Packet) []speechPayload {
	law, isG711 := offered.(*format.G711)
	decoder, err := speech.NewDecoder(offered.ClockRate())
	if !isG711 || err != nil || law.ChannelCount != 1 {
		return nil
	}
	return func(packet *speech.Packet) (payloads []speechPayload) {
		if packet == nil {
			return nil
		}
		samples, _ := binary.Append(nil, binary.BigEndian, decoder.DecodePacket(*packet)) // The samples have a fixed size.
		compress := g711.Alaw(samples).Marshal
		if law.MULaw {
			compress = g711.Mulaw(samples).Marshal
		}
		encoded, _ := compress() // It fails only for an odd number of bytes.
		for data := range slices.Chunk(encoded, int(convertToTicks(g711PacketDuration, law.SampleRate))) {
			payloads = append(payloads, speechPayload{data: data, tickCount: uint32(len(data))})
		}
		return payloads
	}
}

func newAACEncoder(offered format.Format) func(*speech.Packet) []speechPayload {
	generic, isAAC := offered.(*format.MPEG4Audio)
	if !isAAC || generic.Config.Type != mpeg4audio.ObjectTypeAACLC || generic.Config.ChannelConfig != 1 || generic.Config.FrameLengthFlag {
		return nil
	}
	decoder, decoderError := speech.NewDecoder(generic.Config.SampleRate)
	encoder, encoderError := aac.NewEncoder(generic.Config.SampleRate)
	packetizer, packetizerError := generic.CreateEncoder()
	// The largest access unit needs ten bits for its size.
	if decoderError != nil || encoderError != nil || packetizerError != nil || generic.SizeLength < 10 {
		return nil
	}
	hasSound := false
	return func(packet *speech.Packet) (payloads []speechPayload) {
		var units [][]byte
		if packet != nil {
			units = encoder.EncodeSamples(decoder.DecodePacket(*packet))
		} else if hasSound {
			units = encoder.Flush()
		}
		hasSound = packet != nil
		for _, unit := range units {
			if packets, err := packetizer.Encode([][]byte{unit}); err == nil { // Each unit fits one packet.
				payloads = append(payloads, speechPayload{packets[0].Payload, aac.FrameLength, true})
			}
		}
		return payloads
	}
}
