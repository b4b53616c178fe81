package webrtcport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"
)

// ContentType is that of an offer and of an answer.
const ContentType = "application/sdp"

// ErrRestartUnsupported is the result of CheckPatch for an ICE restart.
var ErrRestartUnsupported = errors.New("ICE restarts are not supported; send a new offer")

// ParseOffer returns an offer without its candidates. A connection thus sends only to addresses from which an authenticated
// binding request has come, and never to one that a client names.
func ParseOffer(text []byte) (*sdp.SessionDescription, error) {
	var description sdp.SessionDescription
	if err := description.Unmarshal(text); err != nil {
		return nil, fmt.Errorf("parse the offer: %w", err)
	}
	description.Attributes = slices.DeleteFunc(description.Attributes, sdp.Attribute.IsICECandidate)
	for _, section := range description.MediaDescriptions {
		section.Attributes = slices.DeleteFunc(section.Attributes, sdp.Attribute.IsICECandidate)
	}
	return &description, nil
}

// CheckPatch accepts a PATCH request that trickles candidates, which the caller discards as ParseOffer does.
func CheckPatch(header http.Header) error {
	if strings.Trim(header.Get("If-Match"), `"`) == "*" {
		return ErrRestartUnsupported
	}
	return nil
}

// AnswerOffer returns an answer with all of the port's candidates.
func AnswerOffer(ctx context.Context, connection *webrtc.PeerConnection, offer string) (string, error) {
	if err := connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}); err != nil {
		return "", fmt.Errorf("apply the offer: %w", err)
	}
	gathered := webrtc.GatheringCompletePromise(connection)
	answer, err := connection.CreateAnswer(nil)
	if err == nil {
		err = connection.SetLocalDescription(answer)
	}
	if err != nil {
		return "", fmt.Errorf("answer the offer: %w", err)
	}
	select {
	case <-gathered:
		return sortCandidates(connection.LocalDescription().SDP), nil
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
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
