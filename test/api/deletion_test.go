package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestChangeThatDeletesFootageNeedsConfirmation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	w, token := f.newWorkstation(t), f.ClientConfig().Token
	unheld, held := f.addPatrolCamera(t, "unheld"), f.addPatrolCamera(t, "held")
	uploadLargeClip(t, unheld.StreamKey)
	uploadLargeClip(t, held.StreamKey)
	recorded := client.NewTimeRange(time.Now().Add(-time.Hour), time.Now())
	var hold client.Hold
	require.NoError(t, json.Unmarshal([]byte(w.runCommand("hold add held --case 1 --start 1h --json")), &hold))

	w.runCommand("retention set patrol 90d --yes")
	_, err := w.tryCommand("yes\n", "retention set patrol 90s")
	assert.ErrorContains(t, err, "of 1 camera")
	assert.ErrorContains(t, err, "--yes")
	_, err = w.tryCommand("", "retention set patrol 90h")
	assert.ErrorContains(t, err, "within 4 days this change would permanently delete")
	response := f.sendRequest(t, token, `PUT /api/v1/groups/patrol/retention {"retention_s":1}`)
	assert.Equal(t, http.StatusConflict, response.status)
	assert.Contains(t, response.body, `"camera_count":1`)
	assert.Contains(t, w.runCommand("retention list"), "90d")

	t.Run("a confirmation applies only to the amount that was shown", func(t *testing.T) {
		ctx, period := t.Context(), 80*24*time.Hour
		shown, _ := errors.AsType[*apierror.Error](f.admin.SetRetention(ctx, "patrol", period))
		require.NoError(t, f.admin.ReleaseHold(ctx, hold.ID))
		changed, isRefused := errors.AsType[*apierror.Error](f.admin.SetRetention(ctx, "patrol", period, client.ConfirmShownDeletion(shown.Deletion.Token)))
		require.True(t, isRefused)
		require.Equal(t, []int{1, 2}, []int{shown.Deletion.CameraCount, changed.Deletion.CameraCount})
		require.NoError(t, f.admin.SetRetention(ctx, "patrol", period, client.ConfirmShownDeletion(changed.Deletion.Token)))
		hold, err = f.admin.AddHold(ctx, hold.NewHold)
		require.NoError(t, err)
	})

	assert.Contains(t, w.runRedirected("retention set patrol 1s --yes", "output.txt"), "of 1 camera")
	w.waitForOutput("audit --action retention.set", "confirmed the deletion of")
	waitUntil(t, "the footage without a hold is deleted", func() bool { return !slices.Contains(f.listRecentStates(t, unheld.ID), "saved") })
	_, err = w.tryCommand("", "hold release "+hold.ID)
	assert.ErrorContains(t, err, "of 1 camera")
	assert.Equal(t, http.StatusConflict, f.sendRequest(t, token, "DELETE /api/v1/holds/"+hold.ID).status)
	assert.Contains(t, f.listRecentStates(t, held.ID), "saved")

	t.Run("a late hold says what is gone", func(t *testing.T) {
		assert.Contains(t, w.runRedirected("hold add unheld --case 2 --start 1h", "output.txt"), "expired")
		response := f.sendRequest(t, token,
			fmt.Sprintf(`POST /api/v1/holds {"case_number":"2","cameras":[%d],"start":"%v","end":"%v"}`, unheld.ID, recorded.Start, recorded.End))
		assert.Contains(t, response.body, `"reason":"expired","track":"video"`)
		assert.Contains(t, response.body, `"expired_before"`)
	})
	t.Run("a hold includes its last day", func(t *testing.T) {
		assert.Contains(t, w.runCommand("hold add held --case 3 --start 2027-01-07 --end 2027-01-08"), "2027-01-09 00:00:00")
		assert.Contains(t, w.runCommand("hold add held --case 3 --end 7:45 --start 2027-01-07T07:00"), "2027-01-07 07:45:00")
	})
}
