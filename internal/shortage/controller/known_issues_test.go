//go:build knownissues

package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestKnownIssueMuchLongerRouteStartsNoLimit(t *testing.T) {
	const addedDelay = 600 * time.Millisecond
	c := newTestCluster(t)
	c.run(t, time.Second, func(_ NodeID, path *Path, feed *Feed) { path.Delay, feed.Delay = addedDelay, addedDelay })
	assert.Zero(t, len(c.limits), "limited cameras")
}
