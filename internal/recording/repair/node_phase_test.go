package repair

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

var presentPhase = nodePhase{complete, accounted}

func TestPhaseFollowsEachObservation(t *testing.T) {
	faulty, evacuated := nodePhase{incomplete, accounted}, nodePhase{complete, released}
	for name, test := range map[string]struct {
		previous nodePhase
		observation
		expected nodePhase
	}{
		"answers":                     {nodePhase{}, observation{isServing: true, hasAnswered: true}, presentPhase},
		"stops":                       {presentPhase, observation{isServing: true, isWithinDelay: true}, nodePhase{expectedBack, unaccounted}},
		"stays away":                  {nodePhase{expectedBack, accounted}, observation{isServing: true}, nodePhase{absent, unaccounted}},
		"stops during its drain":      {presentPhase, observation{isWithinDelay: true}, nodePhase{absent, unaccounted}},
		"stops after its drain":       {evacuated, observation{isWithinDelay: true}, nodePhase{absent, released}},
		"was drained before we began": {nodePhase{}, observation{isKnownReleased: true}, nodePhase{absent, released}},
		"returns to service":          {evacuated, observation{isServing: true, hasAnswered: true}, presentPhase},
		"is undrained while away":     {nodePhase{absent, released}, observation{isServing: true, isKnownReleased: true}, nodePhase{absent, unaccounted}},
		"loses a disk":                {evacuated, observation{hasAnswered: true, hasFault: true, hasSameDisks: true}, nodePhase{incomplete, unaccounted}},
		"keeps a replaced fault":      {faulty, observation{hasAnswered: true, hasFault: true, hasSameDisks: true}, faulty},
		"loses a second disk":         {faulty, observation{hasAnswered: true, hasFault: true}, nodePhase{incomplete, unaccounted}},
		"restarts with that fault":    {nodePhase{}, observation{hasAnswered: true, hasFault: true, isFaultRepaired: true}, faulty},
	} {
		assert.Equal(t, test.expected, test.previous.applyObservation(test.observation), name)
	}
}

func TestOnlyANodeThatIsOutOfServiceAndReplacedIsReleased(t *testing.T) {
	assert.Equal(t, nodePhase{complete, released}, presentPhase.applyComparison(false, true))
	assert.Equal(t, nodePhase{absent, accounted}, nodePhase{}.applyComparison(true, true))
	assert.Equal(t, presentPhase, nodePhase{complete, released}.applyComparison(false, false), "a peer has lost a copy")
	assert.Equal(t, nodePhase{absent, released}, nodePhase{absent, released}.applyComparison(false, false))
}
