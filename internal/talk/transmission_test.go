package talk

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	start          = media.Instant(time.Hour)
	packetDuration = 20 * time.Millisecond
)

// buildPacket returns an Opus packet of packetDuration.
func buildPacket(size int) []byte { return append([]byte{0xf8}, make([]byte, size-1)...) }

func TestInvalidSpeechIsRefusedWithTheReason(t *testing.T) {
	for reason, test := range map[string]struct {
		data     []byte
		offset   time.Duration
		interval time.Duration
	}{
		"has 1001 bytes":            {buildPacket(media.MaxSpeechPacketSize + 1), 0, packetDuration},
		"lasts 2.5ms":               {[]byte{0x80, 0}, 0, packetDuration},
		"lasts 1.26s":               {[]byte{0xfb, 63}, 0, packetDuration},
		"lasts 0s":                  {[]byte{0xfb}, 0, packetDuration},
		"exceeds 160 kbit/s":        {buildPacket(600), 0, packetDuration},
		"500ms ahead of the clock":  {buildPacket(60), 0, packetDuration / 4},
		"more than 500ms ahead of ": {buildPacket(60), time.Minute, packetDuration},
	} {
		transmission := NewTransmission(start, 1, "ana")
		var err error
		for elapsed := time.Duration(0); err == nil && elapsed < 5*time.Second; elapsed += test.interval {
			err = transmission.AddPacket(start.Add(elapsed), elapsed+test.offset, test.data)
		}
		assert.ErrorContains(t, err, reason)
	}
}

func TestSpeechThatReachesTheNodeLateIsNotSent(t *testing.T) {
	transmission, now := NewTransmission(start, 1, "ana"), start.Add(2*time.Second)
	require.NoError(t, transmission.AddPacket(now, time.Second, buildPacket(60)))
	transmission.HandleReceipt(now, wire.SpeechReceipt{State: wire.SpeechPlaying})
	messages := transmission.Poll(now)
	require.Len(t, messages, 1)
	assert.Empty(t, messages[0].Packets)
	assert.Equal(t, client.TalkLate, transmission.GetStatus(now).State)
}

func TestATalkEndsWithoutInputAndAtItsLimit(t *testing.T) {
	for reason, speaks := range map[string]bool{"no speech has arrived at the node for 3s": false, "a talk lasts at most 60 s": true} {
		transmission, now, isLast := NewTransmission(start, 1, "ana"), start, false
		for ; !transmission.GetStatus(now).IsFinal; now = now.Add(packetDuration) {
			require.Less(t, now.Sub(start), media.MaxTalkDuration+2*time.Second)
			if speaks {
				require.NoError(t, transmission.AddPacket(now, now.Sub(start), buildPacket(60)))
			}
			for _, message := range transmission.Poll(now) {
				isLast = message.IsLast
			}
		}
		assert.True(t, isLast)
		assert.Equal(t, reason, transmission.GetStatus(now).Detail)
	}
}

func TestAnAgentThatAnswersAndPlaysNothingIsNotReceiving(t *testing.T) {
	transmission, now := NewTransmission(start, 1, "ana"), start
	for ; now.Sub(start) < 2*time.Second; now = now.Add(packetDuration) {
		transmission.HandleReceipt(now, wire.SpeechReceipt{State: wire.SpeechPlaying})
		require.NotEqual(t, client.TalkReceiving, transmission.GetStatus(now).State)
	}
	assert.Equal(t, client.TalkNotReceiving, transmission.GetStatus(now).State)
}

// FuzzReceipts checks that no answer of an agent breaks a transmission, and that each message fits a datagram.
func FuzzReceipts(f *testing.F) {
	f.Add(wire.SpeechReceipt{State: wire.SpeechPlaying, MissingEnd: 1 << 31, PlayedMs: 1 << 31}.Encode(), uint16(60))
	f.Add(wire.SpeechReceipt{State: wire.SpeechPlaying, MissingStart: 9, MissingEnd: 3}.Encode(), uint16(media.MaxSpeechPacketSize-1))
	f.Add(wire.SpeechReceipt{State: wire.SpeechPlaying, MissingEnd: 99}.Encode(), uint16(0))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		receipt, _ := wire.ParseSpeechReceipt(data)
		transmission := NewTransmission(start, 1<<63, strings.Repeat("é", 100))
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += packetDuration {
			now := start.Add(elapsed)
			if err := transmission.AddPacket(now, elapsed, buildPacket(1+int(size)%media.MaxSpeechPacketSize)); err != nil {
				transmission.End(now, err.Error())
			}
			transmission.HandleReceipt(now, receipt)
			for _, message := range transmission.Poll(now) {
				require.LessOrEqual(t, len(message.Encode()), codec.MaxMessageSize)
				parsed, isValid := wire.ParseSpeech(message.Encode())
				require.True(t, isValid)
				require.Equal(t, message, parsed)
			}
			status := transmission.GetStatus(now)
			require.LessOrEqual(t, status.PlayedMs, status.SpokenMs)
		}
	})
}
