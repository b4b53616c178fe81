//go:build knownissues

package bondlab

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The link carries about ten of the 24 cameras, all of which are watched.
func TestKnownIssueSomeFeedsWithoutALowRateStayLiveIfNotAllFit(t *testing.T) {
	result := runToDrain(t, buildFleet(t, "", `{"at_s":0,"type":"site_limit","duration_s":25,"mbit_s":18}`, 100), Options{})
	assert.Greater(t, result.OnTimeRatio(), 0.35)
}
