//go:build knownissues

package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control/controltest"
)

// Two empty stores stand for one state before and after a rollback of all voters.
func TestKnownIssueRolledBackVotersIssueACameraIDAgain(t *testing.T) {
	before, after := newRegistry(t, controltest.NewStore()), newRegistry(t, controltest.NewStore())
	importRows(t, before, "Unit 1/patrol")
	importRows(t, after, "Engine 2/fire")
	require.NotEqual(t, before.FindCamera("Unit 1").ID, after.FindCamera("Engine 2").ID)
}
