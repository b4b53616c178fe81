package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/webhook/webhooktest"
)

const (
	anonymous     client.Role = ""
	viewer                    = client.RoleViewer
	supervisor                = client.RoleSupervisor
	administrator             = client.RoleAdministrator
)

// routeCases states each route's access rule independently of the server's route table.
var routeCases = []struct {
	pattern string
	// input is a query, or a space and a body.
	input string
	role  client.Role
	// allowedStatus is the answer to that role and above on all groups, and outsiderStatus the answer
	// to an administrator of a group that has no camera.
	allowedStatus, outsiderStatus int
}{
	{"GET /livez", "", anonymous, 200, 200},
	{"GET /readyz", "", anonymous, 200, 200},
	{"GET /api/v1/sign-in-methods", "", anonymous, 200, 200},
	{"POST /api/v1/session", ` {"username":"viewer","password":"PASSWORD"}`, anonymous, 200, 200},
	{"GET /api/v1/oidc/start", "", anonymous, 303, 303},
	{"GET /api/v1/oidc/callback", "?code=a&state=b", anonymous, 303, 303},

	{"GET /metrics", "", viewer, 200, 200},
	{"GET /api/v1/alarms", "", viewer, 200, 200},
	{"GET /api/v1/parse/time", "?input=9am&zone=America/Chicago", viewer, 200, 200},
	{"GET /api/v1/parse/budget", "?input=50GB", viewer, 200, 200},
	{"GET /api/v1/parse/retention", "?input=2w", viewer, 200, 200},
	{"GET /api/v1/cameras/{id}/modems", "", viewer, 200, 404},
	{"GET /api/v1/modem-usage", "", viewer, 200, 200},
	{"POST /api/v1/cameras/{id}/events", ` {"kind":"bookmark"}`, viewer, 200, 404},
	{"GET /api/v1/events", "?camera=1", viewer, 200, 404},
	{"GET /api/v1/cameras/{id}/events", "?PERIOD", viewer, 200, 404},
	{"DELETE /api/v1/cameras/{id}/replay-view", "?player=1", viewer, 204, 404},
	{"GET /api/v1/alerts", "", viewer, 200, 200},
	{"POST /api/v1/cameras/{id}/events/{event}/acknowledge", "", viewer, 204, 404},
	{"GET /api/v1/status", "", viewer, 200, 200},
	{"GET /api/v1/session", "", viewer, 200, 200},
	{"POST /api/v1/session/extension", "", viewer, 400, 400},
	{"PUT /api/v1/session/password", ` {"current_password":"PASSWORD","new_password":"PASSWORD"}`, viewer, 200, 200},
	{"DELETE /api/v1/session", "", viewer, 204, 204},
	{"POST /api/v1/sign-in-links", ` {"lifetime_s":60}`, viewer, 400, 400}, // A session is not an API token.
	{"POST /api/v1/download-links", ` {"path":"/api/v1/audit.csv"}`, viewer, 200, 200},
	{"GET /api/v1/cameras", "", viewer, 200, 200},
	{"GET /api/v1/groups", "", viewer, 200, 200},
	{"GET /api/v1/live", "", viewer, 426, 426},               // The request is not a WebSocket upgrade.
	{"POST /api/v1/cameras/{id}/whep", "", viewer, 409, 404}, // The node has no WebRTC port.
	{"PATCH /api/v1/whep-sessions/{session}", "", viewer, 204, 204},
	{"DELETE /api/v1/whep-sessions/{session}", "", viewer, 404, 404},
	{"GET /api/v1/cameras/{id}/thumbnail", "?time=2027-01-01T00:00:00Z", viewer, 200, 404},
	{"POST /api/v1/cameras/{id}/snapshots", ` {"time":"2027-01-01T00:00:00Z","sha256":"` + strings.Repeat("0", 64) + `"}`, viewer, 204, 404},
	{"POST /api/v1/layouts", ` {"name":"Day","cameras":[1]}`, viewer, 204, 404},
	{"GET /api/v1/layouts", "", viewer, 200, 200},
	{"DELETE /api/v1/layouts", "?name=day", viewer, 204, 404},
	{"GET /api/v1/camera-view", "", viewer, 426, 426},
	{"GET /api/v1/cameras/{id}/talk", "", client.RoleDispatcher, 426, 404},
	{"GET /api/v1/cameras/{id}", "", viewer, 200, 404},
	{"GET /api/v1/cameras/{id}/timeline", "?PERIOD", viewer, 200, 404},
	{"GET /api/v1/cameras/{id}/replay", "?PERIOD", viewer, 200, 404},
	{"GET /api/v1/cameras/{id}/positions", "?PERIOD", viewer, 200, 404},
	{"GET /api/v1/map", "", viewer, 200, 200},
	{"GET /api/v1/map/tile", "?z=0&x=0&y=0", viewer, 404, 404},
	{"GET /api/v1/map/places", "?address=Main", viewer, 404, 404},
	{"GET /api/v1/positions", "", viewer, 200, 200},
	{"GET /api/v1/positions/extent", "", viewer, 200, 200},
	{"GET /api/v1/positions/search", "?bbox=0,0,1,1&PERIOD", viewer, 200, 200},
	{"GET /api/v1/cameras/{id}/upload", "", viewer, 200, 404},
	{"POST /api/v1/cameras/{id}/footage-requests", ` {"start":"2020-01-01T00:00:00Z","end":"2020-01-01T00:01:00Z"}`, viewer, 200, 404},
	{"GET /api/v1/footage-requests", "?camera=1", viewer, 200, 404},
	{"GET /api/v1/cameras/{id}/footage-requests/{request}", "", viewer, 404, 404},    // There is no such request.
	{"DELETE /api/v1/cameras/{id}/footage-requests/{request}", "", viewer, 404, 404}, // There is no such request.
	{"GET /api/v1/export-key", "", viewer, 200, 200},

	{"POST /api/v1/guest-session", ` {"secret":"fcl1.a.b"}`, anonymous, 401, 401},
	{"GET /api/v1/guest-session", "", viewer, 400, 400},                                                        // An account is no guest.
	{"POST /api/v1/share-links", ` {"cameras":[1],"expires_at":"2020-01-01T00:00:00Z"}`, supervisor, 400, 404}, // That time has passed.
	{"GET /api/v1/share-links", "?camera=1", supervisor, 200, 404},
	{"DELETE /api/v1/share-links/{link}", "", supervisor, 404, 404}, // There is no such link.
	{"POST /api/v1/origins", ` {"origin":"https://cad.example"}`, administrator, 200, 403},
	{"GET /api/v1/origins", "", administrator, 200, 200},
	{"DELETE /api/v1/origins", "?origin=https://cad.example", administrator, 204, 403},

	{"GET /api/v1/export", "?camera=1&PERIOD", supervisor, 200, 404},
	{"POST /api/v1/holds", ` {"case_number":"1","cameras":[1],"start":"2027-01-01T00:00:00Z","end":"2027-01-02T00:00:00Z"}`, supervisor,
		200, 404},
	{"GET /api/v1/holds", "", supervisor, 200, 200},
	{"DELETE /api/v1/holds/{hold}", "", supervisor, 204, 404},
	{"POST /api/v1/cameras/revoke", ` {"cameras":[2]}`, supervisor, 200, 404},
	{"POST /api/v1/cameras/{id}/approve-device", "", supervisor, 409, 404},  // There is none to approve.
	{"POST /api/v1/cameras/{id}/approve-footage", "", supervisor, 409, 404}, // There is none to approve.

	{"POST /api/v1/cameras", ` {"cameras":[{"name":"Added"}]}`, administrator, 200, 400},
	{"POST /api/v1/cameras/import", " name\nImported", administrator, 200, 400},
	{"PATCH /api/v1/cameras/{id}", ` {"name":"Unit 1 front"}`, administrator, 200, 404},
	{"POST /api/v1/cameras/reissue-keys", ` {"cameras":[1]}`, administrator, 200, 404},
	{"POST /api/v1/cameras/move", ` {"cameras":[1],"group":"patrol"}`, administrator, 204, 404},
	{"POST /api/v1/cameras/delete", ` {"cameras":[2]}`, administrator, 204, 404},
	{"POST /api/v1/cameras/{id}/rotate", "", administrator, 200, 404},
	{"GET /api/v1/cameras/{id}/agent-log", "", administrator, 409, 404}, // No device has its new key.
	{"POST /api/v1/agents/reports", ` {"cameras":[1]}`, administrator, 200, 404},
	{"POST /api/v1/agents/rotate-keys", ` {"cameras":[1]}`, administrator, 200, 404},
	{"POST /api/v1/gateway-cameras", ` {"name":"Pulled","url":"rtsp://192.0.2.1/"}`, administrator, 200, 403},
	{"PATCH /api/v1/cameras/{id}/source", ` {"remove_position":true}`, administrator, 409, 404}, // It has its own agent.
	{"GET /api/v1/gateways", "", administrator, 200, 200},
	{"POST /api/v1/gateways", ` {"name":"target"}`, administrator, 200, 403},
	{"DELETE /api/v1/gateways/{gateway}", "", administrator, 200, 403},
	{"GET /api/v1/releases", "", administrator, 200, 403},
	{"POST /api/v1/releases", " {}", administrator, 400, 403},
	{"DELETE /api/v1/releases/{version}", "", administrator, 404, 403},
	{"GET /api/v1/rollouts", "", administrator, 200, 403},
	{"POST /api/v1/rollouts", ` {"version":"9.0.0","all":true}`, administrator, 404, 403},
	{"GET /api/v1/rollouts/{rollout}/cameras", "", administrator, 404, 403},
	{"POST /api/v1/rollouts/{rollout}/pause", "", administrator, 404, 403},
	{"POST /api/v1/rollouts/{rollout}/resume", " {}", administrator, 404, 403},
	{"POST /api/v1/rollouts/{rollout}/advance", "", administrator, 404, 403},
	{"POST /api/v1/rollouts/{rollout}/cancel", "", administrator, 404, 403},
	{"POST /api/v1/webhooks", ` {"name":"target","url":"RECEIVER","events":["camera.online"]}`, administrator, 200, 403},
	{"GET /api/v1/webhooks", "", administrator, 200, 403},
	{"PATCH /api/v1/webhooks/{webhook}", ` {"url":"RECEIVER"}`, administrator, 204, 403},
	{"POST /api/v1/webhooks/{webhook}/rotate", "", administrator, 200, 403},
	{"POST /api/v1/webhooks/{webhook}/test", "", administrator, 200, 403},
	{"DELETE /api/v1/webhooks/{webhook}", "", administrator, 204, 403},
	{"POST /api/v1/caller-links", " {}", viewer, 409, 409},
	{"POST /api/v1/cameras/{id}/end-link", "", viewer, 409, 404},
	// No account may call the routes of gateways.
	{"POST /api/v1/gateway/phone-requests", " {}", anonymous, 401, 401},
	{"POST /api/v1/gateway/enrolment", ` {"name":"target","secret":"a","credential_digest":"` + strings.Repeat("A", 43) + `="}`, anonymous, 401, 401},
	{"POST /api/v1/gateway/reports", " {}", anonymous, 401, 401},
	{"POST /api/v1/gateway/claims", " {}", anonymous, 401, 401},
	{"GET /api/v1/restore", "", administrator, 200, 403},
	{"POST /api/v1/restore/promote", "", administrator, 409, 403}, // The cluster is not quarantined.
	{"DELETE /api/v1/restore/unapplied-changes", "", administrator, 204, 403},
	{"POST /api/v1/retention/confirm", "", administrator, 204, 403},
	{"PUT /api/v1/groups/{group}/retention", `?confirm_deletion=true {"retention_s":86400}`, administrator, 204, 404},
	{"GET /api/v1/cameras/{id}/settings", "", administrator, 200, 404},
	{"POST /api/v1/agents/settings", ` {"cameras":[1],"set":{"max_bitrate_kbps":"2000"}}`, administrator, 200, 404},
	{"PUT /api/v1/groups/{group}/upload", ` {"policy":"continuous"}`, administrator, 204, 404},
	{"PUT /api/v1/cameras/{id}/upload", ` {"policy":"continuous"}`, administrator, 204, 404},
	{"POST /api/v1/archive/compare", "", administrator, 400, 403},   // There is no archive.
	{"POST /api/v1/archive/take-over", "", administrator, 409, 403}, // It is not confirmed.
	{"POST /api/v1/users", ` {"name":"new","role":"viewer","groups":["*"],"password":"PASSWORD"}`, administrator, 200, 403},
	{"GET /api/v1/users", "", administrator, 200, 200},
	{"PATCH /api/v1/users/{account}", ` {"disabled":true}`, administrator, 200, 404},
	{"DELETE /api/v1/users/{account}", "", administrator, 204, 404},
	{"POST /api/v1/tokens", ` {"name":"new","role":"viewer","groups":["*"]}`, administrator, 200, 403},
	{"GET /api/v1/tokens", "", administrator, 200, 200},
	{"DELETE /api/v1/tokens/{account}", "", administrator, 204, 404},
	{"GET /api/v1/audit", "?limit=10000", administrator, 200, 200},
	{"GET /api/v1/audit.csv", "", administrator, 200, 200},
	{"GET /debug/pprof/{profile}", "", administrator, 200, 403},
	{"PUT /api/v1/nodes/{node}/draining", ` {"draining":false}`, administrator, 204, 403},
	{"PUT /api/v1/failure-domains/{domain}/draining", ` {"draining":false}`, administrator, 404, 403}, // No node declares a domain.
	{"DELETE /api/v1/nodes/{node}", "", administrator, 409, 403},                                      // The node is not drained.
}

