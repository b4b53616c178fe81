package speech

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// decodingOutput decodes each packet, and checks that it is not late.
type decodingOutput struct {
	t       *testing.T
	now     media.Instant
	decoder *Decoder
}

func (*decodingOutput) Prepare() (bool, error)                { return false, nil }
func (*decodingOutput) FindOtherSpeaker(media.Instant) string { return "" }

func (o *decodingOutput) Play(packet Packet) bool {
	require.Len(o.t, o.decoder.DecodePacket(packet), int(packet.Duration*8000/time.Second))
	require.True(o.t, packet.Data == nil || o.now < packet.Deadline())
	return true
}

// FuzzPlayer covers the parser of messages, and the Opus decoder, which gets a dispatcher's bytes. The tests of package core
// cover the Player's behavior.
func FuzzPlayer(f *testing.F) {
	packets := []media.SpeechPacket{{Data: []byte{0xf8, 0x31, 0x7a, 0x11}}, {OffsetMs: 20, Data: []byte{0x08, 0xc4, 0x02}}}
	later := []media.SpeechPacket{{OffsetMs: 80, Data: []byte{0x7b, 3, 1, 2, 3, 4, 5, 6}}}
	f.Add(wire.Speech{Talk: 1, Packets: packets}.Encode(), wire.Speech{Talk: 1, FirstIndex: 4, Packets: later, IsLast: true}.Encode())
	f.Add(wire.Speech{Talk: 1, FirstIndex: 1<<32 - 1, Packets: packets}.Encode(), wire.Speech{Talk: 2, OldestIndex: 9, Packets: later}.Encode())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		const origin = media.Instant(time.Hour)
		decoder, err := NewDecoder(8000)
		require.NoError(t, err)
		output := &decodingOutput{t, origin, decoder}
		var player Player
		save := func(_ media.Instant, record *media.SpeechRecord) {
			_, err := media.ParseSpeechRecord(record.Append(nil))
			require.NoError(t, err)
		}
		for _, data := range [][]byte{first, second} {
			if message, isValid := wire.ParseSpeech(data); isValid {
				player.HandleSpeech(output.now, origin, &message, output)
			}
		}
		for pollCount := 0; output.now != media.Never; output.now, pollCount = player.Deadline(), pollCount+1 {
			player.Poll(output.now, output, save)
			require.Greater(t, player.Deadline(), output.now)
			require.Less(t, pollCount, 10*maxQueuedPackets)
		}
	})
}
