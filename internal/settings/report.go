package settings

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

// States has every State.
var States = []State{StatePending, StateTrial, StateDeferred, StateApplied, StatePartial, StateUndone, StateRefused, StateAhead}

// MaxDetailLength is the most bytes of Report.Detail.
const MaxDetailLength = 250

// Report is what an agent says about the documents of one camera. It holds no secret.
type Report struct {
	// Applied is the revision that has passed its trial.
	Applied Revision `json:"applied,omitzero"`
	// Latest is the revision that State and Detail concern.
	Latest Revision `json:"latest,omitzero"`
	State  State    `json:"state,omitempty"`
	Detail string   `json:"detail,omitempty"`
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
