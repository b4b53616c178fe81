package whip

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pion/sdp/v3"
)

var errNoVideo = errors.New("the offer sends no H.264 video; set the encoder to H.264")

// sanitizeOffer checks that offer sends one H.264 track and at most one audio track, and removes its candidates. The gateway
// thus sends only to addresses from which an authenticated binding request has come, and never to one that a client names.
func sanitizeOffer(offer []byte) (string, error) {
	var description sdp.SessionDescription
	if err := description.Unmarshal(offer); err != nil {
		return "", fmt.Errorf("parse the offer: %w", err)
	}
	isCandidate := func(attribute sdp.Attribute) bool { return attribute.IsICECandidate() }
	isH264 := func(attribute sdp.Attribute) bool {
		return attribute.Key == "rtpmap" && strings.Contains(strings.ToUpper(attribute.Value), " H264/")
	}
	description.Attributes = slices.DeleteFunc(description.Attributes, isCandidate)
	sectionCounts, hasVideo := map[string]int{}, false
	for _, section := range description.MediaDescriptions {
		kind := section.MediaName.Media
		if sectionCounts[kind]++; sectionCounts[kind] > 1 || !slices.Contains([]string{"video", "audio", "application"}, kind) {
			return "", fmt.Errorf("the offer has a surplus %.20q section; send one video track and at most one audio track", kind)
		}
		if _, isSimulcast := section.Attribute("simulcast"); isSimulcast {
			return "", errors.New("the offer uses simulcast; send one layer")
		}
		_, isReceiveOnly := section.Attribute(sdp.AttrKeyRecvOnly)
		_, isInactive := section.Attribute(sdp.AttrKeyInactive)
		hasVideo = hasVideo || kind == "video" && !isReceiveOnly && !isInactive && slices.ContainsFunc(section.Attributes, isH264)
		section.Attributes = slices.DeleteFunc(section.Attributes, isCandidate)
	}
	if !hasVideo {
		return "", errNoVideo
	}
	sanitized, err := description.Marshal()
	return string(sanitized), err
}
