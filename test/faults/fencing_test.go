package faults

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/wire"
)

// maxTimeUncertainty is well below the failure detector's timeout, so that a revocation this long
// after a partition still races the takeover.
const maxTimeUncertainty = 50 * time.Millisecond

func TestRecoveredCameraUploadsItsStolenTimeOnlyAfterApproval(t *testing.T) {
	c := startTestCluster(t, 3, 1)
	camera := c.cameras[0]
	owner := c.getMemberIndexes(camera)[0]
	c.waitUntil("the camera's clock is synchronized", func() bool { return camera.getState().timeUncertainty <= maxTimeUncertainty })
	beforeRevocation := camera.getState().capturedCount - 1
	require.NoError(t, c.Partition(owner))
	// A frame precedes the revocation in cluster time only if it does so by more than the clock's error.
	time.Sleep(maxTimeUncertainty)
	require.NoError(t, c.Client().RevokeCameras(t.Context(), camera.id))
	afterRevocation := camera.getState().capturedCount
	require.NoError(t, c.Heal())

	// The frames next to either end of the withheld time may fall outside it by the clock's uncertainty.
	withheldIndex := afterRevocation + 2*gopLength
	c.waitUntil("the agent is refused and goes on capturing", func() bool {
		state := camera.getState()
		return errors.Is(state.refusal, core.RefusalError{Refusal: wire.RefusalRevoked}) && state.capturedCount > withheldIndex+2*gopLength
	})
	assert.LessOrEqual(t, camera.getState().viewedCount, afterRevocation)

	require.NoError(t, c.WaitUntilReady(t.Context()))
	key, err := c.Client().RotateKey(t.Context(), camera.id)
	require.NoError(t, err)
	camera.startAgent(t, key.StreamKey)
	c.waitUntilLive(camera)
	afterRotation := camera.getState().capturedCount
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Subset(t, c.replayIndexes(t, camera), []uint32{beforeRevocation, afterRotation})
	}, testTimeout, testPollInterval)
	assert.NotContains(t, c.replayIndexes(t, camera), withheldIndex)

	require.NoError(t, c.Client().ApproveFootage(t.Context(), camera.id))
	c.checkRecordings()
}
