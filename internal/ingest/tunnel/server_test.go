package tunnel

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/preauth"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const shardCount = 3

var testSource = netip.MustParseAddr("198.51.100.7")

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type fixture struct {
	*Server
	t   *testing.T
	ctx context.Context
	url string
}

// testConnection is an agent's end of a connection, with the endpoint that the shard sees.
type testConnection struct {
	*websocket.Conn
	camera   media.CameraID
	endpoint udpsocket.Endpoint
}

func newFixture(t *testing.T, maxConnections int) fixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s := NewServer(Config{ShardCount: shardCount, MaxConnections: maxConnections})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.Serve(w, r.WithContext(ctx), testSource, preauth.FindRequestConn(r).LiftLimits) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	server.Listener = preauth.NewListener(server.Listener, preauth.MinBudgetBytes)
	preauth.ConfigureServer(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	return fixture{s, t, ctx, server.URL}
}

func (f fixture) dial() (*websocket.Conn, error) {
	socket, _, err := websocket.Dial(f.ctx, f.url, nil) //nolint:bodyclose // Dial owns the body.
	if err == nil {
		f.t.Cleanup(func() { _ = socket.CloseNow() })
	}
	return socket, err
}

func buildQuery(camera media.CameraID) []byte { return wire.AppendRouteQuery(nil, camera, 0, 7) }

// connect opens a connection, and receives its first datagram on the camera's shard.
func (f fixture) connect(camera media.CameraID) (c testConnection) {
	socket, err := f.dial()
	require.NoError(f.t, err)
	require.NoError(f.t, socket.Write(f.ctx, websocket.MessageBinary, wire.AppendTunnelEntry(nil, buildQuery(camera))))
	for c.Conn == nil {
		require.NoError(f.t, wait.Sleep(f.ctx, time.Millisecond))
		f.ReceiveDatagrams(int(camera%shardCount), func(received *udpsocket.Datagram) {
			assert.Equal(f.t, buildQuery(camera), received.Data)
			c = testConnection{socket, camera, received.From}
		})
	}
	return c
}

// exchangeReply sends c a datagram of replyType, and returns the error with which c reads it.
func (f fixture) exchangeReply(c testConnection, replyType wire.Type) error {
	reply := buildQuery(c.camera)
	if reply[0] = wire.Version<<4 | byte(replyType); replyType == wire.TypeData {
		reply = append(reply, make([]byte, wire.PacketOverhead)...)
	}
	require.True(f.t, f.SendDatagram(&c.endpoint, reply))
	_, message, err := c.Read(f.ctx)
	if require.NoError(f.t, f.ctx.Err()); err == nil {
		assert.Equal(f.t, wire.AppendTunnelEntry(nil, reply), message)
	}
	return err
}

func (f fixture) connectAuthenticated(camera media.CameraID) testConnection {
	c := f.connect(camera)
	require.NoError(f.t, f.exchangeReply(c, wire.TypeData))
	return c
}

func TestEndpointNamesTheSourceAndIsNoSocketsEndpoint(t *testing.T) {
	f := newFixture(t, 1)
	c := f.connectAuthenticated(5)
	assert.Equal(t, testSource, c.endpoint.RemoteAddress())
	for _, local := range []netip.Addr{{}, netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")} {
		assert.False(t, f.SendDatagram(new(udpsocket.NewEndpoint(netip.AddrPortFrom(testSource, 1), local)), nil))
	}
}

func TestOnlyAPacketOfASessionTakesAConnectionOutOfTheBudget(t *testing.T) {
	f := newFixture(t, 10)
	authenticated, answered := f.connectAuthenticated(1), f.connect(2)
	require.NoError(t, f.exchangeReply(answered, wire.TypeRouteReply))
	for range preauth.MinBudgetBytes / ConnectionBytes {
		f.connect(3)
	}
	require.Error(t, f.exchangeReply(answered, wire.TypeRouteReply))
	require.NoError(t, f.exchangeReply(authenticated, wire.TypeData))
}

func TestCameraWithTooManyConnectionsLosesItsOldest(t *testing.T) {
	f := newFixture(t, 100)
	other, oldest, second := f.connectAuthenticated(2), f.connectAuthenticated(1), f.connectAuthenticated(1)
	for range maxCameraConnections - 1 {
		f.connectAuthenticated(1)
	}
	_, _, err := oldest.Read(f.ctx)
	require.Error(t, err)
	require.NoError(t, f.exchangeReply(second, wire.TypeData))
	require.NoError(t, f.exchangeReply(other, wire.TypeData))
}

func TestFullNodeRefusesConnectionsUntilOneEnds(t *testing.T) {
	f := newFixture(t, 1)
	pending, admitted := f.connect(1), f.connectAuthenticated(2)
	require.Error(t, f.exchangeReply(pending, wire.TypeData))
	_, err := f.dial()
	require.ErrorContains(t, err, "503")
	require.NoError(t, admitted.CloseNow())
	require.Eventually(t, func() bool { return !f.isFull() }, time.Minute, time.Millisecond)
	f.connectAuthenticated(3)
}

func TestInvalidMessageEndsItsConnection(t *testing.T) {
	valid := wire.AppendTunnelEntry(nil, buildQuery(1))
	for name, message := range map[string][]byte{
		"truncated size":     {0},
		"truncated datagram": valid[:len(valid)-1],
		"no datagram":        wire.AppendTunnelEntry(nil, []byte("GET / HTTP/1.1")),
		"another camera":     wire.AppendTunnelEntry(nil, buildQuery(2)),
		"too large":          bytes.Repeat(valid, wire.MaxTunnelMessageSize),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			c := f.connect(1)
			_ = c.Write(f.ctx, websocket.MessageBinary, message) // The node may close the connection first.
			_, _, err := c.Read(f.ctx)
			require.Error(t, err)
			require.NoError(t, f.ctx.Err())
			for index := range shardCount {
				f.ReceiveDatagrams(index, func(*udpsocket.Datagram) { assert.Fail(t, "a shard received a datagram") })
			}
		})
	}
}
