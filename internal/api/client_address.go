package api

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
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
		if !slices.ContainsFunc(trusted, func(network netip.Prefix) bool { return network.Contains(peer.WithZone("")) }) {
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
