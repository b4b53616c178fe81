package media

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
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

// PressID is drawn at random for each press of a vehicle's button. It identifies the markers of that press across the
// vehicle's cameras, and across uploads of a restored spool, which have different sequences. Zero means none.
type PressID uint64

// NewPressID returns a random ID other than zero.
func NewPressID() PressID { return PressID(1 + rand.Uint64N(math.MaxUint64)) }

func (id PressID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParsePressID decodes the result of PressID.String.
func ParsePressID(text string) (PressID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || value == 0 || len(text) != len(PressID(0).String()) {
		return 0, fmt.Errorf("press ID %.20q is not 16 hexadecimal digits other than zero", text)
	}
	return PressID(value), nil
}

// pressSeparator is a space and U+2063 INVISIBLE SEPARATOR. It is not a control character, so a node that does not
// know of press IDs accepts the suffix as text and still raises the alert.
const pressSeparator = " \u2063"

// Marker marks a moment of a camera. As the payload of a TrackEvent frame it is, in UTF-8, its kind, a colon,
// its text and, if it has a PressID, pressSeparator and that ID. Other payloads of that track are not markers.
type Marker struct {
	Kind    MarkerKind `json:"kind"`
	Text    string     `json:"text,omitempty"`
	PressID PressID    `json:"-"`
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
func (m Marker) Encode() []byte {
	payload := string(m.Kind) + ":" + m.Text
	if m.PressID != 0 {
		payload += pressSeparator + m.PressID.String()
	}
	return []byte(payload)
}

// ParseMarker decodes the payload of a TrackEvent frame.
func ParseMarker(payload []byte) (Marker, error) {
	kind, text, _ := strings.Cut(string(payload), ":")
	marker := Marker{Kind: MarkerKind(kind), Text: text}
	if index := strings.LastIndex(text, pressSeparator); index >= 0 {
		if id, err := ParsePressID(text[index+len(pressSeparator):]); err == nil {
			marker.Text, marker.PressID = text[:index], id
		}
	}
	return marker, marker.Validate()
}
