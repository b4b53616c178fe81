package health

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/directory"
)

func TestOfflineCamerasAndFailingWebhooksAreShownOnlyToThoseWhoMaySeeThem(t *testing.T) {
	overview := &directory.Overview{Outages: map[string]int{"fire": 1, "patrol": 120}, FailingWebhooks: []string{"dispatch"}}
	const prefix = "Many cameras went offline within a minute. Still offline: "
	assert.Equal(t, alarmList{
		{Kind: client.AlarmCamerasOffline, Message: prefix + "121 cameras, in patrol (120), fire (1)."},
		{Kind: client.AlarmWebhookFailing, Message: `Events are not reaching these webhooks: dispatch. "fieldcam webhook list" shows why.`},
	}, listOverviewAlarms(overview, FullAccess))
	assert.Equal(t, alarmList{{Kind: client.AlarmCamerasOffline, Message: prefix + "1 camera, in fire (1)."}},
		listOverviewAlarms(overview, auth.Grant{Role: auth.RoleAdministrator, Groups: []string{"fire"}}))
	assert.Empty(t, listOverviewAlarms(overview, auth.Grant{Role: auth.RoleViewer, Groups: []string{"narcotics"}}))
}
