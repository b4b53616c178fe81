package source

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"testing"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// Anyone who has a caller's link chooses these packets. Each is a track and a marker, a sequence number, a timestamp and a payload.
func FuzzRTPInput(f *testing.F) {
	const separator, headerSize = "\xfe\xfe", 7
	f.Add(false, []byte("\x02\x00\x01\x00\x00\x00\x00\x65\x88\x84"+separator+"\x01\x00\x01\x00\x00\x03\xc0\xfc\xff"+separator+"\x01\x00\x05\xff\x00\x00\x00\x03"))
	f.Add(true, []byte("\x00\x00\x01\x00\x00\x00\x00\x62\x01\x93\xaf"+separator+"\x02\x00\x02\x00\x00\x00\x00\x62\x01\x53\x00"))
	f.Fuzz(func(t *testing.T, isH265 bool, data []byte) {
		parts := bytes.Split(data, []byte(separator))
		packets := make(chan RTPPacket, len(parts))
		for _, part := range parts {
			if len(part) >= headerSize {
				header := rtp.Header{Marker: part[0]&2 != 0, SequenceNumber: binary.BigEndian.Uint16(part[1:]), Timestamp: binary.BigEndian.Uint32(part[3:])}
				track := []media.Track{media.TrackVideo, media.TrackAudio}[part[0]&1]
				packets <- RTPPacket{Packet: &rtp.Packet{Header: header, Payload: part[headerSize:]}, Track: track, Captured: media.Now()}
			}
		}
		sender, cancel := context.WithCancelCause(t.Context())
		cancel(io.EOF)
		config := RTPInputConfig{Packets: packets, Sender: sender, OnPicture: func(bool, bool) {}}
		if isH265 {
			config.Codec = media.CodecH265
		}
		var dating synchronizer
		s := newStream(Config{Now: media.Now, Logger: slog.New(slog.DiscardHandler)}, dating.addFrame)
		require.ErrorIs(t, NewRTPInput(config).read(t.Context(), s), io.EOF)
		s.flushAudio()
		dating.endInput(true)
		for _, frame := range dating.datedAudio {
			_, err := media.ParseAudioPacket(frame.Payload)
			require.NoError(t, err)
		}
	})
}
