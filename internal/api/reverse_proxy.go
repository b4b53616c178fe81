package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// findClientAddress returns the address of the client that sent r, which may have passed trusted proxies.
func (s *Server) findClientAddress(r *http.Request) netip.Addr {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	return resolveForwardedAddress(peer.Addr(), r.Header.Values("X-Forwarded-For"), s.trustedProxies)
}

// resolveForwardedAddress walks back from peer through the X-Forwarded-For headers, to which each proxy appends its own
// peer, and stops at the first address that is not trusted. What comes before that is the client's own text.
func resolveForwardedAddress(peer netip.Addr, headers []string, trusted []netip.Prefix) netip.Addr {
	for list := strings.Join(headers, ","); ; {
		if !isInNetworks(peer, trusted) {
			return peer
		}
		start := strings.LastIndexByte(list, ',')
		text := strings.TrimSpace(list[start+1:])
		previous, err := netip.ParseAddr(text)
		if withPort, portError := netip.ParseAddrPort(text); portError == nil { // Some proxies append the port.
			previous, err = withPort.Addr(), nil
		}
		if err != nil {
			return peer
		}
		peer, list = previous.Unmap().WithZone(""), list[:max(start, 0)]
	}
}

func isInNetworks(ip netip.Addr, networks []netip.Prefix) bool {
	return slices.ContainsFunc(networks, func(network netip.Prefix) bool { return network.Contains(ip.WithZone("")) })
}

// findBrowserOrigin returns the origin in the address bar of the browser that sent r. A proxy may have ended its TLS and
// replaced its Host header, so the page that it came from, and then the nodes' public URLs, count first.
func (s *Server) findBrowserOrigin(r *http.Request) string {
	if page, err := url.Parse(r.Referer()); err == nil && s.isClusterOrigin(page.Scheme+"://"+page.Host, r) {
		return page.Scheme + "://" + page.Host
	}
	for _, node := range s.Nodes.List() {
		if strings.HasSuffix(normalizeOrigin(node.APIURL), "://"+strings.TrimSuffix(strings.ToLower(r.Host), ":443")) {
			return node.APIURL
		}
	}
	// No browser speaks HTTP/1.0, which is nginx's default.
	if peer, _ := netip.ParseAddrPort(r.RemoteAddr); isInNetworks(peer.Addr(), s.trustedProxies) || !r.ProtoAtLeast(1, 1) {
		return s.Settings.API.PublicURL
	}
	return getBaseURL(r)
}

// formatConsolePolicy extends base, whose last directive is connect-src, so that it lets a console connect to all nodes. nginx refuses a
// response whose headers exceed 4 KiB, so a long list names each node's parent domain in place of its host.
func formatConsolePolicy(base string, nodes []control.NodeInfo) (policy string) {
	const maxPolicySize = 3400
	for _, usesWildcards := range []bool{false, true} {
		sources := []string{base}
		for _, node := range nodes {
			address := node.APIURL
			if usesWildcards {
				address = subdomainPattern.ReplaceAllString(address, "://*$1")
			}
			if !slices.Contains(sources, address) {
				sources = append(sources, address, "ws"+strings.TrimPrefix(address, "http"))
			}
		}
		if policy = strings.Join(sources, " "); len(policy) <= maxPolicySize {
			break
		}
	}
	return policy
}

// subdomainPattern matches a URL's host name of three or more labels, and captures what follows the first.
var subdomainPattern = regexp.MustCompile(`://[\w-]+((\.[\w-]+)+\.[A-Za-z][\w-]*(:\d+)?)$`)
