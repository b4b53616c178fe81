package api_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/wire"
)

const (
	firstPhone  = "the token of the first phone"
	secondPhone = "the token of the second phone"
)

var callerGatewayReport = client.GatewayReport{Endpoints: client.GatewayEndpoints{HTTPS: "https://video.example"}, NeedsCurrentState: true}

// callerFixture calls the API as a gateway does for callers' phones.
type callerFixture struct {
	fixture
	// gateways has a client of each node.
	gateways []*client.Client
}

func (f fixture) enrolCallerGateway(t *testing.T) callerFixture {
	const credential = "east/credential"
	added, err := f.admin.AddGateway(t.Context(), "east")
	require.NoError(t, err)
	token, err := wire.ParseEnrolmentToken(added.EnrolmentToken)
	require.NoError(t, err)
	digest := sha256.Sum256([]byte(credential))
	require.NoError(t, f.newClient(t, 0, "").EnrolGateway(t.Context(), client.GatewayEnrolment{Name: "east", Secret: token.Secret, CredentialDigest: digest[:]}))
	result := callerFixture{fixture: f}
	for index := range f.Nodes() {
		gateway := f.newClient(t, index, credential)
		_, err := gateway.ReportGateway(t.Context(), callerGatewayReport)
		require.NoError(t, err)
		result.gateways = append(result.gateways, gateway)
	}
	return result
}

func (f callerFixture) relayRequest(t *testing.T, nodeIndex int, link client.CallerLink, action client.PhoneAction, phone string) client.PhoneResponse {
	_, token, _ := strings.Cut(link.URL, "#")
	response, err := f.gateways[nodeIndex].RelayPhoneRequest(t.Context(), client.PhoneRequest{Action: action, Link: token, Phone: phone, Address: "192.0.2.7"})
	assert.NoError(t, err)
	return response
}

// isSecretAssigned reports whether a gateway would accept a push with secret.
func (f callerFixture) isSecretAssigned(t *testing.T, secret string) bool {
	assignment, err := f.gateways[0].ReportGateway(t.Context(), callerGatewayReport)
	require.NoError(t, err)
	digest := wire.PushSecret(secret).ComputeDigest()
	return slices.ContainsFunc(assignment.Cameras, func(camera client.AssignedCamera) bool { return slices.Equal(camera.SecretDigest, digest[:]) })
}

func createCallerLink(t *testing.T, dispatcher *client.Client, request client.CallerLinkRequest) client.CallerLink {
	link, err := dispatcher.CreateCallerLink(t.Context(), request)
	require.NoError(t, err)
	return link
}

