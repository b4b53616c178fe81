package client

import (
	"cmp"
	"fmt"
)

// TalkState says what becomes of a talk.
type TalkState string

// The states of a talk that goes on.
const (
	TalkConnecting TalkState = "connecting"
	// TalkReceiving means that the agent has just confirmed that it plays the speech.
	TalkReceiving TalkState = "receiving"
	// TalkNotReceiving means that the agent has stopped answering.
	TalkNotReceiving TalkState = "not_receiving"
	TalkOffline      TalkState = "offline"
	// TalkLate means that the speech arrives too late, and is discarded.
	TalkLate TalkState = "late"
)

// The final states.
const (
	TalkEnded TalkState = "ended"
	// TalkBusy means that someone else is talking to the unit.
	TalkBusy TalkState = "busy"
	// TalkNoOutput means that the agent has nothing on which to play speech.
	TalkNoOutput TalkState = "no_output"
	// TalkUnsupported means that the agent is of a release without talk-back.
	TalkUnsupported TalkState = "unsupported"
	// TalkUnapproved means that the connected device is provisional.
	TalkUnapproved TalkState = "unapproved"
	TalkRevoked    TalkState = "revoked"
)

// TalkStatus is the state of one talk.
type TalkStatus struct {
	// Talk is the ID under which the audit log and the recording have it.
	Talk    string    `json:"talk"`
	State   TalkState `json:"state"`
	IsFinal bool      `json:"final,omitempty"`
	// Detail is the other speaker of TalkBusy, the reason for TalkNoOutput, and the reason why the node has ended a talk.
	Detail string `json:"detail,omitempty"`
	// PlayedMs is the part of SpokenMs that the agent has confirmed as played.
	SpokenMs int64 `json:"spoken_ms"`
	PlayedMs int64 `json:"played_ms"`
	// IsComplete says that the speaker has ended the talk, and that the unit has played it but for at most 100 ms or a fiftieth.
	IsComplete bool `json:"complete,omitempty"`
	// Message is the status in a sentence for the speaker.
	Message string `json:"message"`
}

// maxUnnoticedLossMs is less than a short word.
const maxUnnoticedLossMs = 100

// Summarize sets IsComplete and Message from the other fields.
func (s *TalkStatus) Summarize() {
	s.IsComplete, s.Message = s.State == TalkEnded && s.Detail == "" && s.hasPlayedAll(), s.describe()
}

func (s *TalkStatus) hasPlayedAll() bool {
	return s.PlayedMs > 0 && s.SpokenMs-s.PlayedMs <= max(maxUnnoticedLossMs, s.SpokenMs/50)
}

func (s *TalkStatus) describe() string {
	played := fmt.Sprintf("played %.1f s of %.1f s", float64(s.PlayedMs)/1000, float64(s.SpokenMs)/1000)
	if s.State != TalkEnded {
		text := cmp.Or(map[TalkState]string{
			TalkConnecting:   "Calling the unit",
			TalkReceiving:    "The unit is receiving",
			TalkNotReceiving: "The unit is not receiving",
			TalkOffline:      "The unit is offline",
			TalkLate:         "The speech arrives too late, and is discarded",
			TalkBusy:         cmp.Or(s.Detail, "Someone else") + " is talking to this unit",
			TalkNoOutput:     "The unit cannot play speech: " + s.Detail,
			TalkUnsupported:  "The unit cannot receive speech until its agent is upgraded",
			TalkRevoked:      "The camera's key is revoked",
			TalkUnapproved:   "The unit's device is provisional, and receives no speech until a supervisor approves it",
		}[s.State], string(s.State))
		if s.IsFinal && s.PlayedMs > 0 {
			text += "; it " + played
		}
		return text
	}
	text := "The unit " + played
	if s.PlayedMs == 0 {
		text = fmt.Sprintf("The unit confirmed none of %.1f s", float64(s.SpokenMs)/1000)
	} else if !s.hasPlayedAll() {
		text = fmt.Sprintf("The unit confirmed only %.1f s of %.1f s", float64(s.PlayedMs)/1000, float64(s.SpokenMs)/1000)
	}
	if s.Detail != "" {
		text += "; the talk was ended because " + s.Detail
	}
	return text
}
