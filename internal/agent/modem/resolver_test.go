package modem

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseAddresses(texts ...string) (ips []netip.Addr) {
	for _, text := range texts {
		ips = append(ips, netip.MustParseAddr(text))
	}
	return ips
}

// newFixedResolver returns a resolver whose lookups all return answers, or fail without any.
func newFixedResolver(cacheFile string, answers ...string) *resolver {
	r := newResolver(Config{HostCacheFile: cacheFile, Logger: slog.New(slog.DiscardHandler)})
	r.lookUp = func(context.Context, string) ([]netip.Addr, error) {
		if len(answers) == 0 {
			return nil, errors.New("no name server answers")
		}
		return parseAddresses(answers...), nil
	}
	return r
}

func resolveAfterLookup(t *testing.T, r *resolver, host string) []netip.Addr {
	_, _ = r.resolveHost(t.Context(), host)
	r.goroutines.Wait()
	ips, _ := r.resolveHost(t.Context(), host)
	return ips
}

func TestAnswersSurviveARestartWithoutNameServers(t *testing.T) {
	const host = "ingest.example"
	for name, initialContent := range map[string]string{
		"truncated cache": `{"version":1,"hos`,
		"newer cache":     `{"version":2,"hosts":{"ingest.example":["192.0.2.9"]}}`,
	} {
		t.Run(name, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "hosts.json")
			require.NoError(t, os.WriteFile(file, []byte(initialContent), 0o600))
			assert.Empty(t, resolveAfterLookup(t, newFixedResolver(file), host))
			expected := parseAddresses("192.0.2.1", "192.0.2.2")
			assert.Equal(t, expected, resolveAfterLookup(t, newFixedResolver(file, "::ffff:192.0.2.2", "192.0.2.1"), host))
			assert.Equal(t, expected, resolveAfterLookup(t, newFixedResolver(file), host))
			assert.Equal(t, parseAddresses("192.0.2.3"), resolveAfterLookup(t, newFixedResolver(file, "192.0.2.3"), host))
		})
	}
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
		r := newFixedResolver("", "192.0.0.170", discovered)
		resolveAfterLookup(t, r, nat64DiscoveryHost)
		translated, err := r.translateAddress(t.Context(), netip.MustParseAddr("192.0.2.33"))
		if expected == "" {
			require.ErrorIs(t, err, errNoNAT64)
		} else {
			assert.Equal(t, expected, translated.String())
		}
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
