//go:build knownissues

package sim_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without the crowd, the hosts use 78% of their packet limit, and every frame is on time. The packet limit needs root.
func TestKnownIssueCrowdOnHostsNearTheirPacketLimitLeavesOtherFeedsLive(t *testing.T) {
	const limit = `"at_s": 0, "type": "node_degrade", "duration_s": 8, "packets_per_s": 14000`
	result, _ := runSimCommand(t, fmt.Sprintf(`{"seed": 1, "nodes": 3, "warmup_s": 3, "duration_s": 8,
		"cameras": [{"group": "patrol", "count": 24, "paths": [{"kbps": 5000}]}, {"group": "incident", "count": 1, "paths": [{"kbps": 5000}]}],
		"viewers": [{"count": 12, "feeds": 4, "zipf_s": 0, "camera_group": "patrol"}],
		"events": [{%[1]s, "node": 0}, {%[1]s, "node": 1}, {%[1]s, "node": 2},
			{"at_s": 1, "type": "viewer_join", "group": "incident", "count": 150, "within_s": 1}]}`, limit))
	require.GreaterOrEqual(t, *result.Groups["patrol"].OnTimeRatio, 0.99)
}
