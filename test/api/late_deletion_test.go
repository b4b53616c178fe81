package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func (f fixture) addHourHold(t *testing.T, camera client.CameraID) client.Hold {
	hold, err := f.admin.AddHold(t.Context(),
		client.NewHold{CaseNumber: "27-1", Cameras: []client.CameraID{camera}, TimeRange: client.NewTimeRange(time.Now(), time.Now().Add(time.Hour))})
	require.NoError(t, err)
	return hold
}

func TestLateDeletionOrReleaseIsSuperseded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	token := f.Administrator.APIToken
	for index := range 3 {
		f.addPatrolCamera(t, fmt.Sprint("Unit ", index))
	}
	for late, later := range map[string]string{
		`POST /api/v1/cameras/delete {"cameras":[1]}`:                               `PATCH /api/v1/cameras/1 {"name":"kept"}`,
		`POST /api/v1/cameras/delete {"cameras":[2]}`:                               `POST /api/v1/cameras/2/rotate`,
		"DELETE /api/v1/holds/" + f.addHourHold(t, 3).ID + "?confirm_deletion=true": `PUT /api/v1/groups/patrol/retention?confirm_deletion=true {"retention_s":10}`,
	} {
		revision := f.sendRequest(t, token, "GET /api/v1/session").header.Get(client.RevisionHeader)
		require.Less(t, f.sendRequest(t, token, later).status, http.StatusMultipleChoices, later)
		assert.Contains(t, f.sendRequest(t, token, late, "Accept", "application/json; revision="+revision).body, `"superseded":true`, late)
	}
	assert.NotContains(t, f.sendRequest(t, token, "GET /api/v1/cameras?search=e").body, `"state":"revoked"`)
}
