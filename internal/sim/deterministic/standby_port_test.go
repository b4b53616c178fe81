package deterministic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

// TestStandbyPortSavesARoundTripOfATakeover uses links with a round trip of 300 ms. The picture's age then peaks at about 920 ms,
// and a probe and its Reset before the Hello would add 300 ms.
func TestStandbyPortSavesARoundTripOfATakeover(t *testing.T) {
	const path = `{"kbps": 3000, "delay_ms": [150, 150], "loss": 0}`
	for name, config := range map[string]Config{
		"behind a load balancer": {Seed: 1, NodeCount: 3},
		"with three addresses":   {Seed: 1, NodeCount: 3, DomainCount: 3, SubclusterCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, err := scenario.Parse(fmt.Appendf(nil, takeoverScenario, 1, fmt.Sprintf(`{"group": "a", "count": 15, "bitrate_kbps": 200, "paths": [%s, %[1]s]}`, path)))
			require.NoError(t, err)
			peaks := map[string][]time.Duration{}
			require.NoError(t, measureTakeover(config, plan.Build(spec).Cameras, hangNode, peaks))
			require.NotEmpty(t, peaks["owner"])
			assert.Less(t, slices.Max(peaks["owner"]), 1100*time.Millisecond)
		})
	}
}
