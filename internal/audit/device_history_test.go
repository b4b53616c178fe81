package audit

import (
	"context"
	"math"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
)

func TestDevicesThatAnEarlierReleaseReplacedAreKnownFromTheLog(t *testing.T) {
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	runLog(t, log)
	require.NoError(t, log.CommitEvents(t.Context(),
		Event{Camera: 1, Time: 10, Action: ActionApproveDevice},
		Event{Camera: 2, Time: 10, Action: ActionRotateKey},
		Event{Camera: 2, Time: 20, Action: ActionRotateKey},
		Event{Camera: 2, Time: 30, Action: ActionRotateKey, Detail: "current release"},
		Event{Camera: 3, Time: 10, Action: ActionApproveDevice},
		Event{Camera: 3, Time: 20, Action: ActionRotateKey, Detail: "current release"},
		Event{Camera: 3, Time: 30, Action: ActionRotateKey, Detail: "current release"},
		Event{Camera: 4, Time: 30, Action: ActionRotateKey, Detail: "current release"},
	))
	var histories DeviceHistories
	var loader sync.WaitGroup
	defer loader.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	loader.Go(func() { assert.NoError(t, histories.Run(ctx, log)) })

	for name, c := range map[string]struct {
		camera              media.CameraID
		rotatedAt, expected media.Timestamp
	}{
		"an approval":                  {1, 0, math.MaxInt64},
		"an approval after a rotation": {1, 5, math.MaxInt64},
		"an approval before a rotation that is not loaded": {1, 40, 40},
		"rotations by an earlier release":                  {2, 30, 20},
		"an approval before two rotations":                 {3, 30, 20},
		"a rotation by the current release":                {4, 30, 0},
	} {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Equal(collect, c.expected, histories.GetSharedKeyEnd(c.camera, c.rotatedAt))
		}, waitTimeout, pollInterval, name)
	}
}
