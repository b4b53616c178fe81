//go:build knownissues

package bond

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestKnownIssueSenderSkipsNoFrameBeforeASlowOwnerIsReplaced(t *testing.T) {
	for _, portBytesPerSecond := range []int{24_000, 28_000, 32_000, 36_000} {
		for keyframeOffset := range 32 {
			assert.Zero(t, streamAcrossSlowOwner(t, portBytesPerSecond, 32, keyframeOffset), "%d bytes/s, keyframe at %d", portBytesPerSecond, keyframeOffset)
		}
	}
}
