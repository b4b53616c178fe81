package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

// A burst of commits makes the nodes poll for changes at intervals, so each node but one learns of a camera after its addition returns.
func TestNewCameraCanBeWatchedAtOnceOnEveryNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	var viewers []*client.Viewer
	for index := range f.Nodes() {
		viewer := f.newClient(t, index, f.Administrator.APIToken).NewViewer(client.ViewerConfig{})
		t.Cleanup(viewer.Close)
		viewers = append(viewers, viewer)
	}
	var subscriptions []*client.Subscription
	for index := range 100 {
		camera := f.addPatrolCamera(t, fmt.Sprint("Unit ", index)).ID
		for _, viewer := range viewers {
			subscriptions = append(subscriptions, viewer.Subscribe(camera, func(*client.LiveFrame) {}))
		}
	}
	for _, subscription := range subscriptions {
		waitUntil(t, "the node has answered", func() bool { return subscription.Err() != nil || subscription.Mark() == client.MarkOffline })
		require.NoError(t, subscription.Err())
	}
}
