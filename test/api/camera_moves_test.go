package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestMoveOfSeveralCamerasIsAtomicAndAudited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 1})
	first, second := f.addPatrolCamera(t, "214").ID, f.addPatrolCamera(t, "215").ID
	requireCode(t, apierror.NotFound, f.admin.MoveCameras(t.Context(), "fire", first, 99))
	requireCode(t, apierror.Invalid, f.admin.MoveCameras(t.Context(), "", first))
	requireCode(t, apierror.TooLarge, f.admin.MoveCameras(t.Context(), "fire", make([]client.CameraID, client.MaxMovedCameras+1)...))
	restricted := f.newClient(t, 0, f.addUser(t, "chief", client.RoleAdministrator, "patrol"))
	requireCode(t, apierror.Forbidden, restricted.MoveCameras(t.Context(), "fire", first))

	require.NoError(t, f.admin.MoveCameras(t.Context(), "Fire", first))
	require.NoError(t, f.admin.MoveCameras(t.Context(), "fire", first, second, second))
	page, err := f.admin.SearchAudit(t.Context(), client.AuditFilter{Action: "camera.update"}, "", 10)
	require.NoError(t, err)
	require.Len(t, page.Events, 2)
	for _, event := range page.Events {
		require.Equal(t, "fire", event.Group)
		require.Contains(t, event.Detail, `in group "patrol"`)
	}
}
