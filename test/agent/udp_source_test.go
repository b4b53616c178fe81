package agent_test

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/test/agent/videoforms"
)

// encodeTransportStream returns small pictures at 10 a second, with a keyframe each second.
func encodeTransportStream(t *testing.T, duration time.Duration) []byte {
	path := filepath.Join(t.TempDir(), "clip.ts")
	_, err := videoforms.RunFFmpeg(t.Context(), "-f", "lavfi", "-i", "testsrc2=size=64x64:rate=10:duration="+duration.String(),
		"-c:v", "libx264", "-bf", "0", "-g", "10", path)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func (n *testNetwork) startMulticastAgent() *device {
	d := newDevice(n.t, agenttest.NewOwner(n.t, ingestAddress.String()).Key.Encode())
	d.launcher = []string{"ip", "netns", "exec", n.vehicle}
	d.startAgent("--source", "udp://239.1.1.1:5000", "--interface", "wwan0")
	return d
}

func (n *testNetwork) waitForMembership(interfaceName string) {
	waitUntil(n.t, "the group is joined on "+interfaceName, func() bool {
		return strings.Contains(n.runIP("-n %s maddress show dev %s", n.vehicle, interfaceName), "239.1.1.1")
	})
}

// setVehicleOption writes a file under /proc/sys/net/ipv4.
func (n *testNetwork) setVehicleOption(name, value string) {
	command := exec.Command("ip", "netns", "exec", n.vehicle, "tee", "/proc/sys/net/ipv4/"+name)
	command.Stdin = strings.NewReader(value)
	require.NoError(n.t, command.Run())
}

func TestMulticastThatArrivesOnTwoInterfacesIsNotDamaged(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	network.setVehicleOption("conf/all/rp_filter", "2")
	network.runIP("-n %s link add lan up type bridge mcast_snooping 0", network.county)
	network.runIP("-n %s address add 10.0.9.1/24 dev lan", network.county)
	d := network.startMulticastAgent()
	for index, name := range []string{"eth0", "wlan0"} {
		network.addLocalNetwork(name, 2+index)
		network.runIP("-n %s link set %s master lan", network.county, name)
		network.runIP("-n %s address add 10.0.9.%d/24 dev %s", network.vehicle, 2+index, name)
		network.waitForMembership(name)
	}
	network.sendStream("10.0.9.1 239.1.1.1", encodeTransportStream(t, 3*time.Second))
	waitUntil(t, "the video has ended", func() bool {
		_, rest, _ := strings.Cut(d.readLog(), "receiving video")
		return strings.Contains(rest, "no video for") || strings.Contains(d.readLog(), "damaged")
	})
	require.NotContains(t, d.readLog(), "damaged")
}

func TestMulticastGroupIsJoinedOnAnInterfaceThatKeepsReturning(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	network.setVehicleOption("igmp_max_memberships", "3")
	network.startMulticastAgent()
	for range 4 {
		network.addLocalNetwork("eth0", 2)
		network.waitForMembership("eth0")
		network.runIP("-n %s link delete eth0", network.vehicle)
	}
}

// splitPictures divides ffmpeg's transport stream before each PES packet of its first track.
func splitPictures(stream []byte) (pictures [][]byte) {
	for packet := range slices.Chunk(stream, 188) {
		if pictures == nil || bytes.HasPrefix(packet, []byte{0x47, 0x41, 0}) {
			pictures = append(pictures, nil)
		}
		pictures[len(pictures)-1] = append(pictures[len(pictures)-1], packet...)
	}
	return pictures
}

func TestUDPVideoThatArrivesDuringASuspensionIsRecordedAtItsArrivalTime(t *testing.T) {
	t.Parallel()
	const interval, stopIndex, endIndex = 100 * time.Millisecond, 25, 90
	pictures := splitPictures(encodeTransportStream(t, 10*time.Second))
	c, address := addCamera(t, startCluster(t)), agenttest.AllocateAddress()
	agent := c.startAgent("--source", "udp://"+address)
	c.waitForActiveModem(0)
	waitUntil(t, "the source listens", func() bool { return agenttest.IsUDPBound(address) })
	sender, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	require.NoError(t, err)
	defer sender.Close()
	start := time.Now()
	for index, picture := range pictures[:endIndex] { // The first has only tables.
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		if index == stopIndex {
			require.NoError(t, agent.command.Process.Signal(syscall.SIGSTOP))
		}
		_, err := sender.Write(picture)
		require.NoError(t, err)
	}
	end := media.NewTimestamp(time.Now())
	time.Sleep(3 * time.Second)
	require.NoError(t, agent.command.Process.Signal(syscall.SIGCONT))
	var frames []client.Frame
	waitUntil(t, "every picture is recorded", func() bool {
		frames = c.replayFrames()
		return len(frames) == endIndex-1
	})
	last := frames[len(frames)-1]
	require.InDelta(t, 0, last.CaptureTime.Sub(end).Seconds(), 1)
	require.Less(t, last.TimeUncertainty, 5*time.Second)
}
