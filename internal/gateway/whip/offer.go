package whip

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/webrtcport"
)

var errNoVideo = errors.New("the offer sends no H.264 or H.265 video; set the encoder to one of them")

// videoCodecs is in the order of preference. Every browser decodes H.264.
var videoCodecs = []videoCodec{{media.CodecH264, webrtc.MimeTypeH264}, {media.CodecH265, webrtc.MimeTypeH265}}

type videoCodec struct {
	codec    media.VideoCodec
	mimeType string
}

// offer is an offer without its candidates.
type offer struct {
	text  string
	video videoCodec
	// canStartDTLS says that the sender may be the DTLS client.
	canStartDTLS bool
}

// parseOffer checks that text sends one video track and at most one audio track.
func parseOffer(text []byte) (parsed offer, _ error) {
	description, err := webrtcport.ParseOffer(text)
	if err != nil {
		return offer{}, err
	}
	sectionCounts := map[string]int{}
	for _, section := range description.MediaDescriptions {
		kind := section.MediaName.Media
		if sectionCounts[kind]++; sectionCounts[kind] > 1 || !slices.Contains([]string{"video", "audio", "application"}, kind) {
			return offer{}, fmt.Errorf("the offer has a surplus %.20q section; send one video track and at most one audio track", kind)
		}
		if _, isSimulcast := section.Attribute("simulcast"); isSimulcast {
			return offer{}, errors.New("the offer uses simulcast; send one layer")
		}
		_, isReceiveOnly := section.Attribute(sdp.AttrKeyRecvOnly)
		_, isInactive := section.Attribute(sdp.AttrKeyInactive)
		if kind == "video" && !isReceiveOnly && !isInactive {
			role, _ := section.Attribute(sdp.AttrKeyConnectionSetup)
			parsed.video, parsed.canStartDTLS = selectVideoCodec(section), role == sdp.ConnectionRoleActpass.String()
		}
	}
	if parsed.video.mimeType == "" {
		return offer{}, errNoVideo
	}
	sanitized, err := description.Marshal()
	parsed.text = string(sanitized)
	return parsed, err
}

// selectVideoCodec returns the zero value if section has none of videoCodecs.
func selectVideoCodec(section *sdp.MediaDescription) videoCodec {
	for _, candidate := range videoCodecs {
		if slices.ContainsFunc(section.Attributes, func(attribute sdp.Attribute) bool {
			return attribute.Key == "rtpmap" && strings.Contains(strings.ToUpper(attribute.Value), " "+path.Base(candidate.mimeType)+"/")
		}) {
			return candidate
		}
	}
	return videoCodec{}
}
