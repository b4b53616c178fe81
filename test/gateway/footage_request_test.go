package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func TestFootageRequestAfterAnEndedPushCompletesOnceNoGatewayHasABacklog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first, second := f.startGateway("first"), f.startGateway("second")
	ended, interrupted := f.addCamera("Drone 1", ""), f.addCamera("Drone 2", "")
	start := client.NewTimestamp(time.Now())
	requestFootage := func(camera client.CameraKey) (getState func() client.FootageRequestState) {
		request, err := f.admin.RequestFootage(t.Context(), camera.ID, client.TimeRange{Start: start, End: client.NewTimestamp(time.Now())})
		require.NoError(t, err)
		return func() client.FootageRequestState {
			current, _ := f.admin.GetFootageRequest(t.Context(), camera.ID, request.ID) // A failure gives no state.
			return current.State
		}
	}
	require.NoError(t, f.runEncoder(t.Context(), redirectURL(ended.PushURLs.RTMP, first), "-t", "1"))
	f.waitForCamera(ended, "the push has ended", func(detail client.CameraDetail) bool { return detail.State == client.CameraOffline })
	getState := requestFootage(ended)
	waitUntil(t, "the request is complete", func() bool { return getState() == client.FootageComplete })

	f.startEncoder(interrupted.PushURLs.RTMP, second)
	f.waitForHolder(interrupted, second)
	backlog := f.killWithBacklog(second)
	getState = requestFootage(interrupted)
	assert.Never(t, func() bool { return getState() == client.FootageComplete }, 5*time.Second, 100*time.Millisecond)
	require.NoError(t, second.Start(t.Context()))
	waitUntil(t, "the request is complete", func() bool { return getState() == client.FootageComplete })
	assert.Positive(t, f.countPictures(interrupted, backlog))
}
