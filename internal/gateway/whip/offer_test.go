package whip

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const (
	offerHeader  = "v=0\r\no=- 1 2 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\n"
	videoSection = "m=video 9 UDP/TLS/RTP/SAVPF 106\r\na=mid:0\r\na=sendonly\r\na=rtpmap:106 H264/90000\r\n"
	candidate    = "a=candidate:1 1 udp 2130706431 127.0.0.1 9 typ host\r\n"
)

func TestOfferLosesItsCandidates(t *testing.T) {
	parsed, err := parseOffer([]byte(offerHeader + candidate + videoSection + candidate))
	require.NoError(t, err)
	assert.Equal(t, offerHeader+videoSection, parsed.text)
}

func TestH265IsSelectedOnlyWithoutH264(t *testing.T) {
	onlyH265 := strings.Replace(videoSection, "H264", "h265", 1)
	for section, expected := range map[string]media.VideoCodec{onlyH265: media.CodecH265, onlyH265 + "a=rtpmap:107 H264/90000\r\n": media.CodecH264} {
		parsed, err := parseOffer([]byte(offerHeader + section))
		require.NoError(t, err)
		assert.Equal(t, expected, parsed.video.codec)
	}
}

func TestUnusableOfferIsRefusedWithItsReason(t *testing.T) {
	for sections, expected := range map[string]string{
		"": "no H.264",
		strings.Replace(videoSection, "H264", "VP8", 1):          "no H.264",
		strings.Replace(videoSection, "sendonly", "recvonly", 1): "no H.264",
		videoSection + videoSection:                              "one video track",
		videoSection + "a=simulcast:send a;b\r\n":                "simulcast",
		"x=y\r\n": "parse the offer",
	} {
		_, err := parseOffer([]byte(offerHeader + sections))
		assert.ErrorContains(t, err, expected, sections)
	}
}

func FuzzParseOffer(f *testing.F) {
	f.Add(offerHeader + videoSection + candidate)
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseOffer([]byte(text)); err == nil {
			require.NotContains(t, parsed.text, "\na=candidate:")
		}
	})
}

func FuzzParsePosition(f *testing.F) {
	f.Add(`{"latitude":39.8,"longitude":-98.5,"speed_mps":3,"heading_degrees":360}`)
	f.Add(`{"latitude":91,"longitude":0}`)
	f.Add(`{"longitude":0}`)
	f.Fuzz(func(t *testing.T, message string) {
		if position, err := parsePosition([]byte(message)); err == nil {
			_, err := media.ParsePosition(position.Append(nil))
			require.NoError(t, err)
		}
	})
}
