package media

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxMarkerTextLength is the limit of a marker's text in characters.
const MaxMarkerTextLength = 200

// MarkerKind says how a marked moment is shown.
type MarkerKind string

const (
	// MarkerAlert shows on every console until someone acknowledges it.
	MarkerAlert MarkerKind = "alert"
	// MarkerBookmark shows only on the timeline.
	MarkerBookmark MarkerKind = "bookmark"
)

// Marker marks a moment of a camera. As the payload of a TrackEvent frame it is its kind, a colon
// and its text, in UTF-8. Other payloads of that track are not markers.
type Marker struct {
	Kind MarkerKind `json:"kind"`
	Text string     `json:"text,omitempty"`
}

// Validate checks a marker that came from a user or a camera.
func (m Marker) Validate() error {
	switch length := utf8.RuneCountInString(m.Text); {
	case m.Kind != MarkerAlert && m.Kind != MarkerBookmark:
		return fmt.Errorf("kind %.20q is not %q or %q", m.Kind, MarkerAlert, MarkerBookmark)
	case length > MaxMarkerTextLength:
		return fmt.Errorf("text has %d characters, more than the limit of %d", length, MaxMarkerTextLength)
	case !utf8.ValidString(m.Text) || strings.ContainsFunc(m.Text, unicode.IsControl):
		return fmt.Errorf("text %q contains a control character or is not UTF-8", m.Text)
	}
	return nil
}

// Encode returns the payload of m, which must be valid.
func (m Marker) Encode() []byte { return []byte(string(m.Kind) + ":" + m.Text) }

// ParseMarker decodes the payload of a TrackEvent frame.
func ParseMarker(payload []byte) (Marker, error) {
	kind, text, _ := strings.Cut(string(payload), ":")
	marker := Marker{Kind: MarkerKind(kind), Text: text}
	return marker, marker.Validate()
}
