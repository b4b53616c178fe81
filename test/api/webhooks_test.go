package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/webhook/webhooktest"
)

// addWebhook returns a receiver that verifies each message with the reference library.
func (f fixture) addWebhook(t *testing.T, request client.NewWebhook) *webhooktest.Receiver {
	receiver := webhooktest.NewReceiver(t)
	request.URL, request.CACertificate = receiver.URL+"/hook?key=in-the-url", receiver.CACertificate
	secret, err := f.admin.AddWebhook(t.Context(), request)
	require.NoError(t, err)
	receiver.SetSecret(secret.Secret)
	return receiver
}

func raiseAlert(t *testing.T, apiClient *client.Client, camera client.CameraID, text string) client.Event {
	alert, err := apiClient.AddEvent(t.Context(), camera, client.NewEvent{Kind: client.EventAlert, Text: text})
	require.NoError(t, err)
	return alert
}

func hasText(text string) func(client.WebhookData) bool {
	return func(data client.WebhookData) bool { return data.Alert.Text == text }
}

func hasKind(kind client.AlarmKind) func(client.WebhookData) bool {
	return func(data client.WebhookData) bool { return data.Alarm.Kind == kind }
}

func TestWebhooksReportAlertsAndCamerasOfTheirGroups(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, localcluster.Options{}), t.Context()
	keys, err := f.admin.AddCameras(ctx, client.NewCamera{Name: "Unit 214", Group: "patrol", ExternalID: "CAD-214"}, client.NewCamera{Name: "Engine 1", Group: "fire"})
	require.NoError(t, err)
	raiseAlert(t, f.admin, keys[0].ID, "before the webhook")
	all := f.addWebhook(t, client.NewWebhook{Name: "dispatch"})
	fire := f.addWebhook(t, client.NewWebhook{Name: "fire", Groups: []string{"Fire"}, Events: []client.WebhookEventType{client.WebhookAlertRaised}})
	f.addWebhook(t, client.NewWebhook{Name: "broken"}).SetStatus(500)
	spool := t.TempDir()
	stopAgent := startAgent(t, keys[0].StreamKey, spool)
	f.waitForFootage(t, keys[0].ID)
	stopAgent()

	alert := raiseAlert(t, f.admin, keys[0].ID, "Shots fired")
	raised := all.WaitForMessage(client.WebhookAlertRaised, hasText("Shots fired"))
	assert.Equal(t, client.WebhookData{Camera: &client.WebhookCamera{ID: keys[0].ID, Name: "Unit 214", Group: "patrol", ExternalID: "CAD-214"}, Alert: &alert}, raised.Data)
	assert.Equal(t, "CAD-214", alert.CameraExternalID)
	require.NoError(t, f.admin.AcknowledgeAlert(ctx, keys[0].ID, alert.ID))
	assert.NotEmpty(t, all.WaitForMessage(client.WebhookAlertAcknowledged, hasText("Shots fired")).Data.Alert.AcknowledgedBy)

	rotated, err := f.admin.RotateWebhookSecret(ctx, "fire")
	require.NoError(t, err)
	raiseAlert(t, f.admin, keys[1].ID, "with the previous secret")
	fire.WaitForMessage(client.WebhookAlertRaised, hasText("with the previous secret"))
	fire.SetSecret(rotated.Secret)
	result, err := f.admin.TestWebhook(ctx, "fire")
	require.NoError(t, err)
	assert.True(t, result.Delivered, result.Error)

	offline := all.WaitForMessage(client.WebhookCameraOffline, nil)
	assert.Equal(t, "CAD-214", offline.Data.Camera.ExternalID)
	assert.GreaterOrEqual(t, offline.Timestamp.Sub(offline.Data.LastContact), 20*time.Second)
	startAgent(t, keys[0].StreamKey, spool)
	all.WaitForMessage(client.WebhookCameraOnline, nil)
	assert.Contains(t, all.WaitForMessage(client.WebhookAlarmRaised, hasKind(client.AlarmWebhookFailing)).Data.Alarm.Message, ": broken.")

	assert.Equal(t, []client.WebhookEventType{client.WebhookAlertRaised, client.WebhookTest}, fire.ListTypes(""))
	assert.Equal(t, []client.WebhookEventType{client.WebhookAlertRaised, client.WebhookAlertAcknowledged, client.WebhookAlertRaised}, all.ListTypes("alert."))
	assert.Equal(t, []client.WebhookEventType{client.WebhookCameraOffline, client.WebhookCameraOnline}, all.ListTypes("camera."))
	for _, path := range []string{"/api/v1/webhooks", "/api/v1/audit"} {
		body := f.sendRequest(t, f.Administrator.APIToken, "GET "+path).body
		assert.Contains(t, body, "dispatch")
		assert.NotContains(t, body, strings.TrimPrefix(rotated.Secret, "whsec_"))
		assert.Equal(t, path == "/api/v1/webhooks", strings.Contains(body, "in-the-url"), path)
	}
}