func TestCallerLinks(t *testing.T) {
	t.Parallel()
	cluster := newFixture(t, localcluster.Options{})
	_, err := cluster.admin.CreateCallerLink(t.Context(), client.CallerLinkRequest{})
	require.ErrorContains(t, err, "needs a gateway")
	f := cluster.enrolCallerGateway(t)
	dispatcher := f.newClient(t, 1, f.addUser(t, "desk", viewer, "*"))

	t.Run("of phones that claim a link at once, one gets it", func(t *testing.T) {
		link := createCallerLink(t, dispatcher, client.CallerLinkRequest{Label: "Main St"})
		assert.Equal(t, fmt.Sprintf("Caller %d Main St", link.Camera), link.Name)
		assert.Equal(t, client.PhoneResponse{State: client.LinkOpen}, f.relayRequest(t, 2, link, client.PhoneRead, secondPhone))
		responses := make([]client.PhoneResponse, 9)
		var claims sync.WaitGroup
		for index := range responses {
			claims.Go(func() {
				responses[index] = f.relayRequest(t, index%3, link, client.PhoneClaim, fmt.Sprint(firstPhone, index))
			})
		}
		claims.Wait()
		winner := slices.IndexFunc(responses, func(response client.PhoneResponse) bool { return response.State == client.LinkOpen })
		require.NotEqual(t, -1, winner)
		for index, response := range responses {
			if index != winner {
				assert.Equal(t, client.PhoneResponse{State: client.LinkTaken}, response)
			}
		}
		assert.Equal(t, responses[winner], f.relayRequest(t, 0, link, client.PhoneClaim, fmt.Sprint(firstPhone, winner)))
		assert.Equal(t, client.LinkTaken, f.relayRequest(t, 0, link, client.PhoneEnd, secondPhone).State)
		assert.True(t, f.isSecretAssigned(t, responses[winner].PushSecret))
		assert.False(t, f.isSecretAssigned(t, link.URL[strings.LastIndex(link.URL, "-")+1:]), "the link itself pushes nothing")
		waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "desk", Action: "caller.link", Text: link.Name})
		waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "the caller", Action: "caller.consent", Text: "192.0.2.7"})
	})

	for actor, endLink := range map[string]func(*testing.T, client.CallerLink){
		"desk": func(t *testing.T, link client.CallerLink) {
			for range 2 {
				camera, err := dispatcher.EndCallerLink(t.Context(), link.Camera)
				require.NoError(t, err)
				assert.Equal(t, client.CameraEnded, camera.State)
			}
		},
		"the caller": func(t *testing.T, link client.CallerLink) { f.relayRequest(t, 2, link, client.PhoneEnd, firstPhone) },
		"the cluster": func(t *testing.T, link client.CallerLink) {
			require.NoError(t, f.admin.RevokeCameras(t.Context(), link.Camera))
		},
	} {
		t.Run("a link that "+actor+" ends pushes no more, and leaves the list", func(t *testing.T) {
			link := createCallerLink(t, dispatcher, client.CallerLinkRequest{})
			secret := f.relayRequest(t, 0, link, client.PhoneClaim, firstPhone).PushSecret
			endLink(t, link)
			assert.False(t, f.isSecretAssigned(t, secret))
			assert.Equal(t, client.PhoneResponse{State: client.LinkEnded}, f.relayRequest(t, 0, link, client.PhoneClaim, firstPhone))
			waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: actor, Action: "caller.end", Text: link.Name})
			isListed := func(query string) bool {
				return strings.Contains(f.sendRequest(t, f.Administrator.APIToken, "GET /api/v1/cameras"+query).body, `"`+link.Name+`"`)
			}
			waitUntil(t, "only a search lists the camera", func() bool { return !isListed("") && isListed("?state=ended") && isListed("?search=caller") })
		})
	}

	t.Run("a link expires", func(t *testing.T) {
		link := createCallerLink(t, dispatcher, client.CallerLinkRequest{LifetimeSeconds: 3})
		secret := f.relayRequest(t, 0, link, client.PhoneClaim, firstPhone).PushSecret
		waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "caller.end", Text: "expired"})
		waitUntil(t, "the secret is withdrawn", func() bool { return !f.isSecretAssigned(t, secret) })
		assert.Equal(t, client.PhoneResponse{State: client.LinkExpired}, f.relayRequest(t, 0, link, client.PhoneClaim, firstPhone))
	})

	t.Run("a wrong link is invalid", func(t *testing.T) {
		link := createCallerLink(t, dispatcher, client.CallerLinkRequest{})
		for _, url := range []string{link.URL[:len(link.URL)-1], "#", "#999999-A", fmt.Sprintf("#%d-", f.addPatrolCamera(t, "Unit 1").ID)} {
			assert.Equal(t, client.PhoneResponse{State: client.LinkInvalid}, f.relayRequest(t, 0, client.CallerLink{URL: url}, client.PhoneClaim, firstPhone), url)
		}
		assert.Equal(t, client.LinkInvalid, f.relayRequest(t, 0, link, client.PhoneClaim, "").State)
	})

	t.Run("a link stays within the account's groups", func(t *testing.T) {
		token := f.addUser(t, "fire-desk", viewer, "fire")
		fireDesk := f.newClient(t, 0, token)
		assert.Equal(t, "fire", createCallerLink(t, fireDesk, client.CallerLinkRequest{}).Group)
		_, err := fireDesk.CreateCallerLink(t.Context(), client.CallerLinkRequest{Group: "patrol"})
		requireCode(t, apierror.Forbidden, err)
		_, err = fireDesk.EndCallerLink(t.Context(), createCallerLink(t, dispatcher, client.CallerLinkRequest{}).Camera)
		requireCode(t, apierror.NotFound, err)
		assert.Equal(t, http.StatusBadRequest, f.sendRequest(t, token, `POST /api/v1/caller-links {"lifetime_s":86401}`).status)
	})

	t.Run("the commands create and end a link", func(t *testing.T) {
		w := f.newWorkstation(t)
		assert.Regexp(t, `(?s)Caller \d+ 4711.*fire.*https://video.example/call/#\d+-\w{26}`, w.runCommand("caller link 4711 --group fire --expires-in 10m"))
		link := createCallerLink(t, dispatcher, client.CallerLinkRequest{})
		assert.Contains(t, w.runCommand(fmt.Sprint("caller end id:", link.Camera)), "Ended the link of "+link.Name)
		w.waitForOutput("camera list --state ended", link.Name)
	})
}
