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
)

var errNoVideo = errors.New("the offer sends no H.264 or H.265 video; set the encoder to one of them")

// videoCodecs is in the order of preference. Every browser decodes H.264.
var videoCodecs = []videoCodec{{media.CodecH264, webrtc.MimeTypeH264}, {media.CodecH265, webrtc.MimeTypeH265}}

type videoCodec struct {
	codec    media.VideoCodec
	mimeType string
}

// offer is an offer without its candidates. The gateway thus sends only to addresses from which an authenticated binding
// request has come, and never to one that a client names.
type offer struct {
	text  string
	video videoCodec
	// canStartDTLS says that the sender may be the DTLS client.
	canStartDTLS bool
}

// parseOffer checks that text sends one video track and at most one audio track.
func parseOffer(text []byte) (parsed offer, _ error) {
	var description sdp.SessionDescription
	if err := description.Unmarshal(text); err != nil {
		return offer{}, fmt.Errorf("parse the offer: %w", err)
	}
	isCandidate := func(attribute sdp.Attribute) bool { return attribute.IsICECandidate() }
	description.Attributes = slices.DeleteFunc(description.Attributes, isCandidate)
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
		section.Attributes = slices.DeleteFunc(section.Attributes, isCandidate)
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

// sortCandidates puts UDP before TCP in an answer, and IPv4 before IPv6. pion lists them in any order, and ffmpeg reads only the first.
func sortCandidates(answer string) string {
	lines, indexes := strings.SplitAfter(answer, "\n"), []int{}
	var candidates []string
	for index, line := range lines {
		if strings.HasPrefix(line, "a=candidate:") {
			indexes, candidates = append(indexes, index), append(candidates, line)
		}
	}
	// The key's own colon is the only one in the line of an IPv4 candidate.
	computeRank := func(line string) int { return 2*strings.Count(line, " tcp ") + min(strings.Count(line, ":")-1, 1) }
	slices.SortStableFunc(candidates, func(a, b string) int { return computeRank(a) - computeRank(b) })
	for position, index := range indexes {
		lines[index] = candidates[position]
	}
	return strings.Join(lines, "")
}
