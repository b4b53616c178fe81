package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

// listRecentStates returns the states of the last hour of camera.
func (f fixture) listRecentStates(t *testing.T, camera client.CameraID) (states []string) {
	timeline, err := f.admin.GetTimeline(t.Context(), camera, client.NewTimeRange(time.Now().Add(-time.Hour), time.Now()))
	assert.NoError(t, err)
	for _, part := range timeline.Ranges {
		states = append(states, part.State)
	}
	return states
}

func TestShortRetentionAffectsOnlyFootageCapturedInItsGroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	keys, err := f.admin.AddCameras(t.Context(), client.NewCamera{Name: "Moved", Group: "archive"})
	require.NoError(t, err)
	moved, resident, unused := keys[0], f.addPatrolCamera(t, "Resident"), f.addPatrolCamera(t, "Unused")
	uploadLargeClip(t, moved.StreamKey)
	uploadLargeClip(t, resident.StreamKey)
	response := f.sendRequest(t, f.ClientConfig().Token, fmt.Sprintf(`PATCH /api/v1/cameras/%d {"group":"patrol"}`, moved.ID))
	require.Equal(t, http.StatusOK, response.status, response.body)
	require.NoError(t, f.admin.SetRetention(t.Context(), "patrol", time.Second, client.ConfirmDeletion))

	waitUntil(t, "the group's own footage is deleted", func() bool { return !slices.Contains(f.listRecentStates(t, resident.ID), "saved") })
	assert.Contains(t, f.listRecentStates(t, moved.ID), "saved")
	assert.Equal(t, []string{"never_captured", "never_connected"}, f.listRecentStates(t, unused.ID))
	assert.Equal(t, []string{"never_captured", "expired", "not_uploaded"}, f.listRecentStates(t, resident.ID))
}
