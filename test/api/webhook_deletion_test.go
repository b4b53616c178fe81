package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestNodeThatWasPausedSendsNothingToADeletedWebhook(t *testing.T) {
	t.Parallel()
	f, alerts := newFixture(t, localcluster.Options{}), []client.WebhookEventType{client.WebhookAlertRaised}
	camera, lastNode := f.addPatrolCamera(t, "Unit 214"), f.newClient(t, 2, f.Administrator.APIToken)
	deleted := f.addWebhook(t, client.NewWebhook{Name: "deleted", Events: alerts})
	deleted.SetStatus(503)
	raiseAlert(t, lastNode, camera.ID, "pending")
	waitUntil(t, "the first node has failed", func() bool {
		webhooks, err := lastNode.ListWebhooks(t.Context())
		return err == nil && strings.Contains(webhooks[0].LastError, f.Nodes()[0].Name)
	})
	require.NoError(t, f.Pause(0))
	waitUntil(t, "the webhook is deleted", func() bool {
		_ = lastNode.DeleteWebhook(t.Context(), "deleted") // It can time out during an election.
		webhooks, err := lastNode.ListWebhooks(t.Context())
		return err == nil && len(webhooks) == 0
	})
	time.Sleep(5 * time.Second) // The repetition becomes due on the paused node, and the requests of the others end.
	requestCount := deleted.CountRequests()
	require.NoError(t, f.Resume(0))

	firstNode := f.newClient(t, 0, f.Administrator.APIToken)
	waitUntil(t, "the first node is back", func() bool {
		_, err := firstNode.RotateWebhookSecret(t.Context(), "deleted")
		return err != nil && strings.Contains(err.Error(), "does not exist")
	})
	later := f.addWebhook(t, client.NewWebhook{Name: "later", Events: alerts})
	raiseAlert(t, firstNode, camera.ID, "later")
	later.WaitForMessage(client.WebhookAlertRaised, hasText("later"))
	assert.Equal(t, requestCount, deleted.CountRequests())
}
