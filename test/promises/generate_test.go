package promises

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/scenario"
)

func TestGeneratedScenariosAreValidRepeatableAndMixEveryEventType(t *testing.T) {
	for seed := range uint64(100) {
		encoded, err := GenerateScenario(seed)
		require.NoError(t, err)
		repeated, err := GenerateScenario(seed)
		require.NoError(t, err)
		require.Equal(t, encoded, repeated, "seed %d", seed)

		parsed, err := scenario.Parse(encoded)
		require.NoError(t, err, "seed %d", seed)
		eventTypes, diskLossCount := map[scenario.EventType]bool{}, 0
		for _, event := range parsed.Events {
			eventTypes[event.Type] = true
			if event.Type == scenario.NodeKill && (event.Disk != scenario.DiskKeep || event.Duration == nil) {
				diskLossCount++
			}
		}
		require.Len(t, eventTypes, 11, "seed %d", seed)
		require.LessOrEqual(t, diskLossCount, 1, "seed %d", seed)
	}
}

func TestGeneratedSiteScenariosAreValidAndRepeatable(t *testing.T) {
	for seed := range uint64(100) {
		encoded, err := GenerateSiteScenario(seed)
		require.NoError(t, err)
		repeated, err := GenerateSiteScenario(seed)
		require.NoError(t, err)
		require.Equal(t, encoded, repeated, "seed %d", seed)
		_, err = scenario.Parse(encoded)
		require.NoError(t, err, "seed %d", seed)
	}
}
