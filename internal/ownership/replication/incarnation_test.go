package replication

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

func (p *testProcess) grantIncarnation(t *testing.T, run media.RunID, current media.Incarnation) media.Incarnation {
	t.Helper()
	grant, err := p.GrantSession(watchedCamera, wire.Hello{Run: run, Incarnation: current})
	require.NoError(t, err)
	return grant.Incarnation
}

func TestEachRunGetsOneNewIncarnation(t *testing.T) {
	owner := newTestCluster(t).first
	assert.Equal(t, firstIncarnation, owner.grantIncarnation(t, 1, 0))
	assert.Equal(t, firstIncarnation+1, owner.grantIncarnation(t, 2, 0))
	assert.Equal(t, firstIncarnation+1, owner.grantIncarnation(t, 2, 0))
}

// A clone's first frames can arrive after the enrolled spool's next grant. With its former incarnation,
// the enrolled spool would stay below them, and never be live again.
func TestRunIsRaisedAboveAGrantThatHasSentNoFrameYet(t *testing.T) {
	c := newTestCluster(t)
	c.submitLive(t, 0, 1)
	cloneIncarnation := c.first.grantIncarnation(t, 2, 0)
	assert.Greater(t, c.first.grantIncarnation(t, 1, firstIncarnation), cloneIncarnation)
}

func TestIncarnationIsKeptOnlyAfterTheSealedPrecedingEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		epoch    media.Epoch
		unsealed []record.Configuration
		expected media.Incarnation
	}{
		"sealed":   {2, nil, firstIncarnation},
		"unsealed": {2, []record.Configuration{{Epoch: 1}}, media.NewIncarnation(2, 0)},
		"skipped":  {3, nil, media.NewIncarnation(3, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.submitLive(t, 0, 1)
			c.deliverMessages()
			next := newRecord(watchedCamera, test.epoch, c.second, c.third)
			next.Unsealed = test.unsealed
			c.second.ApplyRecord(c.now, next, false)
			assert.Equal(t, test.expected, c.second.grantIncarnation(t, 1, firstIncarnation))
		})
	}
}

func TestFrameOfAnUnissuedIncarnationIsRefused(t *testing.T) {
	c := newTestCluster(t)
	for _, incarnation := range []media.Incarnation{0, firstIncarnation + 1, media.NewIncarnation(2, 0)} {
		delivery := newDelivery(watchedCamera, 0, true)
		delivery.Sequence = media.NewSequence(incarnation, 0)
		assert.ErrorIs(t, c.first.Submit(c.now, 1, delivery), ErrUnissuedSequence)
	}
}

func TestHelloThatTheEpochCannotServeNamesTheEpochThatCan(t *testing.T) {
	owner := newTestCluster(t).first
	_, err := owner.GrantSession(watchedCamera, wire.Hello{Run: 1, HighestEpoch: 40})
	assert.Equal(t, EpochTooLowError{41}, err)
	_, err = owner.GrantSession(watchedCamera, wire.Hello{Run: 1, HighestEpoch: media.MaxEpoch})
	assert.ErrorIs(t, err, ErrEpochLimit)

	for index := range media.Incarnation(media.MaxIncarnationIndex + 1) {
		require.Equal(t, firstIncarnation+index, owner.grantIncarnation(t, media.RunID(index+1), 0))
	}
	_, err = owner.GrantSession(watchedCamera, wire.Hello{Run: 1000})
	assert.Equal(t, EpochTooLowError{2}, err)
}

func TestEpochThatTheAgentHasFromAnotherProcessIsNotGranted(t *testing.T) {
	c := newTestCluster(t)
	c.first.ApplyRecord(c.now, newRecord(watchedCamera, 7, c.first, c.second), false)
	for _, hello := range []wire.Hello{{Run: 1, HighestEpoch: 7}, {Run: 1, Incarnation: media.NewIncarnation(7, 0)}} {
		_, err := c.first.GrantSession(watchedCamera, hello)
		assert.Equal(t, EpochTooLowError{8}, err)
	}
	for _, highestEpoch := range []media.Epoch{6, 7} {
		_, err := c.first.GrantSession(watchedCamera, wire.Hello{Run: 1, HighestEpoch: highestEpoch})
		assert.NoError(t, err)
	}
}
