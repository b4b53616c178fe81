package config

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// maxAdditionalAddresses keeps a node's addresses, with its two URLs, within wire.MaxAlternatives.
const maxAdditionalAddresses = 3

// Ingest configures the ports that cameras send to.
type Ingest struct {
	Listen    string `yaml:"listen"`
	Advertise string `yaml:"advertise"`
	// AdditionalAddresses are further UDP addresses that lead to Listen.
	AdditionalAddresses []string `yaml:"additional_addresses"`
	// TLSListen, if set, is a TCP port that serves only the cameras' TLS fallback. The API's port always serves it.
	TLSListen string `yaml:"tls_listen"`
	// TLSURL, if set, is the base URL of the TLS fallback.
	TLSURL string `yaml:"tls_url"`
	// ReorderBudgetMiB is the part of MemoryMiB for reorder buffers. 0 lets the node choose.
	ReorderBudgetMiB float64 `yaml:"reorder_budget_mib"`
}

// ListIngestAlternatives returns the node's addresses for cameras besides ingest.advertise: further UDP addresses, and
// then the base URLs of the TLS fallback.
func (n *Node) ListIngestAlternatives() []string {
	return slices.Concat(n.Ingest.AdditionalAddresses, n.listFallbackURLs())
}

func (n *Node) listFallbackURLs() (urls []string) {
	if n.Ingest.TLSURL != "" {
		return []string{n.Ingest.TLSURL}
	}
	ingestHost, _, _ := net.SplitHostPort(n.Ingest.Advertise)
	formatURL := func(listen string) string {
		host, port, _ := net.SplitHostPort(listen)
		if isWildcard(host) || host == n.Host {
			host = ingestHost
		}
		return "https://" + net.JoinHostPort(host, port)
	}
	if n.Ingest.TLSListen != "" {
		return []string{formatURL(n.Ingest.TLSListen)}
	}
	// Dispatchers and cameras may reach the node by different hosts, so both are candidates.
	if urls = []string{n.API.PublicURL}; !n.API.PlainHTTP {
		urls = slices.Compact(append(urls, formatURL(n.API.Listen)))
	}
	return slices.DeleteFunc(urls, func(text string) bool {
		parsed := parseHTTPURL(text)
		return parsed == nil || isLoopback(parsed.Hostname()) && !isLoopback(ingestHost)
	})
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (d *decoder) validateIngest(n *Node) {
	if count := len(n.Ingest.AdditionalAddresses); count > maxAdditionalAddresses {
		d.reportProblem("ingest.additional_addresses", "%d addresses are listed; expected at most %d", count, maxAdditionalAddresses)
	}
	for index, address := range n.Ingest.AdditionalAddresses {
		path := fmt.Sprintf("ingest.additional_addresses[%d]", index)
		if host, _, ok := d.validateAddress(path, address); ok && isWildcard(host) {
			d.reportProblem(path, "%q names no host; write an address by which cameras reach this node", address)
		}
	}
	if n.Ingest.TLSListen != "" && n.API.PlainHTTP {
		d.reportProblem("ingest.tls_listen", "the port uses the HTTPS certificate; remove api.plain_http, or set ingest.tls_url to the proxy's URL")
	}
	n.Ingest.TLSURL = strings.TrimSuffix(n.Ingest.TLSURL, "/")
	if text := n.Ingest.TLSURL; text != "" && !isBaseURL(text) {
		d.reportProblem("ingest.tls_url", "%q is not a base URL; write it with no path, such as https://video.example.org", text)
	}
}

func isBaseURL(text string) bool {
	parsed := parseHTTPURL(text)
	return parsed != nil && text == parsed.Scheme+"://"+parsed.Host
}

// ListTrustedProxies returns the networks whose X-Forwarded-For headers count. Plain HTTP is for a proxy on the same
// host, so it trusts loopback addresses unless api.trusted_proxies is set.
func (a *API) ListTrustedProxies() (networks []netip.Prefix) {
	texts := a.TrustedProxies
	if len(texts) == 0 && a.PlainHTTP {
		texts = []string{"127.0.0.0/8", "::1"}
	}
	for _, text := range texts {
		network, _ := parseNetwork(text) // Validation reports a malformed network.
		networks = append(networks, network)
	}
	return networks
}

// parseNetwork reads a network in CIDR notation, or one IP address.
func parseNetwork(text string) (netip.Prefix, error) {
	if ip, err := netip.ParseAddr(text); err == nil {
		return ip.Unmap().Prefix(ip.Unmap().BitLen())
	}
	return netip.ParsePrefix(text)
}

func (d *decoder) validateTrustedProxies(texts []string) {
	for index, text := range texts {
		path := fmt.Sprintf("api.trusted_proxies[%d]", index)
		if network, err := parseNetwork(text); err != nil {
			d.reportProblem(path, "%q is not an IP address or a network; write it as 10.0.0.5 or 10.0.0.0/24", text)
		} else if network.Bits() == 0 {
			d.reportProblem(path, "%q would let every client choose its own address; list only the proxies", text)
		}
	}
}
