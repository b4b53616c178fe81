package api

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
)

var testProxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24"), netip.MustParsePrefix("2001:db8::/64")}

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	for name, test := range map[string]struct {
		peer     string
		headers  []string
		expected string
	}{
		"direct client with a header":   {"192.0.2.7", []string{"192.0.2.8"}, "192.0.2.7"},
		"proxy without a header":        {"10.0.0.1", nil, "10.0.0.1"},
		"one proxy":                     {"10.0.0.1", []string{"192.0.2.7"}, "192.0.2.7"},
		"two proxies":                   {"2001:db8::1", []string{"192.0.2.7 , 10.0.0.2"}, "192.0.2.7"},
		"client's text before its own":  {"10.0.0.1", []string{"10.0.0.3, 192.0.2.8, 192.0.2.7"}, "192.0.2.7"},
		"client's header before others": {"10.0.0.1", []string{"192.0.2.8", "192.0.2.7"}, "192.0.2.7"},
		"with a port":                   {"10.0.0.1", []string{"[::ffff:192.0.2.7]:50000"}, "192.0.2.7"},
		"no address":                    {"10.0.0.1", []string{"192.0.2.8, unknown"}, "10.0.0.1"},
		"client among the proxies":      {"10.0.0.1", []string{"10.0.0.2"}, "10.0.0.2"},
	} {
		assert.Equal(t, test.expected, resolveForwardedAddress(netip.MustParseAddr(test.peer), test.headers, testProxies).String(), name)
	}
}

func FuzzClientCannotChooseItsAddress(f *testing.F) {
	f.Add("10.0.0.2,, [::1]:80")
	f.Fuzz(func(t *testing.T, text string) {
		client := netip.MustParseAddr("192.0.2.7")
		assert.Equal(t, client, resolveForwardedAddress(netip.MustParseAddr("10.0.0.1"), []string{text + ", 192.0.2.7"}, testProxies))
		assert.Equal(t, client, resolveForwardedAddress(client, []string{text}, testProxies))
	})
}

func TestConsolePolicyOfSixtyNodesFitsTheHeaderBufferOfNginx(t *testing.T) {
	for format, expected := range map[string]string{
		"https://video.dispatch.example.org%.0s":        "https://video.dispatch.example.org wss://video.dispatch.example.org",
		"https://node%s.video.dispatch.example.org:444": "https://*.video.dispatch.example.org:444 wss://*.video.dispatch.example.org:444",
		"https://192.168.100.%s:8443":                   "https://192.168.100.159:8443 wss://192.168.100.159:8443",
	} {
		var nodes []control.NodeInfo
		for index := range 60 {
			nodes = append(nodes, control.NodeInfo{APIURL: fmt.Sprintf(format, fmt.Sprint(100+index))})
		}
		policy := formatConsolePolicy(basePolicy, nodes)
		assert.Less(t, len(policy), 3600)
		assert.True(t, strings.HasSuffix(policy, " "+expected), policy)
		assert.NotContains(t, formatConsolePolicy(basePolicy, nodes[:12]), "*")
	}
}
