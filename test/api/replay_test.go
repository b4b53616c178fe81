package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestReplayStaysDecodableAfterACameraLosesBothNodes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera := f.addPatrolCamera(t, "Unit 1")
	startAgent(t, camera.StreamKey, t.TempDir())
	period := f.waitForFootage(t, camera.ID)
	period.End = period.End.Add(time.Hour)
	for index := range f.Nodes() {
		require.NoError(t, f.Pause(index))
	}
	for index := range f.Nodes() {
		require.NoError(t, f.Kill(index))
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}

	waitUntil(t, "the first frame of the new incarnation is decodable", func() bool {
		var frames []client.Frame
		for item, err := range f.admin.Replay(t.Context(), camera.ID, period) {
			if err == nil && item.Gap == nil {
				frames = append(frames, item.Frame)
			}
		}
		return slices.ContainsFunc(frames, func(frame client.Frame) bool {
			return frame.Sequence > frames[0].Sequence && frame.Sequence.Counter() == 0 && frame.Flags&(client.FlagContinuous|client.FlagKeyframe) != 0
		})
	})
}
