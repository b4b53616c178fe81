package gateway_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

// claimCallerLink returns a new link that a phone has claimed, and the URL to which that may push.
func (f *fixture) claimCallerLink(gateway *localcluster.Gateway, lifetimeSeconds int) (link client.CallerLink, pushURL string) {
	t := f.t
	_, err := f.getClip()
	require.NoError(t, err)
	link, err = f.admin.CreateCallerLink(t.Context(), client.CallerLinkRequest{LifetimeSeconds: lifetimeSeconds})
	require.NoError(t, err)
	_, fragment, _ := strings.Cut(link.URL, "#")
	body, err := json.Marshal(client.PhoneRequest{Action: "claim", Link: fragment, Phone: strings.Repeat("a", 32)})
	require.NoError(t, err)
	phone := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	response, err := phone.Post("https://"+gateway.Settings.HTTPSListen+"/call/link", "application/json", bytes.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	var claimed client.PhoneResponse
	require.NoError(t, json.NewDecoder(response.Body).Decode(&claimed))
	return link, "rtmp://balancer/live/" + claimed.PushSecret
}

func TestCallerLinkExpiresWhileNoNodeAnswers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway := f.startGateway("only")
	link, pushURL := f.claimCallerLink(gateway, 20)
	ended := f.startEncoder(pushURL, gateway)
	f.waitForHolder(client.CameraKey{ID: link.Camera, Name: link.Name}, gateway)

	for index := range 3 {
		require.NoError(t, f.Kill(index))
	}
	waitForEnd(t, "the call", ended)
	require.False(t, time.Now().Before(link.ExpiresAt.Time()), "the call ended before expires_at")
	waitForEnd(t, "a push after the expiry", f.startEncoder(pushURL, gateway))
	require.Equal(t, 1, countInLog(gateway, "link has expired"), "expected a refusal of the second push before it is captured")
}
