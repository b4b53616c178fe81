package source

import (
	"crypto/ed25519"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/icholy/digest"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// slicedClipOptions give 60 pictures of four slices, in GOPs of 20.
const slicedClipOptions = "-vf loop=5:10,setpts=N/25/TB -c:v libx264 -bf 0 -g 20 -sc_threshold 0 -x264-params slices=4"

// refuseWithoutDigest requires Digest authorization with qop=auth. The nonce changes with the method.
func refuseWithoutDigest(request *base.Request) *base.Response {
	hashFields := func(fields ...string) string { return fmt.Sprintf("%x", md5.Sum([]byte(strings.Join(fields, ":")))) }
	method := string(request.Method)
	if given, err := digest.ParseCredentials(strings.Join(request.Header["Authorization"], "")); err == nil {
		secret, count := hashFields("admin", "camera", "secret"), fmt.Sprintf("%08x", given.Nc)
		if given.Response == hashFields(secret, method, count, given.Cnonce, "auth", hashFields(method, request.URL.String())) {
			return nil
		}
	}
	challenge := fmt.Sprintf(`Digest realm="camera", nonce=%q, qop="auth"`, method)
	return &base.Response{StatusCode: base.StatusUnauthorized, Header: base.Header{"WWW-Authenticate": {challenge}}}
}

func refuseAudioSetup(request *base.Request) *base.Response {
	if !strings.HasSuffix(request.URL.Path, "/0") {
		return nil
	}
	return &base.Response{StatusCode: base.StatusInternalServerError, Header: base.Header{}}
}

func TestUnusualRTSPCameraGivesEveryPicture(t *testing.T) {
	t.Parallel()
	path, clip := encodeClip(t, "clip.ts", slicedClipOptions)
	frames := readClipFrames(t, path)
	packets := slices.Concat(packetizeVideo(t, frames, false)...)
	repeated, sliced := packetizeVideo(t, frames, false), packetizeVideo(t, frames, false)
	for index := range frames {
		for packetIndex := range repeated[index] {
			repeated[index][packetIndex].Timestamp = repeated[index-index%10/9][0].Timestamp
			sliced[index][packetIndex].Timestamp += uint32(packetIndex)
		}
	}
	var transportPackets []*rtp.Packet
	for payload := range slices.Chunk(clip, 7*tsPacketSize) {
		index := len(transportPackets)
		header := rtp.Header{Version: 2, PayloadType: 33, SequenceNumber: uint16(index)}
		header.Timestamp = uint32(index * 7 * tsPacketSize * len(frames) / len(clip) * videoClockRate / 25)
		transportPackets = append(transportPackets, &rtp.Packet{Header: header, Payload: payload})
	}
	const aacWithoutConfig = "m=audio 0 RTP/AVP 97\r\na=rtpmap:97 MPEG4-GENERIC/16000\r\na=control:97\r\n"
	const malformed = "b=AS:fast\r\n" + videoSDP + "a=fmtp:96 sprop-parameter-sets=!,!\r\nm=text\r\n"
	const klv = "m=application 0 RTP/AVP 98\r\na=rtpmap:98 smpte336m/90000\r\na=control:98\r\n"
	var subtests sync.WaitGroup
	for name, camera := range map[string]mockCamera{
		"marker on every slice":     {sdp: videoSDP, packets: slices.Concat(packetizeVideo(t, frames, true)...)},
		"repeated timestamps":       {sdp: videoSDP, packets: slices.Concat(repeated...)},
		"timestamp for each packet": {sdp: videoSDP, packets: slices.Concat(sliced...)},
		"digest with qop":           {sdp: videoSDP, packets: packets, refuse: refuseWithoutDigest},
		"AAC without config":        {sdp: videoSDP + aacWithoutConfig, packets: packets},
		"malformed unneeded fields": {sdp: malformed, packets: packets},
		"refused audio track":       {sdp: videoSDP + "m=audio 0 RTP/AVP 0\r\na=control:0\r\n", packets: packets, refuse: refuseAudioSetup},
		"UDP only":                  {sdp: videoSDP, packets: packets, isUDPOnly: true},
		"slow responses":            {sdp: videoSDP, packets: packets, responseDelay: 1400 * time.Millisecond},
		"MPEG-TS":                   {sdp: klv + "m=video 0 RTP/AVP 33\r\na=control:33\r\n", packets: transportPackets},
	} {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				received := receiveFrames(t, "rtsp://admin:secret@"+camera.startServer(t)+"/stream", 45)
				require.Equal(t, listPayloads(frames[:45], media.TrackVideo), listPayloads(received, media.TrackVideo))
			})
		})
	}
	subtests.Wait()
}

