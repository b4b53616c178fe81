package source

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestUnusualRTSPAudioKeepsItsPitchAndStaysLive(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", "-vf loop=9:10,setpts=N/25/TB -c:v libx264 -bf 0")
	frames := readClipFrames(t, path)
	const aacParameters = "\r\na=fmtp:97 mode=AAC-hbr;sizelength=13;indexlength=3;indexdeltalength=3;config="
	var subtests sync.WaitGroup
	for name, test := range map[string]struct {
		payloadType                        uint8
		rtpMap                             string
		sampleRate, sampleCount, tickCount int
		size, fragmentSize                 int
	}{
		"static payload type at 16 kHz": {8, "PCMA/16000", 16000, 320, 320, 320, 0},
		"16 kHz declared as 8 kHz":      {0, "PCMU/8000", 16000, 320, 320, 320, 0},
		"mono Opus":                     {97, "OPUS/48000/1", 48000, 960, 960, 50, 0},
		"fragmented AAC":                {97, "MPEG4-GENERIC/16000" + aacParameters + "1408", 16000, 1024, 1024, 250, 100},
		"HE-AAC with a 48 kHz clock":    {97, "MPEG4-GENERIC/48000" + aacParameters + "2b098800", 24000, 1024, 2048, 100, 100},
	} {
		camera := mockCamera{packets: slices.Concat(packetizeVideo(t, frames, false)...)}
		camera.sdp = videoSDP + fmt.Sprintf("m=audio 0 RTP/AVP %d\r\na=control:%[1]d\r\na=rtpmap:%[1]d %s\r\n", test.payloadType, test.rtpMap)
		data, interval := bytes.Repeat([]byte{8}, test.size), convertTicks(int64(test.sampleCount), int64(test.sampleRate))
		camera.audioClockRate = int64(test.sampleRate * test.tickCount / test.sampleCount)
		header := rtp.Header{Version: 2, PayloadType: test.payloadType}
		for range 4 * time.Second / interval {
			payloads := fragmentAAC(data, test.fragmentSize)
			for index, payload := range payloads {
				header.SequenceNumber, header.Marker = header.SequenceNumber+1, index == len(payloads)-1
				camera.packets = append(camera.packets, &rtp.Packet{Header: header, Payload: payload})
			}
			header.Timestamp += uint32(test.tickCount)
		}
		slices.SortStableFunc(camera.packets, func(a, b *rtp.Packet) int { return int(camera.getSendTime(a) - camera.getSendTime(b)) })
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				received := receiveOnVirtualClock(t, Config{Location: "rtsp://" + camera.startServer(t) + "/stream"}, func(received []Frame) bool {
					return len(selectTrack(received, media.TrackVideo)) == len(frames)
				})
				audio := selectTrack(received, media.TrackAudio)
				require.Greater(t, len(audio), int(3*time.Second/interval))
				for _, frame := range audio {
					packet, err := media.ParseAudioPacket(frame.Payload)
					require.NoError(t, err)
					require.Equal(t, data, packet.Data)
					require.Equal(t, interval, packet.Duration())
				}
				require.InEpsilon(t, time.Duration(len(audio)-1)*interval, audio[len(audio)-1].Captured.Sub(audio[0].Captured), 0.15)
			})
		})
	}
	subtests.Wait()
}

// fragmentAAC returns the payloads of RFC 3640, each with the size of the whole unit, or unit itself if fragmentSize is 0.
func fragmentAAC(unit []byte, fragmentSize int) (payloads [][]byte) {
	if fragmentSize == 0 {
		return [][]byte{unit}
	}
	for fragment := range slices.Chunk(unit, fragmentSize) {
		payloads = append(payloads, append(binary.BigEndian.AppendUint16([]byte{0, 16}, uint16(len(unit)<<3)), fragment...))
	}
	return payloads
}
