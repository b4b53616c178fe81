package settings

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode"
)

// State says how far an agent has come with the latest Document of its camera.
type State string

// The states that an agent reports.
const (
	// StateTrial is a document that is in effect, and is undone unless the connection and the video work.
	StateTrial State = "trial"
	// StateDeferred is a document that the agent will try later by itself.
	StateDeferred State = "deferred"
	StateApplied  State = "applied"
	// StatePartial is an applied document of which some settings are not in effect, such as locked ones.
	StatePartial State = "partial"
	// StateUndone is a document that failed its trial, and StateRefused one that does not fit the vehicle.
	StateUndone  State = "undone"
	StateRefused State = "refused"
)

// The states that the cluster derives.
const (
	// StatePending is a document on which the agent has not reported.
	StatePending State = "pending"
	// StateAhead says that the agent has a later document than the cluster, which a restore has lost.
	StateAhead State = "ahead"
)

// States has every State. An encoded Report has an index into it, so new ones go last.
var States = []State{StatePending, StateTrial, StateDeferred, StateApplied, StatePartial, StateUndone, StateRefused, StateAhead}

const (
	// An encoded Report has the number (4 bytes) and time (8) of Applied and of Latest, the state (1), and the detail.
	reportHeaderSize = 25
	maxDetailLength  = 300
)

// Report is what an agent says about the documents of one camera. It holds no secret.
type Report struct {
	// Applied is the revision that has passed its trial.
	Applied Revision
	// Latest is the revision that State and Detail concern.
	Latest Revision
	State  State
	Detail string
}

// Encode truncates a long Detail. It returns nil for a report with no State.
func (r Report) Encode() (data []byte) {
	if r.State == "" {
		return nil
	}
	for _, revision := range []Revision{r.Applied, r.Latest} {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, revision.Number), uint64(revision.TimeMs))
	}
	data = append(data, byte(slices.Index(States, r.State)))
	return append(data, r.Detail[:min(len(r.Detail), maxDetailLength)]...)
}

// ParseReport returns the zero Report for malformed data.
func ParseReport(data []byte) Report {
	if len(data) < reportHeaderSize || int(data[reportHeaderSize-1]) >= len(States) {
		return Report{}
	}
	parseRevision := func(data []byte) Revision {
		return Revision{binary.BigEndian.Uint32(data), int64(binary.BigEndian.Uint64(data[4:]))}
	}
	// The commands print the detail to a terminal.
	detail := strings.Map(replaceControlCharacter, strings.ToValidUTF8(string(data[reportHeaderSize:]), ""))
	return Report{parseRevision(data), parseRevision(data[12:]), States[data[reportHeaderSize-1]], detail}
}

func replaceControlCharacter(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}

// GetState returns the state of the revision desired, or "" if the camera has never had a document.
func (r Report) GetState(desired Revision) State {
	switch {
	case r.Latest.TimeMs < desired.TimeMs:
		return StatePending
	case r.Latest.TimeMs > desired.TimeMs:
		return StateAhead
	default:
		return r.State
	}
}
