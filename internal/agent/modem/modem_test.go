package modem

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newTestModem returns a Modem whose link follows the routing table.
func newTestModem(config Config) *Modem {
	config.OnLinkChange, config.OnNewRoutes, config.Logger = func(bool) {}, func() {}, slog.New(slog.DiscardHandler)
	modem := New(config)
	modem.checkLink()
	return modem
}

func startModem(t *testing.T, config Config) *Modem {
	modem := newTestModem(config)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { modem.Run(t.Context()) })
	t.Cleanup(goroutine.Wait)
	return modem
}

func newUDPRoute(node net.PacketConn, class route.Class) *route.Route {
	return &route.Route{Class: class, Target: netip.MustParseAddrPort(node.LocalAddr().String())}
}

func TestEachPortIndexKeepsItsSocketAndReceives(t *testing.T) {
	node, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer node.Close()
	require.NoError(t, node.SetDeadline(time.Now().Add(time.Minute)))
	received := make(chan string, 1)
	onDatagram := func(port bond.PortIndex, data []byte) { received <- fmt.Sprintf("%s on port %d", data, port) }
	modem := startModem(t, Config{OnDatagram: onDatagram})

	var sources [3]net.Addr
	for i, port := range []bond.PortIndex{0, 1, 0} {
		modem.Send(port, newUDPRoute(node, route.ClassUDP), []byte("probe"))
		_, sources[i], err = node.ReadFrom(make([]byte, 16))
		require.NoError(t, err)
	}
	assert.NotEqual(t, sources[0], sources[1])
	assert.Equal(t, sources[0], sources[2])
	_, err = node.WriteTo([]byte("late ack"), sources[1])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(received) == 1 }, time.Minute, time.Millisecond)
	assert.Equal(t, "late ack on port 1", <-received)
}

func TestOnlyTheFirstClassCarriesTheDSCP(t *testing.T) {
	node, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer node.Close()
	require.NoError(t, node.SetDeadline(time.Now().Add(time.Minute)))
	raw, err := node.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_RECVTOS, 1))
	}))
	modem := startModem(t, Config{DSCP: 34})

	for class, expected := range map[route.Class]byte{route.ClassUDP: 0x88, route.ClassUnmarkedUDP: 0} {
		modem.Send(0, newUDPRoute(node, class), []byte("probe"))
		control := make([]byte, 64)
		_, size, _, _, err := node.ReadMsgUDP(make([]byte, 16), control)
		require.NoError(t, err)
		_, typeOfService, _, err := unix.ParseOneSocketControlMessage(control[:size])
		require.NoError(t, err)
		assert.Equal(t, []byte{expected}, typeOfService)
	}
}

func TestOnlyDatagramsThatNeedNoProbeAreFragmented(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("create a network namespace: %v", err)
	}
	control, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer unix.Close(control)
	loopback, err := unix.NewIfreq("lo")
	require.NoError(t, err)
	loopback.SetUint32(500)
	require.NoError(t, unix.IoctlIfreq(control, unix.SIOCSIFMTU, loopback))
	loopback.SetUint16(unix.IFF_UP)
	require.NoError(t, unix.IoctlIfreq(control, unix.SIOCSIFFLAGS, loopback))
	node, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer node.Close()
	require.NoError(t, node.SetDeadline(time.Now().Add(time.Minute)))

	modem, source := newTestModem(Config{}), &port{ctx: t.Context()}
	t.Cleanup(modem.goroutines.Wait)
	for _, size := range []int{wire.BaseDatagramSize + 1, wire.BaseDatagramSize, wire.MaxDatagramSize, 1} {
		require.NoError(t, modem.sendDatagram(request{port: source, route: newUDPRoute(node, route.ClassUDP), payload: make([]byte, size)}))
	}
	for _, expectedSize := range []int{wire.BaseDatagramSize, 1} {
		size, _, err := node.ReadFrom(make([]byte, wire.MaxDatagramSize))
		require.NoError(t, err)
		require.Equal(t, expectedSize, size)
	}
}
