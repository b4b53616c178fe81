//go:build knownissues

package bond

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestKnownIssueSenderSkipsNoFrameBeforeASlowOwnerIsReplaced(t *testing.T) {
	assert.Zero(t, streamAcrossSlowOwner(t, 32_000, 32, 16))
}
