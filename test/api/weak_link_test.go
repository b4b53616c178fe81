package api_test

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// relayWithPolicer passes one agent's datagrams to node at 100 kbit/s, and all replies, until socket closes.
func relayWithPolicer(socket *net.UDPConn, node netip.AddrPort) {
	policer, buffer := rate.NewLimiter(12_500, 4000), make([]byte, 2000)
	for agent := (netip.AddrPort{}); ; {
		size, sender, err := socket.ReadFromUDPAddrPort(buffer)
		switch {
		case err != nil:
			return
		case sender == node:
			_, _ = socket.WriteToUDPAddrPort(buffer[:size], agent)
		case policer.AllowN(time.Now(), size):
			agent = sender
			_, _ = socket.WriteToUDPAddrPort(buffer[:size], node)
		}
	}
}

func TestCameraOnANarrowLinkIsNotReportedAsHavingNoVideo(t *testing.T) {
	t.Parallel()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	var relay sync.WaitGroup
	defer relay.Wait()
	defer socket.Close()
	f := newFixture(t, localcluster.Options{Configure: func(_ int, node *config.Node) {
		node.Ingest.Advertise = socket.LocalAddr().String()
	}})
	relay.Go(func() { relayWithPolicer(socket, f.Nodes()[0].IngestAddress) })

	const noise = "color=gray:size=320x240:duration=1,noise=alls=100:allf=t"
	agent := newAgentCommand(t, f.addPatrolCamera(t, "214").StreamKey, noise, "--spool-dir", t.TempDir(), "--loop")
	require.NoError(t, agent.Start())
	defer func() { _, _ = agent.Process.Kill(), agent.Wait() }()
	f.newWorkstation(t).waitForOutput("camera list", "214 patrol weak_link")
}
