package speech

import (
	"time"

	"github.com/pion/opus"

	"example.com/fieldcam/internal/media"
)

// Decoder converts the packets of successive talks to mono PCM.
type Decoder struct {
	sampleRate int
	talk       media.TalkID
	decoder    opus.Decoder
	samples    []int16
}

// NewDecoder fails unless sampleRate is 8,000, 12,000, 16,000, 24,000 or 48,000.
func NewDecoder(sampleRate int) (*Decoder, error) {
	d := &Decoder{sampleRate: sampleRate}
	d.samples = make([]int16, d.countSamples(media.MaxSpeechPacketDuration))
	return d, d.decoder.Init(sampleRate, 1)
}

func (d *Decoder) countSamples(duration time.Duration) int {
	return int(duration * time.Duration(d.sampleRate) / time.Second)
}

// DecodePacket returns the samples of packet, which are valid until the next call. What it can neither decode nor conceal is silence.
func (d *Decoder) DecodePacket(packet Packet) []int16 {
	if packet.Talk != d.talk {
		d.talk = packet.Talk
		d.decoder, _ = opus.NewDecoderWithOutput(d.sampleRate, 1) // NewDecoder has checked the rate.
	}
	samples := d.samples[:d.countSamples(packet.Duration)]
	if packet.Data != nil {
		if _, err := d.decoder.DecodeToInt16(packet.Data, samples); err == nil {
			return samples
		}
	}
	clear(samples)
	// Every mode of Opus can conceal 20 ms at a time.
	for step, rest := d.countSamples(20*time.Millisecond), samples; len(rest) >= step && d.decoder.DecodePLC(rest[:step]) == nil; {
		rest = rest[step:]
	}
	return samples
}
