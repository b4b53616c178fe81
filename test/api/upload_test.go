package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

// waitForDeferredPeriods returns periodCount periods of 1 s that are still on camera, which must stream on demand. They are two GOPs apart.
func (f fixture) waitForDeferredPeriods(t *testing.T, camera client.CameraID, periodCount int) (periods []client.TimeRange) {
	waitUntil(t, "the camera defers its footage", func() bool {
		detail, _ := f.admin.GetCamera(t.Context(), camera)
		return detail.UploadDeferred != ""
	})
	start := time.Now().Add(2 * time.Second)
	for range periodCount {
		periods, start = append(periods, client.NewTimeRange(start, start.Add(time.Second))), start.Add(3*time.Second)
	}
	waitUntil(t, "the periods have passed", func() bool { return time.Now().After(start) })
	for _, period := range periods {
		require.Equal(t, []string{"not_uploaded"}, f.listStates(t, camera, period))
	}
	return periods
}

func (f fixture) listStates(t *testing.T, camera client.CameraID, period client.TimeRange) (states []string) {
	timeline, _ := f.admin.GetTimeline(t.Context(), camera, period)
	for _, part := range timeline.Ranges {
		states = append(states, part.State)
	}
	return states
}

func (f fixture) waitUntilSaved(t *testing.T, camera client.CameraID, period client.TimeRange) {
	t.Helper()
	waitUntil(t, "the period is saved", func() bool { return slices.Equal(f.listStates(t, camera, period), []string{"saved"}) })
}

func TestOnDemandCameraUploadsWhatIsRequested(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera, w := f.addPatrolCamera(t, "214"), f.newWorkstation(t)
	assert.Contains(t, w.runCommand("upload set Patrol --policy on-demand --upload-within 12h"), "policy on_demand, upload within 12h")
	waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "upload.group", Text: "on_demand"})
	spoolDirectory := createSpoolDirectory(t)
	stopAgent := startAgent(t, camera.StreamKey, spoolDirectory)
	periods := f.waitForDeferredPeriods(t, camera.ID, 6)
	untouched, direct, replayed, exported, held, offline := periods[0], periods[1], periods[2], periods[3], periods[4], periods[5]
	formatFlags := func(period client.TimeRange) string {
		return fmt.Sprintf(" 214 --start %s --end %s", period.Start, period.End)
	}

	assert.Contains(t, w.runCommand("footage request --wait"+formatFlags(direct)), "complete")
	assert.Equal(t, []string{"saved"}, f.listStates(t, camera.ID, direct))
	waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "footage.request", Text: direct.Start.String()})

	w.runCommand("replay" + formatFlags(replayed))
	f.waitUntilSaved(t, camera.ID, replayed)
	w.runCommand("export --wait -o incident.zip" + formatFlags(exported))
	assert.Equal(t, []string{"saved"}, f.listStates(t, camera.ID, exported))
	w.runCommand("hold add --case 1" + formatFlags(held))
	f.waitUntilSaved(t, camera.ID, held)

	// The request outlasts the camera's absence and the death of its owner.
	stopAgent()
	var requests []client.FootageRequest
	require.NoError(t, json.Unmarshal([]byte(w.runCommand("footage request --json"+formatFlags(offline))), &requests))
	w.waitForOutput("footage list 214", "waiting for the camera")
	detail, err := f.admin.GetCamera(t.Context(), camera.ID)
	require.NoError(t, err)
	require.NoError(t, f.Kill(detail.OwnerNode-1))
	startAgent(t, camera.StreamKey, spoolDirectory)
	waitUntil(t, "the request is complete", func() bool {
		request, _ := f.admin.GetFootageRequest(t.Context(), camera.ID, requests[0].ID)
		return request.State == client.FootageComplete
	})
	f.waitUntilSaved(t, camera.ID, offline)

	assert.NotContains(t, f.listStates(t, camera.ID, untouched), "saved")
	w.runCommand("upload override 214 --policy continuous")
	f.waitUntilSaved(t, camera.ID, untouched)
}

func TestConcurrentUploadSettingsConflictOnlyAsSuperseded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.addPatrolCamera(t, "214")
	var group sync.WaitGroup
	for index := range 30 {
		apiClient := f.newClient(t, index%3, f.Administrator.APIToken)
		group.Go(func() {
			err := apiClient.SetGroupUpload(t.Context(), "patrol", client.UploadSettings{Policy: client.UploadOnDemand})
			refusal, isRefusal := errors.AsType[*apierror.Error](err)
			assert.True(t, err == nil || isRefusal && refusal.Superseded, "%v", err)
		})
	}
	group.Wait()
}

func TestFootageRequestsFollowTheRole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera, now := f.addPatrolCamera(t, "214").ID, time.Now()
	desk := f.newClient(t, 0, f.addUser(t, "desk1", viewer, "patrol"))
	_, err := desk.RequestFootage(t.Context(), camera, client.NewTimeRange(now.Add(-2*time.Hour), now))
	requireCode(t, apierror.Forbidden, err)
	own, err := desk.RequestFootage(t.Context(), camera, client.NewTimeRange(now.Add(-time.Minute), now))
	require.NoError(t, err)
	assert.Equal(t, client.FootageWaitingForCamera, own.State)
	other, err := f.admin.RequestFootage(t.Context(), camera, client.NewTimeRange(now.Add(-2*time.Hour), now))
	require.NoError(t, err)

	outsiderRequests, err := f.newClient(t, 0, f.addUser(t, "desk2", viewer, "fire")).ListFootageRequests(t.Context())
	require.NoError(t, err)
	assert.Empty(t, outsiderRequests)
	requireCode(t, apierror.Forbidden, desk.CancelFootageRequest(t.Context(), camera, other.ID))
	require.NoError(t, desk.CancelFootageRequest(t.Context(), camera, own.ID))
	_, err = desk.WaitForFootage(t.Context(), own, nil)
	requireCode(t, apierror.NotFound, err)
	waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "footage.request_cancel", Actor: "desk1"})
}
