package source

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/sdpunmarshaler"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

const aacSDP = "m=audio 0 RTP/AVP 97\r\na=control:97\r\na=rtpmap:97 MPEG4-GENERIC/16000\r\n" +
	"a=fmtp:97 mode=AAC-hbr;sizelength=13;indexlength=3;indexdeltalength=3;config=1408\r\n"

// encodeSlicedFrames returns the frames of slicedClipOptions, and the RTP packets of each.
func encodeSlicedFrames(t *testing.T) ([]Frame, [][]*rtp.Packet) {
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	frames := readClipFrames(t, path)
	return frames, packetizeVideo(t, frames, false)
}

// interleaveAudio adds an audio packet with payload after each picture.
func interleaveAudio(pictures [][]*rtp.Packet, payload []byte) (packets []*rtp.Packet) {
	for index, picture := range pictures {
		header := rtp.Header{Version: 2, PayloadType: 97, SequenceNumber: uint16(index), Timestamp: uint32(index * 640), Marker: true}
		packets = append(append(packets, picture...), &rtp.Packet{Header: header, Payload: payload})
	}
	return packets
}

func refuseOptions(code base.StatusCode) func(*base.Request) *base.Response {
	return func(request *base.Request) *base.Response {
		if request.Method != base.Options {
			return nil
		}
		return &base.Response{StatusCode: code, Header: base.Header{}}
	}
}

func TestNonconformingRTSPCameraGivesEveryPicture(t *testing.T) {
	t.Parallel()
	frames, pictures := encodeSlicedFrames(t)
	packets := slices.Concat(pictures...)
	for name, camera := range map[string]mockCamera{
		"AAC size that overflows": {
			sdp:     videoSDP + strings.Replace(aacSDP, "sizelength=13;indexlength=3", "sizelength=64;indexlength=0", 1),
			packets: interleaveAudio(pictures, append([]byte{0, 64}, bytes.Repeat([]byte{0xff}, 12)...)),
		},
		"audio clock rate of 0": {
			sdp:     videoSDP + "m=audio 0 RTP/AVP 97\r\na=control:97\r\na=rtpmap:97 MP4A-LATM/0\r\na=fmtp:97 cpresent=0;config=40002f000000103fc0\r\n",
			packets: interleaveAudio(pictures, []byte{1, 8}),
		},
		"close after a refused audio track": {
			sdp: videoSDP + "m=audio 0 RTP/AVP 0\r\na=control:0\r\n", packets: packets, refuse: refuseAudioSetup, closesAfterRefusal: true,
		},
		"OPTIONS not allowed":              {sdp: videoSDP, packets: packets, refuse: refuseOptions(base.StatusMethodNotAllowed)},
		"OPTIONS not implemented":          {sdp: videoSDP, packets: packets, refuse: refuseOptions(base.StatusNotImplemented)},
		"interleaved RTCP before PLAY":     {sdp: videoSDP + aacSDP, packets: packets, sendsEarlyRTCP: true},
		"multicast from an ephemeral port": {sdp: videoSDP, packets: packets, isMulticastOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			received := receiveFrames(t, "rtsp://"+camera.startServer(t)+"/stream", 25)
			require.Equal(t, listPayloads(frames[:25], media.TrackVideo), listPayloads(received, media.TrackVideo))
		})
	}
}

func TestEveryParameterSetOfTheSDPIsKept(t *testing.T) {
	t.Parallel()
	frames, _ := encodeSlicedFrames(t)
	units, err := nal.SplitLengthPrefixed(frames[0].Payload, nal.LengthSize)
	require.NoError(t, err)
	sps, pps, unusedPPS := units[0], units[1], []byte{0x68, 0x53, 0x8f, 0x20}
	frames[0].Payload = frames[0].Payload[2*nal.LengthSize+len(sps)+len(pps):]
	encode := base64.StdEncoding.EncodeToString
	camera := mockCamera{
		sdp:     videoSDP + fmt.Sprintf("a=fmtp:96 sprop-parameter-sets=%s,%s,%s;packetization-mode=1\r\n", encode(sps), encode(unusedPPS), encode(pps)),
		packets: slices.Concat(packetizeVideo(t, frames[:20], false)...),
	}
	received, err := nal.SplitLengthPrefixed(receiveFrames(t, "rtsp://"+camera.startServer(t)+"/stream", 1)[0].Payload, nal.LengthSize)
	require.NoError(t, err)
	require.Equal(t, [][]byte{sps, pps, unusedPPS}, received[:3])
}

