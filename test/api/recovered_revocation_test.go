package api_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func TestInterruptedRevocationOfRecoveredCamerasAuditsOnlyRevokedKeys(t *testing.T) {
	t.Parallel()
	f := startArchivedCluster(t)
	w := f.newWorkstation(t)
	cameras := make([]client.NewCamera, 200)
	for index := range cameras {
		cameras[index] = client.NewCamera{Name: fmt.Sprint("later", index), Group: "patrol"}
	}
	previous := f.listPolicies(t)
	keys, err := f.admin.AddCameras(t.Context(), cameras...)
	require.NoError(t, err)
	f.waitForNewPolicy(t, previous)
	f.recoverAfterUpload(t, w, keys[0])
	var ids []client.CameraID
	for _, key := range keys {
		ids = append(ids, key.ID)
	}
	readRevision := func() int {
		revision, err := strconv.Atoi(f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/cameras/1").header.Get(client.RevisionHeader))
		require.NoError(t, err)
		return revision
	}

	// The client disconnects after 30 commits, as at its timeout.
	endRevision := readRevision() + 30
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		_ = f.admin.RevokeCameras(ctx, ids...)
	}()
	for ctx.Err() == nil && readRevision() < endRevision {
		time.Sleep(time.Millisecond)
	}
	cancel()

	filter := client.AuditFilter{Action: "camera.revoke"}
	waitForAuditEvent(t, f.admin, filter)
	page, err := f.admin.SearchAudit(t.Context(), filter, "", 0)
	require.NoError(t, err)
	waitUntil(t, "each camera.revoke event has a revoked camera", func() bool {
		revoked, err := f.admin.ListCameras(t.Context(), client.CameraFilter{State: client.CameraRevoked})
		return err == nil && len(revoked.Cameras) >= len(page.Events)
	})
}
