package webhook

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/webhook/webhooktest"
)

// Validation opens no connection.
func TestInvalidWebhookIsRefusedWithItsCause(t *testing.T) {
	const url = "https://dispatch.example/"
	certificate := webhooktest.NewReceiver(t).CACertificate
	for expected, request := range map[string]client.NewWebhook{
		"must be 1 to 64":       {Name: "a/b", URL: url},
		"not an http or https":  {Name: "a", URL: "dispatch.example"},
		"at most 2048 bytes":    {Name: "a", URL: url + strings.Repeat("a", maxURLSize)},
		"must use https":        {Name: "a", URL: "http://dispatch.example/"},
		"user name or password": {Name: "a", URL: "https://a:b@dispatch.example/"},
		"has port 70000":        {Name: "a", URL: "https://dispatch.example:70000/"},
		"link-local":            {Name: "a", URL: "https://[fe80::7]/"},
		`events has "alert"`:    {Name: "a", URL: url, Events: []client.WebhookEventType{"alert"}},
		"contains a comma":      {Name: "a", URL: url, Groups: []string{"a,b"}},
		"in PEM":                {Name: "a", URL: url, CACertificate: "text"},
		"only certificates":     {Name: "a", URL: url, CACertificate: certificate + "-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n"},
	} {
		_, err := parseWebhook(request)
		assert.ErrorContains(t, err, expected)
		assert.True(t, apierror.HasCode(err, apierror.Invalid), expected)
	}
	parsed, err := parseWebhook(client.NewWebhook{Name: "CAD", URL: "http://127.0.0.1/", Groups: []string{"Fire", "*"}, CACertificate: certificate})
	require.NoError(t, err)
	assert.Equal(t, []any{"cad", []string{"*"}, client.ListWebhookEventTypes()}, []any{parsed.Name, parsed.Groups, parsed.Events})
	assert.True(t, isForbiddenAddress(netip.MustParseAddr("::ffff:224.0.0.7")))
}

func FuzzValidateTarget(f *testing.F) {
	f.Add("https://dispatch.example:8443/a?b", "")
	f.Fuzz(func(t *testing.T, url, certificate string) {
		if validateTarget(url, certificate) == nil {
			_, err := http.NewRequest(http.MethodPost, url, nil)
			require.NoError(t, err)
		}
	})
}

func sendTestMessage(t *testing.T, webhook client.NewWebhook) error {
	target := newSender(webhook)
	defer target.transport.CloseIdleConnections()
	return target.sendMessage(t.Context(), [][]byte{[]byte("other"), []byte("key")}, eventID{}, []byte("{}"), time.Now())
}

func TestMessageNeedsATrustedCertificateAndVerifiesWithEitherKey(t *testing.T) {
	receiver := webhooktest.NewReceiver(t)
	assert.ErrorContains(t, sendTestMessage(t, client.NewWebhook{URL: receiver.URL}), "certificate")
	for _, secret := range []string{"whsec_a2V5", "whsec_b3RoZXI="} {
		receiver.SetSecret(secret)
		assert.NoError(t, sendTestMessage(t, client.NewWebhook{URL: receiver.URL, CACertificate: receiver.CACertificate}))
	}
	assert.Len(t, receiver.ListMessages(), 2)
}

func TestErrorHasNoTextOfTheReceiverAndNoRedirectIsFollowed(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1); r.URL.Path == "/redirect" {
			http.Redirect(w, r, "/private", http.StatusTemporaryRedirect)
		} else if connection, _, err := http.NewResponseController(w).Hijack(); assert.NoError(t, err) {
			_, _ = connection.Write([]byte("private banner\r\n\r\n"))
			assert.NoError(t, connection.Close())
		}
	}))
	defer server.Close()
	assert.EqualError(t, sendTestMessage(t, client.NewWebhook{URL: server.URL + "/redirect"}), "the receiver answered with status 307")
	assert.EqualError(t, sendTestMessage(t, client.NewWebhook{URL: server.URL + "/private"}), "the receiver's answer is not HTTP")
	assert.EqualValues(t, 2, requestCount.Load())
}
