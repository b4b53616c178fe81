package agent_test

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
)

// serveDNS answers queries at address from records, which holds the addresses of each name, until stop is called.
func (n *testNetwork) serveDNS(address string, records map[string][]string) (stop func()) {
	connection := n.listenInClusterNamespace(address)
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for buffer := make([]byte, 1500); ; {
			size, source, err := connection.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:size]) != nil {
				return
			}
			message.Response, message.RecursionAvailable = true, true
			message.Answers = buildAnswers(message.Questions[0], records)
			if response, err := message.Pack(); err == nil {
				_, _ = connection.WriteTo(response, source) // The resolver asks again.
			}
		}
	})
	stop = func() {
		connection.Close()
		goroutine.Wait()
	}
	n.t.Cleanup(stop)
	return stop
}

func buildAnswers(question dnsmessage.Question, records map[string][]string) (answers []dnsmessage.Resource) {
	header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
	for _, text := range records[question.Name.String()] {
		switch ip := netip.MustParseAddr(text); {
		case ip.Is4() && question.Type == dnsmessage.TypeA:
			answers = append(answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: ip.As4()}})
		case ip.Is6() && question.Type == dnsmessage.TypeAAAA:
			answers = append(answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: ip.As16()}})
		}
	}
	return answers
}

// newVehicleDevice returns a device in the vehicle's namespace whose key has keyAddress, with an owner at listenAddress.
func (n *testNetwork) newVehicleDevice(keyAddress, listenAddress string, nameServers ...string) *device {
	owner := agenttest.NewOwner(n.t, keyAddress)
	owner.OnFrame = func(media.Instant, media.Delivery) {}
	agenttest.Serve(n.t, owner, n.listenInClusterNamespace(listenAddress))
	d := newDevice(n.t, owner.Key.Encode())
	file := d.joinPath("resolv.conf")
	require.NoError(n.t, os.WriteFile(file, []byte("nameserver "+strings.Join(nameServers, "\nnameserver ")), 0o600))
	// ip netns exec gives its command a private mount namespace.
	d.launcher = []string{"ip", "netns", "exec", n.vehicle, "sh", "-c", `mount --bind "$0" /etc/resolv.conf && exec "$@"`, file}
	return d
}

func (n *testNetwork) startStreaming(d *device, interfaces ...string) *agentProcess {
	arguments := []string{"--source", generateClip(n.t, "baseline"), "--loop"}
	for _, name := range interfaces {
		arguments = append(arguments, "--interface", name)
	}
	return d.startAgent(arguments...)
}

func (d *device) waitForActiveModem(index int) {
	d.t.Helper()
	d.waitForStatus("the modem is active", func(status control.Status) bool { return status.Modems[index].State == "active" })
}

func TestHostNamesResolveBesideADeadDefaultRouteAndAfterARestartWithoutDNS(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	network.addModem("wwan0", 1)
	network.addModem("wwan1", 2)
	// wwan0 keeps the best route, but no device has this link address.
	network.runIP("-n %s neighbor replace 10.0.1.1 lladdr 02:00:00:00:00:01 dev wwan0", network.vehicle)
	stopDNS := network.serveDNS("192.0.2.1:53", map[string][]string{"ingest.example.": {"192.0.2.1"}})
	d := network.newVehicleDevice("ingest.example:7000", ingestAddress.String(), "198.51.100.1", "192.0.2.1")

	agent := network.startStreaming(d, "wwan0", "wwan1")
	d.waitForActiveModem(1)
	agent.stopAgent()
	stopDNS()
	network.startStreaming(d, "wwan0", "wwan1")
	d.waitForActiveModem(1)
}

func TestIPv6OnlyModemUsesNAT64AndNamesItsAbsence(t *testing.T) {
	t.Parallel()
	// The owner listens where a NAT64 gateway would take the packets for ingestAddress.
	const gateway, translatedAddress = "2001:db8:1::1", "2001:db8:64::c000:201"
	network := newTestNetwork(t)
	network.addModem("wwan0", 1)
	network.runIP("-4 -n %s address flush dev wwan0", network.vehicle)
	network.runIP("-n %s address add %s/64 dev wwan0 nodad", network.county, gateway)
	network.runIP("-n %s address add %s/128 dev wwan0 nodad", network.county, translatedAddress)
	network.runIP("-n %s address add 2001:db8:1::2/64 dev wwan0 nodad", network.vehicle)
	network.runIP("-n %s route add default via %s dev wwan0", network.vehicle, gateway)
	stopDNS := network.serveDNS(net.JoinHostPort(gateway, "53"), map[string][]string{"ipv4only.arpa.": {"192.0.0.170"}})
	d := network.newVehicleDevice(ingestAddress.String(), net.JoinHostPort(translatedAddress, "7000"), gateway, translatedAddress)

	agent := network.startStreaming(d, "wwan0")
	waitUntil(t, "the log names the cause", func() bool { return strings.Contains(d.readLog(), "no NAT64 prefix") })
	agent.stopAgent()
	stopDNS()
	// The first server's address stays in use while a parallel test is between fork and exec.
	records := map[string][]string{"ipv4only.arpa.": {"192.0.0.170", "2001:db8:64::c000:aa"}}
	network.serveDNS(net.JoinHostPort(translatedAddress, "53"), records)
	for _, interfaces := range [][]string{{"wwan0"}, nil} {
		agent = network.startStreaming(d, interfaces...)
		d.waitForActiveModem(0)
		agent.stopAgent()
	}
}

func TestSuggestedCommandLoosensTheReversePathFilterOfAVLANInterface(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("sysctl"); err != nil {
		t.Skip(err)
	}
	network := newTestNetwork(t)
	network.addModem("eth0.11", 1)
	network.runIP("netns exec %s sysctl -w net/ipv4/conf/all/rp_filter=1 net/ipv4/conf/eth0.11/rp_filter=1", network.vehicle)
	d := network.newVehicleDevice(ingestAddress.String(), ingestAddress.String())
	network.startStreaming(d, "eth0.11")

	pattern := regexp.MustCompile(`sysctl [^"]*`)
	waitUntil(t, "the log suggests a command", func() bool { return pattern.MatchString(d.readLog()) })
	network.runIP("netns exec %s %s", network.vehicle, pattern.FindString(d.readLog()))
	network.runIP("netns exec %s grep -x 2 /proc/sys/net/ipv4/conf/eth0.11/rp_filter", network.vehicle)
}