func TestRouteCasesCoverTheOpenAPIDocument(t *testing.T) {
	t.Parallel()
	var document struct{ Paths map[string]map[string]any }
	require.NoError(t, yaml.Unmarshal([]byte(readDocument(t, "openapi.yaml")), &document))
	var documented, tested []string
	for path, operations := range document.Paths {
		for method := range operations {
			documented = append(documented, strings.ToUpper(method)+" "+path)
		}
	}
	for _, route := range routeCases {
		tested = append(tested, route.pattern)
	}
	require.ElementsMatch(t, documented, tested)
}

func TestEveryRouteWithEveryRole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	startAgent(t, f.addPatrolCamera(t, "Unit 1").StreamKey, t.TempDir())
	f.addPatrolCamera(t, "Unit 2")
	f.addUser(t, "target", viewer, "patrol")
	_, err := f.admin.CreateToken(t.Context(),
		client.NewToken{Identity: client.Identity{Name: "target", Role: viewer, Groups: []string{"patrol"}}})
	require.NoError(t, err)
	period, receiver := f.waitForFootage(t, 1), webhooktest.NewReceiver(t)

	ranks := []client.Role{anonymous, viewer, client.RoleDispatcher, supervisor, administrator}
	for _, caller := range []struct {
		name  string
		role  client.Role
		group string
	}{{"viewer", viewer, "*"}, {"", anonymous, ""}, {"dispatcher", client.RoleDispatcher, "*"}, {"supervisor", supervisor, "*"},
		{"outsider", administrator, "fire"}, {"administrator", administrator, "*"}} {
		token := ""
		if caller.role != anonymous {
			token = f.addUser(t, caller.name, caller.role, caller.group)
		}
		hold, err := f.admin.AddHold(t.Context(), client.NewHold{CaseNumber: "1", Cameras: []client.CameraID{1}, TimeRange: period})
		require.NoError(t, err)
		alert, err := f.admin.AddEvent(t.Context(), 1, client.NewEvent{Kind: client.EventAlert})
		require.NoError(t, err)
		values := strings.NewReplacer("{event}", alert.ID,
			"{id}", "1", "{hold}", hold.ID, "{request}", "0", "{group}", "patrol", "{account}", "target", "{gateway}", "target", "{webhook}", "target", "RECEIVER", receiver.URL, "{profile}", "heap",
			"{node}", f.Nodes()[2].Name, "PASSWORD", testPassword, "PERIOD", "start="+period.Start.String()+"&end="+period.End.String())

		for _, route := range routeCases {
			expected := route.allowedStatus
			switch {
			case caller.role == anonymous && route.role != anonymous:
				expected = http.StatusUnauthorized
			case slices.Index(ranks, caller.role) < slices.Index(ranks, route.role):
				expected = http.StatusForbidden
			case caller.name == "outsider":
				expected = route.outsiderStatus
			}
			var response rawResponse
			if route.pattern == "GET /readyz" { // It returns 503 while a busy host makes the node degraded.
				response = f.sendAvailableRequest(t, token, route.pattern)
			} else {
				response = f.sendRequest(t, token, values.Replace(route.pattern+route.input))
			}
			assert.Equal(t, expected, response.status, "%s as %q: %.200s", route.pattern, caller.name, response.body)
			if caller.name == "outsider" && response.status == http.StatusOK {
				assert.NotRegexp(t, "Unit 1|patrol", response.body, "%s shows another group", route.pattern)
			}
			if token != "" && f.sendRequest(t, token, "GET /api/v1/session").status == http.StatusUnauthorized {
				assert.Contains(t, []string{"PUT /api/v1/session/password", "DELETE /api/v1/session"}, route.pattern)
				token = f.signIn(t, caller.name)
			}
		}
	}
}
