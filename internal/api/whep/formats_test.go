package whep

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/webrtcport"
)

const (
	offerHeader  = "v=0\r\no=- 1 2 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\n"
	audioSection = "m=audio 9 UDP/TLS/RTP/SAVPF 111 0\r\na=recvonly\r\na=rtpmap:111 opus/48000/2\r\n"
	videoSection = "m=video 9 UDP/TLS/RTP/SAVPF 100 101 102\r\na=recvonly\r\n" +
		"a=rtpmap:100 H264/90000\r\na=fmtp:100 packetization-mode=0;profile-level-id=64001f\r\n" +
		"a=rtpmap:101 H264/90000\r\na=fmtp:101 packetization-mode=1;profile-level-id=42e01f\r\n" +
		"a=rtpmap:102 H264/90000\r\na=fmtp:102 packetization-mode=1;profile-level-id=4D001F\r\n"
)

func parseSections(sections string) (offeredCodecs, error) {
	offer, err := webrtcport.ParseOffer([]byte(offerHeader + sections))
	if err != nil {
		return nil, err
	}
	return listOfferedCodecs(offer)
}

func TestCodecIsSelectedOrRefusedWithAReason(t *testing.T) {
	offered, err := parseSections(audioSection + videoSection)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		format              format.Format
		expectedPayloadType int
		expectedError       string
	}{
		"offered profile": {format: &format.H264{SPS: []byte{0x67, 0x4d}}, expectedPayloadType: 102},
		"other profile":   {format: &format.H264{SPS: []byte{0x67, 0x64}}, expectedPayloadType: 101},
		"H.265":           {format: &format.H265{}, expectedError: "video is H.265, which the player does not offer"},
		"Opus":            {format: &format.Opus{}, expectedPayloadType: 111},
		"static type":     {format: &format.G711{MULaw: true, SampleRate: 8000, ChannelCount: 1}},
		"wideband G.711":  {format: &format.G711{MULaw: true, SampleRate: 16000, ChannelCount: 1}, expectedError: "only at 8 kHz"},
		"AAC":             {format: &format.MPEG4Audio{}, expectedError: "cannot carry the camera's AAC"},
	} {
		if codec, err := offered.selectCodec(test.format); test.expectedError != "" {
			assert.ErrorContains(t, err, test.expectedError, name)
		} else if assert.NoError(t, err, name) {
			assert.EqualValues(t, test.expectedPayloadType, codec.PayloadType, name)
		}
	}
}

func TestOfferMustReceiveOneVideoTrack(t *testing.T) {
	for sections, expected := range map[string]string{
		audioSection:                    "receives no video",
		videoSection + "a=sendonly\r\n": "receives no video",
		videoSection + videoSection:     `second "video" section`,
	} {
		_, err := parseSections(sections)
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzListOfferedCodecs(f *testing.F) {
	f.Add(audioSection + videoSection)
	f.Fuzz(func(t *testing.T, sections string) {
		if offered, err := parseSections(sections); err == nil {
			require.NotEmpty(t, offered["video"])
		}
	})
}

func TestOnlyReorderedPicturesAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		captureMs, offsetMs []int
		isRefused           bool
	}{
		"constant offset":     {[]int{0, 40, 80}, []int{80, 80, 80}, false},
		"clock steps back":    {[]int{1000, 1040, 500}, []int{0, 0, 0}, false},
		"B-frame after its P": {[]int{0, 40, 80}, []int{40, 80, 0}, true},
	} {
		var checker pictureChecker
		isRefused := false
		for index, captureMs := range test.captureMs {
			picture := media.Frame{CaptureTime: media.Timestamp(1000 * captureMs), PresentationOffset: time.Duration(test.offsetMs[index]) * time.Millisecond}
			isRefused = isRefused || checker.checkPicture(&picture, false) != nil
		}
		assert.Equal(t, test.isRefused, isRefused, name)
	}
}

func TestCachedGOPAddsNoDelayAndLaterFramesKeepTheirIntervals(t *testing.T) {
	const interval, cachedCount, maxJitter = 40 * time.Millisecond, 50, 30 * time.Millisecond
	random, origin := rand.New(rand.NewPCG(1, 2)), media.NewTimestamp(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	var clock presentationClock
	previous := time.Duration(-1)
	for index := range 500 {
		sentAt := max(0, time.Duration(index-cachedCount)*interval)
		if index > cachedCount {
			sentAt += time.Duration(random.Int64N(int64(maxJitter)))
		}
		dated := clock.dateFrame(&media.Frame{CaptureTime: origin.Add(time.Duration(index) * interval)}, sentAt)
		require.Greater(t, dated, previous)
		require.LessOrEqual(t, dated, sentAt+cachedCount*minFrameStep)
		if index > cachedCount+2 {
			require.Equal(t, interval, dated-previous)
		}
		previous = dated
	}
}
