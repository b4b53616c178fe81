package live_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

// tlsNode is one handler on a loopback port, in real time.
type tlsNode struct {
	hub    *fanout.Hub
	server *httptest.Server
	client *client.Client
}

// smallBufferListener makes a large frame exceed the kernel's send buffer.
type smallBufferListener struct{ net.Listener }

func (l smallBufferListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return conn, conn.(*net.TCPConn).SetWriteBuffer(128 << 10)
}

func startTLSNode(t testing.TB) tlsNode {
	logger, cluster := slog.New(slog.DiscardHandler), meshtest.New(t, 1)
	hub, err := fanout.New(fanout.Config{Mesh: cluster.Meshes[0], CacheBytes: 64 << 20, Logger: logger})
	require.NoError(t, err)
	handler := live.NewHandler(live.Config{
		Hub: hub, Loop: cluster.Loops[0], AttachSocket: live.AttachSocket, Addresses: func() []string { return nil }, Logger: logger,
		Mesh: cluster.Meshes[0], ListNodes: func() []control.NodeInfo { return nil },
		LacksQuorum: func() bool { return false },
	})
	access := live.Access{
		Authorize: func(media.CameraID) error { return nil },
		OnView:    func(media.CameraID) {},
		OnViewEnd: func(media.CameraID) {},
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler.Serve(w, r, access) }))
	server.Listener = eventloop.Listener{Listener: smallBufferListener{server.Listener}}
	server.StartTLS()
	t.Cleanup(server.Close)
	viewerClient, err := client.New(client.Config{Addresses: []string{server.URL}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	require.NoError(t, err)
	return tlsNode{hub, server, viewerClient}
}

func TestViewerThatStopsReadingInAFrameDelaysNoOtherAndResumes(t *testing.T) {
	node := startTLSNode(t)
	keyframe := fanouttest.NewDelivery(1, 0)
	keyframe.Payload = bytes.Repeat([]byte("1234567"), media.MaxPayloadSize/7)
	node.hub.Publish(1, keyframe)

	stalled, _, err := websocket.Dial(t.Context(), node.server.URL, &websocket.DialOptions{ //nolint:bodyclose // Dial owns the body.
		HTTPClient: node.server.Client(), Subprotocols: []string{protocol.Name},
	})
	require.NoError(t, err)
	defer func() { _ = stalled.CloseNow() }()
	require.NoError(t, stalled.Write(t.Context(), websocket.MessageText, []byte(`{"type":"subscribe","subscription":1,"camera":1}`)))
	require.Eventually(t, func() bool { return node.hub.Demand(1) != 0 }, time.Minute, time.Millisecond)

	other := node.client.NewViewer(client.ViewerConfig{})
	defer other.Close()
	var hasFrame atomic.Bool
	other.Subscribe(1, func(frame *client.LiveFrame) { hasFrame.Store(bytes.Equal(keyframe.Payload, frame.Payload)) })
	require.Eventually(t, hasFrame.Load, time.Minute, time.Millisecond)

	var frame protocol.Frame
	_ = protocol.ReadRecords(websocket.NetConn(t.Context(), stalled, websocket.MessageBinary), func(recordType protocol.RecordType, body []byte) error {
		if recordType != protocol.RecordFrame {
			return nil
		}
		frame, err = protocol.ParseFrame(body)
		return io.EOF
	})
	require.NoError(t, err)
	require.True(t, bytes.Equal(keyframe.Payload, frame.Payload))
}
