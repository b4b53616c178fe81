//go:build knownissues

package mesh_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
)

// An agent's probe of an address in another subcluster is relayed like this. See journal/state-at-full-size.md.
func TestKnownIssueOneRelayedDatagramLeavesALinkQuiet(t *testing.T) {
	relay := meshtest.NewWithIdleTimeout(t, dividedNodes, time.Hour).Meshes[1]
	relay.OpenLink(3)
	require.Eventually(t, func() bool { return relay.IsQuiet(3) && findLink(relay, 3).Reachable }, timeout, pollInterval)
	relay.Send(3, mesh.KindUplink, []byte{1})
	require.Never(t, func() bool { return !relay.IsQuiet(3) }, 10*time.Second, pollInterval)
}