// buildAudioDecoder returns the decoder of the first format of an SDP's first track, or nil if it is refused.
func buildAudioDecoder(track string) (rtpAudioDecoder, mappedFormat) {
	sdp := sanitizeSDP([]byte(track), func(error) {})
	var session description.Session
	if parsed, err := sdpunmarshaler.Unmarshal(sdp); err != nil || session.Unmarshal2(parsed) != nil || len(session.Medias) == 0 {
		return nil, mappedFormat{}
	}
	trackFormat := applyRTPMap(session.Medias[0].Formats[0], sdp, 0)
	decode, err := newRTPAudioDecoder(trackFormat, replyFilter{})
	if err != nil {
		return nil, trackFormat
	}
	return decode, trackFormat
}

func TestADTSWithoutAUHeaderIsDecoded(t *testing.T) {
	decode, _ := buildAudioDecoder(aacSDP)
	data := bytes.Repeat([]byte{8}, 100)
	frame := append(binary.BigEndian.AppendUint32([]byte{0xff, 0xf1}, 0x6040001f|uint32(7+len(data))<<5), 0xfc)
	packets, err := decode(&rtp.Packet{Payload: slices.Concat(frame, data, frame, data)})
	require.NoError(t, err)
	expected := media.AudioPacket{Codec: media.CodecAAC, ChannelCount: 1, SampleRate: 16000, Config: []byte{0x14, 0x08}, Data: data}
	require.Equal(t, []media.AudioPacket{expected, expected}, packets)
}

func TestAACUnitThatIsNeverCompletedIsReported(t *testing.T) {
	decode, _ := buildAudioDecoder(aacSDP)
	fragment := fragmentAAC(make([]byte, 200), 100)[0]
	_, err := decode(&rtp.Packet{Payload: fragment})
	require.NoError(t, err)
	_, err = decode(&rtp.Packet{Header: rtp.Header{SequenceNumber: 1, Timestamp: 1024}, Payload: fragment})
	require.ErrorContains(t, err, "less AAC data")
}

func FuzzDecodeRTPAudio(f *testing.F) {
	f.Add(aacSDP, []byte("\x00\x10\x00\x30\x08audio"), []byte("\xff\xf1\x60\x40\x01\x1f\xfc\x08"))
	f.Add("m=audio 0 RTP/AVP 97\na=rtpmap:97 MP4A-LATM/0\na=fmtp:97 cpresent=0;config=400028103fc0\n", []byte{1, 8}, []byte{})
	f.Add("m=audio 0 RTP/AVP 97\na=rtpmap:97 MP4A-LATM/90000\na=fmtp:97 cpresent=1\n", []byte("\x20\x00\x14\x08\x1f\xe0\x08\x40"), []byte{0x80, 0x80})
	f.Fuzz(func(t *testing.T, track string, first, second []byte) {
		decode, trackFormat := buildAudioDecoder(track)
		if decode == nil {
			return
		}
		require.Positive(t, trackFormat.ClockRate())
		for index, payload := range [][]byte{first, second} {
			packets, _ := decode(&rtp.Packet{Header: rtp.Header{SequenceNumber: uint16(index), Marker: len(payload)%4 != 3}, Payload: payload})
			for _, packet := range packets {
				require.GreaterOrEqual(t, packet.Duration(), time.Duration(0))
			}
		}
	})
}

func TestKeepaliveWithAStaleNonceIsRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	_, pictures := encodeSlicedFrames(t)
	// The session timeout gives one keepalive after 3 s, and the watchdog ends the session before the next.
	camera := mockCamera{sdp: videoSDP, packets: slices.Concat(pictures[:5]...), sessionParameters: ";timeout=8"}
	var isPlaying, isRefreshed atomic.Bool
	camera.refuse = func(request *base.Request) *base.Response {
		response := refuseWithoutDigest(request)
		if response == nil && isPlaying.Swap(request.Method == base.Play) && request.Method == base.Options && request.Header["Session"] != nil {
			isRefreshed.Store(true)
		}
		return response
	}
	_, _ = receiveUntil(t, "rtsp://admin:secret@"+camera.startServer(t)+"/stream", func(_ []Frame, err error) bool { return err != nil })
	require.True(t, isRefreshed.Load())
}

func TestLostUDPPacketDoesNotHoldTheFollowingPictures(t *testing.T) {
	t.Parallel()
	frames, pictures := encodeSlicedFrames(t)
	pictures[3][0], pictures[3][1] = pictures[3][1], pictures[3][0]
	pictures[19] = pictures[19][1:]
	require.Less(t, len(slices.Concat(pictures[19:22]...)), 64, "gortsplib skips a gap after 64 packets")
	camera := mockCamera{sdp: videoSDP, packets: slices.Concat(pictures[:22]...), isUDPOnly: true}
	received, err := receiveUntil(t, "rtsp://"+camera.startServer(t)+"/stream", func(received []Frame, err error) bool {
		return len(received) == 22 || err != nil
	})
	require.NoError(t, err)
	require.Equal(t, listPayloads(slices.Concat(frames[:19], frames[20:22]), media.TrackVideo), listPayloads(received, media.TrackVideo))
}
