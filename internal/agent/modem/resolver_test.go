package modem

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/route"
)

func parseAddresses(texts ...string) (ips []netip.Addr) {
	for _, text := range texts {
		ips = append(ips, netip.MustParseAddr(text))
	}
	return ips
}

const testHost = "ingest.example"

// listTargets returns the distinct IP addresses of the modem's routes to address, after each of answers has reached its resolver.
func listTargets(m *Modem, address, host string, answers ...[]netip.Addr) (targets []netip.Addr) {
	nodes := []route.Node{{Address: address}}
	m.ListRoutes(nodes, true)
	for _, answer := range answers {
		m.resolver.addAnswer(host, answer, nil)
	}
	for _, found := range m.ListRoutes(nodes, true) {
		targets = append(targets, found.Target.Addr())
	}
	return targets
}

// restartModem saves the cache of m, and returns a new Modem that has loaded it.
func restartModem(t *testing.T, m *Modem) *Modem {
	if _, unsaved := m.resolver.takeWork(); unsaved != nil {
		require.NoError(t, m.resolver.saveCache(unsaved))
	}
	return newTestModem(m.config)
}

func keepTarget(m *Modem, ip string) {
	m.KeepRoute(&route.Route{Target: netip.AddrPortFrom(netip.MustParseAddr(ip), 7400)})
}

func TestOnlyAddressesAtWhichANodeAnsweredSurviveARestart(t *testing.T) {
	for name, test := range map[string]struct {
		content  string
		expected []netip.Addr
	}{
		"truncated cache":  {`{"version":1,"hos`, nil},
		"newer cache":      {`{"version":2,"hosts":{"ingest.example":["192.0.2.9"]}}`, nil},
		"cache of ee665e8": {`{"version":1,"hosts":{"ingest.example":["192.0.2.9"]}}`, parseAddresses("192.0.2.9")},
	} {
		t.Run(name, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "hosts.json")
			require.NoError(t, os.WriteFile(file, []byte(test.content), 0o600))
			m := newTestModem(Config{HostCacheFile: file})
			assert.Equal(t, test.expected, listTargets(m, testHost+":7400", testHost))
			listTargets(m, testHost+":7400", testHost, parseAddresses("::ffff:192.0.2.2", "10.20.0.1"))
			keepTarget(m, "192.0.2.2")
			assert.Equal(t, append(parseAddresses("192.0.2.2"), test.expected...), listTargets(restartModem(t, m), testHost+":7400", testHost))
		})
	}
}

func TestNoAnswerDisplacesAnAddressAtWhichANodeAnswered(t *testing.T) {
	m := newTestModem(Config{})
	listTargets(m, testHost+":7400", testHost, parseAddresses("192.0.2.1"))
	keepTarget(m, "192.0.2.1")
	var answers [][]netip.Addr
	for index := range 100 {
		answers = append(answers, parseAddresses(fmt.Sprint("10.20.0.", index)), parseAddresses(fmt.Sprint("2001:db8::", index)), nil)
	}
	targets := listTargets(m, testHost+":7400", testHost, answers...)
	assert.Equal(t, netip.MustParseAddr("192.0.2.1"), targets[0])
	assert.Subset(t, targets, parseAddresses("10.20.0.99", "2001:db8::99"))
	assert.Len(t, targets, 2*maxAddressesPerFamily)
}

func TestOnlyASilentPathRepeatsARecentLookup(t *testing.T) {
	m := newTestModem(Config{})
	for _, test := range []struct {
		isSilent bool
		expected []string
	}{{false, []string{testHost}}, {false, nil}, {true, []string{testHost}}} {
		m.ListRoutes([]route.Node{{Address: testHost + ":7400"}}, test.isSilent)
		dueHosts, _ := m.resolver.takeWork()
		assert.Equal(t, test.expected, dueHosts)
	}
}

func TestRoutesCoverEveryAddressSourceMarkAndTransport(t *testing.T) {
	m := newTestModem(Config{DSCP: 34})
	m.link.Store(&link{index: 1, addresses: parseAddresses("10.0.0.2", "2001:db8:b::2")})
	var described []string
	for _, found := range m.ListRoutes([]route.Node{{Address: "192.0.2.1:7400", Alternatives: []string{"[2001:db8::1]:7400", "https://192.0.2.1"}}}, false) {
		described = append(described, fmt.Sprint(&found, " from ", found.Source))
	}
	assert.ElementsMatch(t, []string{
		"UDP to 192.0.2.1:7400 from 10.0.0.2", "UDP without DSCP to 192.0.2.1:7400 from 10.0.0.2",
		"UDP to [2001:db8::1]:7400 from invalid IP", "UDP without DSCP to [2001:db8::1]:7400 from invalid IP",
		"TLS to https://192.0.2.1 at 192.0.2.1:443 from 10.0.0.2",
	}, described)
}

func TestAddressesAreTranslatedUnderEveryNAT64PrefixLength(t *testing.T) {
	for discovered, expected := range map[string]string{
		"2001:db8:c000:aa::":           "2001:db8:c000:221::",
		"2001:db8:1c0:0:aa::":          "2001:db8:1c0:2:21::",
		"2001:db8:122:c000:0:aa00::":   "2001:db8:122:c000:2:2100::",
		"2001:db8:122:3c0:0:ab::":      "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344:c0:0:aa00:0": "2001:db8:122:344:c0:2:2100:0",
		"64:ff9b::192.0.0.171":         "64:ff9b::c000:221",
		"2001:db8::1":                  "",
	} {
		m := newTestModem(Config{HostCacheFile: filepath.Join(t.TempDir(), "hosts.json")})
		ipv6Only := &link{index: 1, addresses: parseAddresses("2001:db8:b::2")}
		m.link.Store(ipv6Only)
		// A name server without DNS64 answers first.
		targets := listTargets(m, "192.0.2.33:7400", nat64DiscoveryHost, parseAddresses("192.0.0.170"), parseAddresses(discovered))
		assert.Equal(t, parseAddresses(cmp.Or(expected, "64:ff9b::c000:221")), targets)
		assert.Equal(t, expected == "", strings.Contains(m.DescribeProblems(), "no NAT64 prefix"))

		keepTarget(m, targets[0].String())
		m = restartModem(t, m)
		m.link.Store(ipv6Only)
		assert.Equal(t, targets, listTargets(m, "192.0.2.33:7400", nat64DiscoveryHost))
	}
}

func FuzzNameServersAreDistinctAndRemote(f *testing.F) {
	const text = "# nameserver 10.0.0.9\nnameserver 127.0.0.53\n nameserver\t10.0.0.1 # wwan0\r\n" +
		"nameserver\nnameserver fe80::1%wwan1\nnameserver 10.0.0.1"
	require.Equal(f, parseAddresses("10.0.0.1", "fe80::1%wwan1"), appendNameServers(nil, text))
	f.Add(text)
	f.Fuzz(func(t *testing.T, text string) {
		servers := appendNameServers(nil, text)
		assert.LessOrEqual(t, len(servers), maxNameServers)
		assert.False(t, slices.ContainsFunc(servers, netip.Addr.IsLoopback))
		assert.Len(t, appendNameServers(servers, text), len(servers))
	})
}
