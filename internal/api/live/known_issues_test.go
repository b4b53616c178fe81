//go:build knownissues

package live_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/fanout/fanouttest"
)

// A viewer of an earlier release has no standby connection, and moves only for a redirect or to a node with a quorum.
func TestKnownIssueEarlierViewerIsRedirectedFromACutOffSiteWithoutAQuorum(t *testing.T) {
	fanouttest.RunSites(t, 64<<20, withFixture(func(t *testing.T, f *fixture) {
		f.startCamera(1)
		conn := f.sendRequests(protocol.NameV1, `{"type":"subscribe","subscription":1,"camera":1}`)
		time.AfterFunc(3*time.Second, func() {
			for node := range f.lacksQuorum {
				f.lacksQuorum[node].Store(true)
			}
			f.SetLinks(fanouttest.LinkDown, 1, 2, 3, 5, 6)
			f.SetLinks(fanouttest.LinkDown, 4, 2, 3, 5, 6)
		})
		time.AfterFunc(15*time.Second, func() { _ = conn.CloseNow() })
		var isRedirected bool
		_ = protocol.ReadRecords(websocket.NetConn(t.Context(), conn, websocket.MessageBinary), func(recordType protocol.RecordType, body []byte) error {
			if recordType == protocol.RecordAckRequest {
				return conn.Write(t.Context(), websocket.MessageText, []byte(`{"type":"ack"}`))
			}
			isRedirected = isRedirected || bytes.Contains(body, []byte(`"type":"redirect"`))
			return nil
		})
		assert.True(t, isRedirected)
	}))
}
