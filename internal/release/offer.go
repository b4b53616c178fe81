package release

import (
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// The limits and the default of Offer.TrialSeconds.
const (
	MinTrialDuration     = 5 * time.Second
	DefaultTrialDuration = 5 * time.Minute
	MaxTrialDuration     = 24 * time.Hour
)

// Offer is what the cluster asks of an agent. Agents and nodes of different releases exchange it, so fields may only be added.
type Offer struct {
	Version Version `cbor:"1,keyasint" json:"version"`
	// Attempt is random. An agent that has failed tries again only under another one.
	Attempt       uint64 `cbor:"2,keyasint" json:"attempt"`
	AllowsMetered bool   `cbor:"3,keyasint,omitempty" json:"allow_metered,omitempty"`
	TrialSeconds  uint32 `cbor:"4,keyasint" json:"trial_s"`
	// Headers has the Header.Encoded of each platform's release.
	Headers [][]byte `cbor:"5,keyasint" json:"-"`
}

// GetTrialDuration returns how long the release must stream before the agent keeps it.
func (o Offer) GetTrialDuration() time.Duration {
	return min(max(time.Duration(o.TrialSeconds)*time.Second, MinTrialDuration), MaxTrialDuration)
}

// Phase is how far an agent has come with an Offer.
type Phase string

// The phases, in their usual order.
const (
	PhaseDownloading Phase = "downloading"
	// PhaseWaiting is that of an agent that needs an unmetered link or a moment to switch. Progress.Detail says which.
	PhaseWaiting  Phase = "waiting"
	PhaseTrial    Phase = "trial"
	PhaseUpgraded Phase = "upgraded"
	// PhaseSkipped says nothing against the release: the agent is newer, has no release key, or has another platform.
	PhaseSkipped Phase = "skipped"
	PhaseFailed  Phase = "failed"
)

// IsFinal reports whether the agent does nothing more under the same Offer.Attempt.
func (p Phase) IsFinal() bool {
	return slices.Contains([]Phase{PhaseUpgraded, PhaseSkipped, PhaseFailed}, p)
}

// maxDetailLength limits an encoded Progress.Detail, in bytes.
const maxDetailLength = 300

// Progress is an agent's answer to an Offer. Fields may only be added.
type Progress struct {
	Version Version `cbor:"1,keyasint" json:"version"`
	Attempt uint64  `cbor:"2,keyasint" json:"attempt"`
	Phase   Phase   `cbor:"3,keyasint" json:"phase"`
	// Percent is the downloaded part of the release.
	Percent uint8  `cbor:"4,keyasint,omitempty" json:"percent,omitempty"`
	Detail  string `cbor:"5,keyasint,omitempty" json:"detail,omitempty"`
}

// Encode returns the form of p in an agent's status.
func (p Progress) Encode() []byte {
	p.Detail = strings.ToValidUTF8(p.Detail[:min(len(p.Detail), maxDetailLength)], "")
	data, _ := cbor.Marshal(p) // Every field has an encodable type.
	return data
}

// ParseProgress is the inverse of Encode. It returns the zero value for malformed data.
func ParseProgress(data []byte) (progress Progress) {
	if len(data) == 0 || cbor.Unmarshal(data, &progress) != nil {
		return Progress{}
	}
	return progress
}

// Encode returns the document that the agent gets.
func (o Offer) Encode() []byte {
	data, _ := cbor.Marshal(o) // Every field has an encodable type.
	return data
}

// ParseOffer is the inverse of Encode. It returns the zero value, which offers nothing, for malformed data.
func ParseOffer(data []byte) (offer Offer) {
	if cbor.Unmarshal(data, &offer) != nil || offer.Version.Validate() != nil {
		return Offer{}
	}
	return offer
}

// FilePrefix precedes the result of FormatFileName in an agent's download.
const FilePrefix = "release/"

// FormatFileName returns the name by which an agent downloads a release, and under which nodes list it.
func FormatFileName(version Version, platform string) string { return string(version) + "_" + platform }
