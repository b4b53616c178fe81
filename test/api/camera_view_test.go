package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/wait"
)

// followedView holds the cameras of a view that is opened again after each error, as a console does.
type followedView struct {
	mutex       sync.Mutex
	cameras     map[client.CameraID]client.Camera
	streamCount int
	lastError   error
}

func followView(t *testing.T, apiClient *client.Client, view client.CameraView) *followedView {
	followed := &followedView{}
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		follower.Wait()
	})
	follower.Go(func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
			cameras := map[client.CameraID]client.Camera{}
			for update, err := range apiClient.FollowCameras(ctx, view) {
				followed.mutex.Lock()
				for _, camera := range update.Cameras {
					cameras[camera.ID] = camera
				}
				if followed.lastError = err; update.Complete {
					followed.cameras, followed.streamCount = cameras, followed.streamCount+1
				}
				followed.mutex.Unlock()
			}
		}
	})
	return followed
}

func (v *followedView) waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	waitUntil(t, description, func() bool {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return isMet()
	})
}

func TestCameraViewOnANodeThatIsNoIndexNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 5})
	status, err := f.admin.GetStatus(t.Context())
	require.NoError(t, err)
	outsideIndex := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return !node.Index })
	key := f.addPatrolCamera(t, "214")
	hidden, err := f.admin.AddCameras(t.Context(), client.NewCamera{Name: "Van 3", Group: "narcotics"})
	require.NoError(t, err)
	token := f.addUser(t, "dispatcher", client.RoleViewer, "patrol")
	dispatcher := f.newClient(t, outsideIndex, token)
	followed := followView(t, dispatcher, client.NewConsoleView(client.Area{}, []client.CameraID{hidden[0].ID}))
	followed.waitUntil(t, "the camera is listed", func() bool { return followed.cameras[key.ID].State == client.CameraNeverConnected })
	startAgent(t, key.StreamKey, createSpoolDirectory(t))
	followed.waitUntil(t, "the camera is live, and the only one", func() bool {
		return followed.cameras[key.ID].State == client.CameraLive && len(followed.cameras) == 1
	})

	t.Run("searches are forwarded", func(t *testing.T) {
		for query, expectedCount := range map[string]int{
			"state=live,weak_link": 1, "state=never_connected": 0, "no_position_since=2020-01-01T00:00:00Z": 1,
			"position_since=2020-01-01T00:00:00Z": 0, "near=39.1,-94.6": 0,
		} {
			var list client.CameraList
			require.NoError(t, json.Unmarshal([]byte(f.sendNodeRequest(t, outsideIndex, token, "GET /api/v1/cameras?"+query).body), &list))
			assert.Len(t, list.Cameras, expectedCount, query)
			assert.False(t, list.Partial)
		}
		for _, query := range []string{"state=live,", "near=91,0", "near=1", "near=1,2&sort=id"} {
			assert.Equal(t, http.StatusBadRequest, f.sendNodeRequest(t, outsideIndex, token, "GET /api/v1/cameras?"+query).status, query)
		}
	})
	t.Run("an invalid view is refused with the reason", func(t *testing.T) {
		for reason, view := range map[string]client.CameraView{
			"list.limit 201": {List: &client.CameraSearch{Limit: client.MaxViewPageSize + 1}},
			"list.offset -1": {List: &client.CameraSearch{Limit: 1, Offset: -1}},
			"list.state":     {List: &client.CameraSearch{Limit: 1, State: "asleep"}},
			"is not west":    {Area: &client.Area{South: 2, North: 1}},
			"1001 IDs":       {Cameras: make([]client.CameraID, client.MaxViewCameraCount+1)},
		} {
			var failure error
			for update, err := range dispatcher.FollowCameras(t.Context(), view) {
				require.False(t, update.Complete)
				failure = errors.Join(failure, err)
			}
			assert.ErrorContains(t, failure, reason)
		}
	})
	t.Run("a client leaves a node that hangs", func(t *testing.T) {
		config := f.ClientConfig()
		config.Addresses = []string{f.Nodes()[outsideIndex].BaseURL, f.Nodes()[(outsideIndex+1)%len(status.Nodes)].BaseURL}
		administrator, err := client.New(config)
		require.NoError(t, err)
		t.Cleanup(administrator.Close)
		moved := followView(t, administrator, client.CameraView{Cameras: []client.CameraID{key.ID}})
		moved.waitUntil(t, "the view is complete", func() bool { return moved.streamCount > 0 })
		require.NoError(t, f.Pause(outsideIndex))
		defer func() { require.NoError(t, f.Resume(outsideIndex)) }()
		pausedAt := client.NewTimestamp(time.Now())
		moved.waitUntil(t, "a later contact arrives", func() bool { return moved.cameras[key.ID].LastContact > pausedAt })
	})
	t.Run("the view ends with its user", func(t *testing.T) {
		waitUntil(t, "the user is deleted", func() bool {
			err := f.admin.DeleteUser(t.Context(), "dispatcher")
			return err == nil || apierror.HasCode(err, apierror.NotFound)
		})
		followed.waitUntil(t, "the view is refused", func() bool { return apierror.HasCode(followed.lastError, apierror.Unauthenticated) })
	})
}