func TestMissingRTPPacketMarksPicturesUpToTheNextKeyframe(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	frames := readClipFrames(t, path)
	pictures := packetizeVideo(t, frames, false)
	pictures[5] = slices.Delete(pictures[5], 2, 3)
	camera := mockCamera{sdp: videoSDP, packets: slices.Concat(pictures...)}
	received := receiveFrames(t, "rtsp://"+camera.startServer(t)+"/stream", 30)
	require.Equal(t, listPayloads(slices.Concat(frames[:5], frames[20:30]), media.TrackVideo), listPayloads(received, media.TrackVideo))
}

func TestRTSPAudioIsUnchangedAndFollowsSenderReports(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	frames := readClipFrames(t, path)
	aacConfig := []byte{0x14, 0x08}
	const data = "\x08audio"
	var subtests sync.WaitGroup
	for rtpMap, test := range map[string]struct {
		header   string
		expected media.AudioPacket
	}{
		"PCMU/8000":           {"", media.AudioPacket{Codec: media.CodecMuLaw, SampleRate: 8000}},
		"PCMA/8000":           {"", media.AudioPacket{Codec: media.CodecALaw, SampleRate: 8000}},
		"opus/48000/2":        {"", media.AudioPacket{Codec: media.CodecOpus, SampleRate: 48000}},
		"MPEG4-GENERIC/16000": {"\x00\x10\x00\x30", media.AudioPacket{Codec: media.CodecAAC, SampleRate: 16000, Config: aacConfig}},
	} {
		test.expected.ChannelCount, test.expected.Data = 1, []byte(data)
		camera := mockCamera{sdp: videoSDP + "m=audio 0 RTP/AVP 97\r\na=rtpmap:97 " + rtpMap + "\r\na=control:97\r\n"}
		const epoch, quarterSecond = 4_000_000_000 << 32, 1 << 30
		camera.senderReports = map[uint8]rtcp.SenderReport{96: {NTPTime: epoch}, 97: {NTPTime: epoch + quarterSecond}}
		for index, packets := range packetizeVideo(t, frames, false) {
			header := rtp.Header{Version: 2, PayloadType: 97, SequenceNumber: uint16(index), Marker: true}
			header.Timestamp = uint32(index * test.expected.SampleRate / 25)
			camera.packets = append(append(camera.packets, packets...), &rtp.Packet{Header: header, Payload: []byte(test.header + data)})
		}
		subtests.Go(func() {
			t.Run(rtpMap, func(t *testing.T) {
				received := receiveOnVirtualClock(t, Config{Location: "rtsp://" + camera.startServer(t) + "/stream"}, func(received []Frame) bool {
					return len(received) == 2*len(frames)
				})
				require.Equal(t, slices.Repeat([][]byte{test.expected.Append(nil)}, len(frames)), listPayloads(received, media.TrackAudio))
				var offsets []time.Duration
				for index, audio := range selectTrack(received, media.TrackAudio) {
					offsets = append(offsets, audio.Captured.Sub(selectTrack(received, media.TrackVideo)[index].Captured))
				}
				slices.Sort(offsets)
				assert.InDelta(t, 250*time.Millisecond, offsets[len(offsets)/2], float64(time.Millisecond))
			})
		})
	}
	subtests.Wait()
}

func TestSelfSignedCertificateIsAcceptedOnlyByItsFingerprint(t *testing.T) {
	t.Parallel()
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	require.NoError(t, err)
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	camera := mockCamera{
		sdp:       videoSDP,
		packets:   slices.Concat(packetizeVideo(t, readClipFrames(t, path), false)...),
		tlsConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}},
	}
	location := "rtsps://" + camera.startServer(t) + "/stream"
	option := fmt.Sprintf("#fingerprint=%x", sha256.Sum256(certificate))
	assert.Len(t, receiveFrames(t, location+option, 5), 5)
	assert.ErrorContains(t, receiveError(t, location), option)
	assert.ErrorContains(t, receiveError(t, location+"#fingerprint="+strings.Repeat("0", 64)), "has the fingerprint")
}

func TestCameraWithAnotherCodecIsReported(t *testing.T) {
	camera := mockCamera{sdp: strings.ReplaceAll(videoSDP, "H264", "VP9")}
	assert.ErrorContains(t, receiveError(t, "rtsp://"+camera.startServer(t)+"/stream"), "set the encoder to H.264")
}