func TestWebhookEventsSurviveTheLossOfNodesAndARestartOfAll(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera, receiver := f.addPatrolCamera(t, "Unit 214"), f.addWebhook(t, client.NewWebhook{Name: "dispatch"})
	nodes, lastNode := f.Nodes(), f.newClient(t, 2, f.Administrator.APIToken)
	raiseAlert(t, lastNode, camera.ID, "first")
	receiver.WaitForMessage(client.WebhookAlertRaised, hasText("first"))

	receiver.SetStatus(503)
	raiseAlert(t, lastNode, camera.ID, "refused")
	waitUntil(t, "the failure is listed", func() bool {
		webhooks, err := lastNode.ListWebhooks(t.Context())
		return err == nil && webhooks[0].PendingCount > 0 && strings.Contains(webhooks[0].LastError, "status 503")
	})
	require.NoError(t, f.Kill(0))
	receiver.SetStatus(204)
	receiver.WaitForMessage(client.WebhookAlertRaised, hasText("refused"))
	assert.Contains(t, receiver.WaitForMessage(client.WebhookAlarmRaised, hasKind(client.AlarmNodeDown)).Data.Alarm.Message, nodes[0].Name)

	require.NoError(t, f.Kill(1))
	raiseAlert(t, lastNode, camera.ID, "without a quorum")
	receiver.WaitForMessage(client.WebhookAlertRaised, hasText("without a quorum"))
	receiver.WaitForMessage(client.WebhookAlarmRaised, hasKind(client.AlarmQuorumLost))

	receiver.SetStatus(503)
	raiseAlert(t, lastNode, camera.ID, "before the power failure")
	require.NoError(t, f.Kill(2))
	receiver.SetStatus(204)
	for index := range nodes {
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	receiver.WaitForMessage(client.WebhookAlertRaised, hasText("before the power failure"))
	receiver.WaitForMessage(client.WebhookAlarmCleared, hasKind(client.AlarmNodeDown))
	assert.Len(t, slices.DeleteFunc(receiver.ListMessages(), func(message webhooktest.Message) bool {
		return message.Type != client.WebhookAlertRaised || message.Data.Alert.Text != "first"
	}), 1, "a delivered message was repeated")
}

func TestWebhookAndExternalIDCommands(t *testing.T) {
	t.Parallel()
	f, receiver := newFixture(t, localcluster.Options{}), webhooktest.NewReceiver(t)
	w := f.newWorkstation(t)
	w.writeFile("receiver.pem", receiver.CACertificate)
	w.writeFile("fleet.csv", "name,external id\n214,CAD-214\n215,CAD-215\n")
	w.runCommand("camera add 214 --external-id old")
	w.requireFailure("camera add 215 --external-id old", `external_id "old" is already in use by camera "214"`)
	assert.Contains(t, strings.Join(strings.Fields(w.runCommand("camera import fleet.csv")), " "), "Given a new external ID: 1")
	w.waitForOutput("camera list --search cad-215", "external ID CAD-215")
	w.requireFailure("camera show external:old", `has the external ID "old"`)

	receiver.SetSecret(strings.TrimSpace(w.runCommand("webhook add dispatch --events alert.raised " + receiver.URL)))
	output, err := w.newCommand("webhook add upper --groups DEFAULT,fire --events camera.online " + receiver.URL).CombinedOutput()
	require.NoError(t, err)
	assert.Equal(t, []int{1, 1}, []int{strings.Count(string(output), "Warning"), strings.Count(string(output), `group "fire" has no cameras`)})
	w.requireFailure("webhook add Dispatch "+receiver.URL, "already exists")
	w.requireFailure("webhook test dispatch", "certificate")
	w.runCommand("event alert external:CAD-215 help")
	w.waitForOutput("webhook list", "retrying 1 0 0")
	w.runCommand("webhook set dispatch --receiver-ca-file receiver.pem")
	assert.Equal(t, "215", receiver.WaitForMessage(client.WebhookAlertRaised, nil).Data.Camera.Name)
	w.waitForOutput("event log --text cad-215", "help")
	receiver.SetSecret(strings.TrimSpace(w.runCommand("webhook rotate dispatch")))
	w.runCommand("webhook test dispatch")
	w.runCommand("webhook delete dispatch")
	w.requireFailure("webhook delete dispatch", "does not exist")
	for _, action := range []string{"add", "update", "rotate", "test", "delete"} {
		w.waitForOutput("audit --action webhook."+action, "dispatch")
	}
}
