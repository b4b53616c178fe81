package api_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestGuestMissesNoFrameUnreportedWhenItsNodeDies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera := f.addPatrolCamera(t, "Unit 1")
	startAgent(t, camera.StreamKey, createSpoolDirectory(t))
	_, secret := createShareLink(t, f.admin, newShareRequest(camera.ID))
	config := f.ClientConfig()
	config.Token = secret
	guest, err := client.New(config)
	require.NoError(t, err)
	defer guest.Close()

	var address atomic.Value
	var framesSinceKeyframe, keyframesSinceConnect atomic.Int64
	guestViewer := guest.NewViewer(client.ViewerConfig{OnConnect: func(connected string) { address.Store(connected); keyframesSinceConnect.Store(0) }})
	defer guestViewer.Close()
	var previous client.Sequence
	guestViewer.Subscribe(camera.ID, func(frame *client.LiveFrame) {
		if previous != 0 && frame.Sequence != previous+1 {
			assert.Equal(t, client.SequenceRange{Start: previous + 1, End: frame.Sequence}, frame.Gap)
		}
		previous = frame.Sequence
		if framesSinceKeyframe.Add(1); frame.IsKeyframe() {
			framesSinceKeyframe.Store(0)
			keyframesSinceConnect.Add(1)
		}
	})
	waitUntil(t, "the guest is in the first half of a GOP", func() bool { return keyframesSinceConnect.Load() > 0 && framesSinceKeyframe.Load() < 12 })
	killed := address.Load()
	for index, node := range f.Nodes() {
		if node.BaseURL == killed {
			require.NoError(t, f.Kill(index))
		}
	}
	waitUntil(t, "the guest has a keyframe from another node", func() bool { return address.Load() != killed && keyframesSinceConnect.Load() > 0 })
}
