package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestOnlyCamerasWithoutFootageAreDeleted(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{}), t.Context()
	used, unused := f.addPatrolCamera(t, "Unit 1"), f.addPatrolCamera(t, "Unit 2")
	startAgent(t, used.StreamKey, t.TempDir())
	period := f.waitForFootage(t, used.ID)

	require.ErrorContains(t, f.admin.DeleteCameras(ctx, unused.ID, used.ID), "revoke its key first")
	require.NoError(t, f.admin.RevokeCameras(ctx, used.ID))
	require.ErrorContains(t, f.admin.DeleteCameras(ctx, unused.ID, used.ID), "has saved footage")
	_, err := f.admin.RotateKey(ctx, used.ID)
	require.NoError(t, err)
	require.ErrorContains(t, f.admin.DeleteCameras(ctx, used.ID), "has saved footage")
	hold, err := f.admin.AddHold(ctx, client.NewHold{CaseNumber: "27-1", Cameras: []client.CameraID{unused.ID}, TimeRange: period})
	require.NoError(t, err)
	require.ErrorContains(t, f.admin.DeleteCameras(ctx, unused.ID), "27-1")
	camera, err := f.admin.GetCamera(ctx, unused.ID)
	require.NoError(t, err)
	require.Equal(t, client.CameraNeverConnected, camera.State, "a refused deletion revokes no key")

	require.NoError(t, f.admin.ReleaseHold(ctx, hold.ID))
	require.NoError(t, f.admin.DeleteCameras(ctx, unused.ID))
	_, err = f.admin.GetCamera(ctx, unused.ID)
	requireCode(t, apierror.NotFound, err)
	waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "camera.delete", Camera: unused.ID})
	require.Greater(t, f.addPatrolCamera(t, "Unit 2").ID, unused.ID)
}
