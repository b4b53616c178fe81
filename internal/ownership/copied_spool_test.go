package ownership_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/ownership/coordinator"
)

func TestCopiedSpoolMakesTheKeySharedWithinTheEpoch(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	first := c.claimCamera(testCamera)
	c.nodes[first.Owner.Node].HandleReport(coordinator.Report{Record: first, HasCopiedSpool: true})
	shared := c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.GetSharedKeyEnd() == math.MaxInt64 })
	require.Equal(t, first.Configuration, shared.Configuration)
}
