package emulator

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/eventloop/udpsocket"
)

func TestRoutedNetworkSharesPortsBetweenNodesAndKeepsFlowsApart(t *testing.T) {
	const nodeCount, flowsPerNode = 5, 4
	opened, err := newRoutedNetwork()
	require.NoError(t, err)
	defer opened.Close()
	expected := map[sourceAddress]bool{}
	for nodeIndex := range byte(nodeCount) {
		node, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		defer node.Close()
		nodeAddress := node.LocalAddr().(*net.UDPAddr).AddrPort()
		for flowIndex := range byte(flowsPerNode) {
			address := sourceAddress{127, 16, nodeIndex, flowIndex}
			require.NoError(t, opened.openAddress(address, nodeAddress))
			opened.Send(new(udpsocket.NewEndpoint(nodeAddress, netip.AddrFrom4(address))), address[:])
			var echo sourceAddress
			_, sender, err := node.ReadFromUDPAddrPort(echo[:])
			require.NoError(t, err)
			_, err = node.WriteToUDPAddrPort(echo[:], sender)
			require.NoError(t, err)
			expected[address] = true
		}
	}
	for deadline := time.Now().Add(time.Minute); len(expected) > 0; {
		require.True(t, time.Now().Before(deadline), "no echo for %v", expected)
		for _, datagram := range opened.Receive() {
			require.Equal(t, datagram.Data, datagram.From.LocalAddress().AsSlice())
			delete(expected, sourceAddress(datagram.Data))
		}
	}
	require.Len(t, opened.(*routedNetwork).sockets, flowsPerNode)
}

func TestRoutedNetworkBoundsItsPortsAndGivesAReopenedAddressAnother(t *testing.T) {
	opened, err := newRoutedNetwork()
	require.NoError(t, err)
	defer opened.Close()
	n, address, previous := opened.(*routedNetwork), sourceAddress{127, 16, 0, 1}, -1
	for range 10 * minReleasedCount {
		require.NoError(t, n.openAddress(address, netip.MustParseAddrPort("127.0.0.1:9")))
		require.NotEqual(t, previous, n.flows[address].descriptor)
		previous = n.flows[address].descriptor
		n.closeAddress(address)
	}
	require.Len(t, n.sockets, minReleasedCount)
}
