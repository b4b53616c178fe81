package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestLayoutsAreLimitedAndEndWithTheirAccount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	admin, desk := f.newClient(t, 0, f.Administrator.APIToken), f.newClient(t, 0, f.addUser(t, "desk", viewer, "patrol"))
	cameras := []client.CameraID{f.addPatrolCamera(t, "Unit 1").ID, f.addPatrolCamera(t, "Unit 2").ID}
	saveLayout := func(name string) error {
		return desk.SaveLayout(t.Context(), client.Layout{Name: name, Cameras: cameras, Enlarged: cameras[1]})
	}
	for index := range 32 {
		require.NoError(t, saveLayout(fmt.Sprint("Wall ", index)))
	}
	requireCode(t, apierror.Conflict, saveLayout("Another"))
	require.NoError(t, saveLayout("WALL 0"))

	require.Equal(t, http.StatusOK, f.sendRequest(t, f.Administrator.APIToken, fmt.Sprintf(`PATCH /api/v1/cameras/%d {"group":"covert"}`, cameras[1])).status)
	layouts, err := desk.ListLayouts(t.Context())
	require.NoError(t, err)
	require.Len(t, layouts, 32)
	assert.Equal(t, client.Layout{Name: "WALL 0", Cameras: cameras[:1]}, layouts[0])

	require.NoError(t, admin.DeleteUser(t.Context(), "desk"))
	layouts, err = f.newClient(t, 0, f.addUser(t, "desk", viewer, "patrol")).ListLayouts(t.Context())
	require.NoError(t, err)
	assert.Empty(t, layouts)
}
