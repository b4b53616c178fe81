// Package webhooktest has a receiver of webhooks for tests. It checks signatures with the reference library of Standard Webhooks.
package webhooktest

import (
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

// waitTimeout exceeds the longest backoff and the delays of the other index nodes.
const waitTimeout = 90 * time.Second

// Message is one that a Receiver has accepted.
type Message struct {
	client.WebhookMessage
	ID         string
	ReceivedAt time.Time
}

// Receiver is an HTTPS server on loopback. It fails the test on a message with a wrong signature, and is safe for concurrent use.
type Receiver struct {
	URL, CACertificate string
	t                  testing.TB

	mutex    sync.Mutex
	verifier *standardwebhooks.Webhook
	status   int
	// requestCount includes the requests that were refused.
	requestCount int
	messages     []Message
}

// NewReceiver returns a Receiver that refuses every message until SetSecret.
func NewReceiver(t testing.TB) *Receiver {
	r := &Receiver{t: t, status: http.StatusNoContent}
	server := httptest.NewTLSServer(http.HandlerFunc(r.receiveMessage))
	t.Cleanup(server.Close)
	r.URL, r.CACertificate = server.URL, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	return r
}

// SetSecret sets the secret with which every later message must be signed.
func (r *Receiver) SetSecret(secret string) {
	verifier, err := standardwebhooks.NewWebhook(secret)
	require.NoError(r.t, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verifier = verifier
}

// SetStatus sets the answer to later messages. Only 204 accepts them.
func (r *Receiver) SetStatus(status int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status = status
}

func (r *Receiver) receiveMessage(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.requestCount++; err != nil || r.verifier == nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	message := Message{ID: request.Header.Get(standardwebhooks.HeaderWebhookID), ReceivedAt: time.Now()}
	assert.NoError(r.t, r.verifier.Verify(body, request.Header))
	assert.NoError(r.t, json.Unmarshal(body, &message.WebhookMessage))
	if w.WriteHeader(r.status); r.status == http.StatusNoContent {
		r.messages = append(r.messages, message)
	}
}

// CountRequests returns the number of requests, accepted or not.
func (r *Receiver) CountRequests() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.requestCount
}

// ListMessages returns the accepted messages in their order, with any repetitions.
func (r *Receiver) ListMessages() []Message {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.messages)
}

// ListTypes returns the types with prefix of the accepted messages, in their order and without repetitions.
func (r *Receiver) ListTypes(prefix string) (types []client.WebhookEventType) {
	isListed := map[string]bool{}
	for _, message := range r.ListMessages() {
		if strings.HasPrefix(string(message.Type), prefix) && !isListed[message.ID] {
			types, isListed[message.ID] = append(types, message.Type), true
		}
	}
	return types
}

// WaitForMessage returns the first accepted message of eventType that meets condition, which may be nil.
func (r *Receiver) WaitForMessage(eventType client.WebhookEventType, condition func(client.WebhookData) bool) Message {
	r.t.Helper()
	for start := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		for _, message := range r.ListMessages() {
			if message.Type == eventType && (condition == nil || condition(message.Data)) {
				return message
			}
		}
		require.Less(r.t, time.Since(start), waitTimeout, "no matching %s among %v", eventType, r.ListTypes(""))
	}
}
