package agent_test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

var (
	ingestAddress = &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7000}
	networkCount  atomic.Int32
)

// testNetwork is two network namespaces, which each modem joins with a veth pair.
type testNetwork struct {
	t               *testing.T
	vehicle, county string
}

func newTestNetwork(t *testing.T) *testNetwork {
	suffix := fmt.Sprintf("%d-%d", os.Getpid(), networkCount.Add(1))
	n := &testNetwork{t, "fieldcam-vehicle-" + suffix, "fieldcam-county-" + suffix}
	for _, name := range []string{n.vehicle, n.county} {
		if output, err := exec.Command("ip", "netns", "add", name).CombinedOutput(); err != nil {
			t.Skipf("network namespaces need root and iproute2: %v: %s", err, output)
		}
		t.Cleanup(func() { n.runIP("netns delete %s", name) })
		n.runIP("-n %s link set lo up", name)
	}
	n.runIP("-n %s address add %s/32 dev lo", n.county, ingestAddress.IP)
	return n
}

func (n *testNetwork) runIP(format string, values ...any) string {
	output, err := exec.Command("ip", strings.Fields(fmt.Sprintf(format, values...))...).CombinedOutput()
	require.NoError(n.t, err, "%s", output)
	return string(output)
}

func (n *testNetwork) addModem(name string, subnet int) {
	n.runIP("-n %s link add %s type veth peer name %[2]s netns %s", n.vehicle, name, n.county)
	n.runIP("-n %s link set %s up", n.vehicle, name)
	n.runIP("-n %s link set %s up", n.county, name)
	n.setModemAddress(name, subnet)
}

// setModemAddress gives the modem 10.0.subnet.2 and a default route of its own, as a carrier does.
func (n *testNetwork) setModemAddress(name string, subnet int) {
	n.runIP("-n %s address flush dev %s", n.vehicle, name)
	n.runIP("-n %s address add 10.0.%d.1/24 dev %s", n.county, subnet, name)
	n.runIP("-n %s address add 10.0.%d.2/24 dev %s", n.vehicle, subnet, name)
	n.runIP("-n %s route add default via 10.0.%d.1 dev %s metric %[2]d", n.vehicle, subnet, name)
}

func (n *testNetwork) listenInClusterNamespace(address string) (connection *net.UDPConn) {
	var group errgroup.Group
	group.Go(func() error {
		// The thread stays locked, so it ends with this goroutine.
		runtime.LockOSThread()
		namespace, err := os.Open("/run/netns/" + n.county)
		if err != nil {
			return err
		}
		defer namespace.Close()
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			connection, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
		}
		return err
	})
	require.NoError(n.t, group.Wait())
	return connection
}

func TestPathsFollowModemsThatAppearVanishAndChangeAddress(t *testing.T) {
	t.Parallel()
	network, owner := newTestNetwork(t), agenttest.NewOwner(t, ingestAddress.String())
	var mutex sync.Mutex
	var received media.SequenceSet
	owner.OnFrame = func(_ media.Instant, delivery media.Delivery) {
		mutex.Lock()
		defer mutex.Unlock()
		received.AddSequence(delivery.Sequence)
	}
	d := newDevice(t, owner.Key.Encode())
	server := agenttest.Serve(t, owner, network.listenInClusterNamespace(ingestAddress.String()))
	d.launcher = []string{"ip", "netns", "exec", network.vehicle}
	agent := d.startAgent("--source", generateClip(t, "baseline"), "--loop", "--interface", "wwan0", "--interface", "wwan1")
	waitForPath := func(path wire.PathID, source string) {
		t.Helper()
		d.waitForStatus("the path is active from "+source, func(status control.Status) bool {
			return status.Modems[path].State == "active" && server.Source(path).Addr().String() == source
		})
	}
	d.waitForStatus("frames are spooled without a modem", func(status control.Status) bool { return status.BacklogFrames > 10 })

	network.addModem("wwan0", 1)
	waitForPath(0, "10.0.1.2")
	// wwan1's route has the worse metric, so only a socket that is bound to wwan1 uses it.
	network.addModem("wwan1", 2)
	waitForPath(1, "10.0.2.2")
	network.runIP("-n %s link delete wwan0", network.vehicle)
	d.waitForStatus("wwan0 is absent", func(status control.Status) bool { return status.Modems[0].State == "absent" })
	network.setModemAddress("wwan1", 3)
	waitForPath(1, "10.0.3.2")
	network.addModem("wwan0", 4)
	waitForPath(0, "10.0.4.2")

	agent.stopAgent()
	require.NoError(t, d.startAgent("--upload-only").waitForExit())
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, received, 1, "the recording has no gap")
	assert.Zero(t, received[0].Start.Counter())
}
