package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCameraThatSendsOnlyBackfillIsActive(t *testing.T) {
	c := newTestCluster(t)
	c.submitLive(t, 0, 1)
	for counter := range uint32(2 * idleTimeout / time.Second) {
		require.NoError(t, c.first.Submit(c.now, 1, newDelivery(watchedCamera, counter+1, false)))
		c.runFor(time.Second)
	}
	assert.True(t, c.first.Status(watchedCamera).IsActive)
	assert.True(t, c.second.Status(watchedCamera).IsActive)
	c.runFor(idleTimeout)
	assert.False(t, c.first.Status(watchedCamera).IsActive)
	assert.False(t, c.second.Status(watchedCamera).IsActive)
}
