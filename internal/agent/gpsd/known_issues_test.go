//go:build knownissues

package gpsd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueFixesOfAStallAtTheStartAreLeftOut(t *testing.T) {
	var delays delayFilter
	start := time.Date(2027, 1, 8, 3, 0, 0, 0, time.UTC)
	delays.addFix(15*time.Second, start)
	require.False(t, delays.addFix(15*time.Second, start.Add(time.Second)))
}
