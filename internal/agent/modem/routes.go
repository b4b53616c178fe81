package modem

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/envproxy"
)

// routeLister builds one result of ListRoutes.
type routeLister struct {
	modem    *Modem
	link     *link
	isSilent bool
	// problem is the latest reason for which an address gave no route.
	problem error
}

// ListRoutes implements route.Bind. The first route of each node comes first, then the second of each, and so on.
func (m *Modem) ListRoutes(nodes []route.Node, isSilent bool) (routes []route.Route) {
	lister := routeLister{modem: m, link: m.link.Load(), isSilent: isSilent}
	if lister.link == nil || lister.link.problem != "" {
		return nil
	}
	var lists [][]route.Route
	longestCount := 0
	for index, node := range nodes {
		udp, tls := lister.listNodeRoutes(node)
		// A round opens only the first few connections, which then differ in more than their node.
		shift := index % max(len(tls), 1)
		lists, longestCount = append(lists, udp, slices.Concat(tls[shift:], tls[:shift])), max(longestCount, len(udp), len(tls))
	}
	for position := range longestCount {
		for _, list := range lists {
			routes = append(routes, list[min(position, len(list)):min(position+1, len(list))]...)
		}
	}
	m.problems.record(problemLookup, lister.problem)
	return routes
}

func (l *routeLister) listNodeRoutes(node route.Node) (udp, tls []route.Route) {
	for _, address := range slices.Concat([]string{node.Address}, node.Alternatives) {
		if !strings.Contains(address, "://") {
			udp = l.appendRoutes(udp, route.Route{Node: node.Address}, address)
			continue
		}
		base, err := url.Parse(address)
		if err != nil {
			l.problem = err
			continue
		}
		tls = l.appendRoutes(tls, route.Route{Node: node.Address, Class: route.ClassTLS, URL: address}, formatHostAndPort(base))
		if proxy, _ := envproxy.FindProxy(&http.Request{URL: base}); proxy != nil {
			tls = l.appendRoutes(tls, route.Route{Node: node.Address, Class: route.ClassProxy, URL: address}, formatHostAndPort(proxy))
		}
	}
	if l.modem.config.DSCP != 0 {
		for _, unmarked := range udp {
			unmarked.Class = route.ClassUnmarkedUDP
			udp = append(udp, unmarked)
		}
	}
	return udp, tls
}

func formatHostAndPort(base *url.URL) string {
	return net.JoinHostPort(base.Hostname(), cmp.Or(base.Port(), map[string]string{"http": "80", "https": "443"}[base.Scheme], "1080"))
}

// appendRoutes appends template with each source and target by which the link may reach address, which is host:port.
func (l *routeLister) appendRoutes(routes []route.Route, template route.Route, address string) []route.Route {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		l.problem = fmt.Errorf("address %q is not a host and a port number", address)
		return routes
	}
	ips, err := l.modem.resolver.resolveHost(host, l.isSilent)
	if len(ips) == 0 && err != nil {
		l.problem = err
	}
	for _, ip := range slices.Concat(ips, l.translateAddresses(ips)) {
		for _, source := range l.link.listSources(ip) {
			if template.Source, template.Target = source, netip.AddrPortFrom(ip, uint16(port)); !slices.Contains(routes, template) {
				routes = append(routes, template)
			}
		}
	}
	return routes
}

// translateAddresses returns the IPv4 addresses among ips under each known NAT64 prefix. A link with IPv4 looks for
// prefixes only while it is silent.
func (l *routeLister) translateAddresses(ips []netip.Addr) (translated []netip.Addr) {
	isTranslatable := func(ip netip.Addr) bool { return ip.Is4() && !ip.IsLoopback() }
	if !slices.ContainsFunc(ips, isTranslatable) || !l.link.mayReach(netip.IPv6Unspecified()) {
		return nil
	}
	hasIPv4, resolver := l.link.mayReach(netip.IPv4Unspecified()), l.modem.resolver
	answers := resolver.listKnownAddresses(nat64DiscoveryHost)
	if l.isSilent || !hasIPv4 {
		answers, _ = resolver.resolveHost(nat64DiscoveryHost, l.isSilent) // No answer means no prefix.
	}
	prefixes := findNAT64Prefixes(answers)
	if len(prefixes) == 0 && !hasIPv4 {
		prefixes, l.problem = []netip.Prefix{wellKnownNAT64Prefix}, errNoNAT64
	}
	for _, prefix := range prefixes {
		for _, ip := range ips {
			if isTranslatable(ip) {
				translated = append(translated, embedAddress(prefix, ip))
			}
		}
	}
	return translated
}
