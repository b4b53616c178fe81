package agent_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/test/agent/videoforms"
)

func TestUDPSourceListensOnAModemOnlyIfToldTo(t *testing.T) {
	t.Parallel()
	// The modem wwan0 is 10.0.1.2, and the vehicle's network eth0 is 10.0.2.2. A route is "SOURCE DESTINATION".
	const (
		modemUnicast, modemMulticast = "10.0.1.1 10.0.1.2", "10.0.1.1 239.1.1.1"
		localUnicast, localMulticast = "10.0.2.1 10.0.2.2", "10.0.2.1 239.1.1.1"
	)
	encodeStream := func(codec string) []byte {
		path := filepath.Join(t.TempDir(), "clip.ts")
		_, err := videoforms.RunFFmpeg(t.Context(), "-f", "lavfi", "-i", "testsrc2=size=64x64:duration=0.4", "-c:v", codec, path)
		require.NoError(t, err)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return data
	}
	// The agent reports the codec of the second stream if it receives any of it.
	acceptedStream, refusedStream := encodeStream("libx264"), encodeStream("mpeg2video")

	subtests := map[string]func(*testing.T){}
	for arguments, test := range map[string]struct {
		accepted string
		refused  []string
	}{
		"udp://239.1.1.1:5000 --interface wwan0":                 {localMulticast, []string{modemMulticast, modemUnicast, localUnicast}},
		"udp://@239.1.1.1:5000":                                  {localMulticast, []string{modemMulticast, modemUnicast}},
		"udp://0.0.0.0:5000 --interface wwan0":                   {localUnicast, []string{modemUnicast}},
		"udp://10.0.1.2:5000 --interface wwan0":                  {modemUnicast, nil},
		"udp://239.1.1.1:5000?interface=wwan0 --interface wwan0": {modemMulticast, []string{localMulticast}},
	} {
		subtests[arguments] = func(t *testing.T) {
			network := newTestNetwork(t)
			network.addModem("wwan0", 1)
			d := newDevice(t, agenttest.NewOwner(t, ingestAddress.String()).Key.Encode())
			d.launcher = []string{"ip", "netns", "exec", network.vehicle}
			d.startAgent(strings.Fields("--source " + arguments)...)
			waitUntil(t, "the source listens", func() bool { return network.hasUDPSocket(5000) })
			network.addLocalNetwork("eth0", 2)

			waitUntil(t, "the agent receives a stream", func() bool {
				for _, route := range test.refused {
					network.sendStream(route, refusedStream)
				}
				network.sendStream(test.accepted, acceptedStream)
				require.NotContains(t, d.readLog(), "MPEG2 Video")
				return strings.Contains(d.readLog(), "receiving video")
			})
		}
	}
	runConcurrently(t, subtests)
}

func (n *testNetwork) addLocalNetwork(name string, subnet int) {
	n.addModem(name, subnet)
	n.runIP("-n %s route delete default dev %s", n.vehicle, name)
}

func (n *testNetwork) hasUDPSocket(port int) bool {
	return strings.Contains(n.runIP("netns exec %s cat /proc/net/udp /proc/net/udp6", n.vehicle), fmt.Sprintf(":%04X ", port))
}

// sendStream sends stream to port 5000 along route. Multicast leaves by the interface of the source address.
func (n *testNetwork) sendStream(route string, stream []byte) {
	source, destination, _ := strings.Cut(route, " ")
	connection := n.listenInClusterNamespace(source + ":0")
	defer connection.Close()
	for datagram := range slices.Chunk(stream, 7*188) {
		_, err := connection.WriteToUDPAddrPort(datagram, netip.MustParseAddrPort(destination+":5000"))
		require.NoError(n.t, err)
	}
}
