//go:build knownissues

package deterministic

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Three cut-off members serve epoch 4 after the others have reached epoch 20. A viewer that has seen epoch 11 moves to one of them.
func TestKnownIssueFrameOfCutOffMembersIsNotDeliveredUnderAnEndedEpoch(t *testing.T) {
	_, err := RunMemberSeed(7081934, nil)
	require.NoError(t, err)
}
