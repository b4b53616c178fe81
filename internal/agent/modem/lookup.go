package modem

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	lookupTimeout  = 30 * time.Second
	maxNameServers = 16
	dnsPort        = 53
)

// nameServerFiles are resolv.conf, and the files in which local stub resolvers list their upstream servers.
var nameServerFiles = []string{
	"/etc/resolv.conf",
	"/run/systemd/resolve/resolv.conf",
	"/run/NetworkManager/no-stub-resolv.conf",
	"/run/dnsmasq/resolv.conf",
}

// nameServers looks up names for one interface.
type nameServers struct {
	interfaceName string
	// running has each query that waits for its answer, so that a dead server does not collect them.
	running sync.Map
}

type query struct {
	host, network string
	// server is zero for the system's resolver.
	server netip.Addr
}

// lookUpHost asks every known name server at once through the interface, because the default route may use a dead modem,
// and a carrier's servers answer only its own. It also asks the system's resolver. Each IP version has its own query.
func (n *nameServers) lookUpHost(ctx context.Context, host string, report func([]netip.Addr, error)) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for _, server := range append(listNameServers(), netip.Addr{}) {
		for _, network := range []string{"ip4", "ip6"} {
			key := query{host, network, server}
			if _, isRunning := n.running.LoadOrStore(key, true); isRunning {
				continue
			}
			goroutines.Go(func() {
				defer n.running.Delete(key)
				report(n.newResolver(server).LookupNetIP(ctx, network, host))
			})
		}
	}
}

// newResolver returns a resolver that asks server through the interface, or the system's for the zero address.
func (n *nameServers) newResolver(server netip.Addr) *net.Resolver {
	if !server.IsValid() {
		return net.DefaultResolver
	}
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		dialer, current := net.Dialer{Control: configureSocket(n.interfaceName, func(uintptr) {})}, inspectLink(n.interfaceName)
		if sources := current.listSources(server); len(sources) > 0 && sources[0].IsValid() {
			if dialer.LocalAddr = (&net.UDPAddr{IP: sources[0].AsSlice()}); network == "tcp" {
				dialer.LocalAddr = &net.TCPAddr{IP: sources[0].AsSlice()}
			}
		}
		connection, err := dialer.DialContext(ctx, network, netip.AddrPortFrom(server, dnsPort).String())
		if err == nil {
			// The resolver itself would keep waiting for a dead server.
			context.AfterFunc(ctx, func() { connection.Close() })
		}
		return connection, err
	}
	return &net.Resolver{PreferGo: true, Dial: dial}
}

func listNameServers() (servers []netip.Addr) {
	for _, file := range nameServerFiles {
		if text, err := os.ReadFile(file); err == nil {
			servers = appendNameServers(servers, string(text))
		}
	}
	return servers
}

// appendNameServers appends the remote servers in text, which has the format of resolv.conf, that servers lacks.
func appendNameServers(servers []netip.Addr, text string) []netip.Addr {
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) < 2 || fields[0] != "nameserver" || len(servers) == maxNameServers {
			continue
		}
		if server, err := netip.ParseAddr(fields[1]); err == nil && !server.IsLoopback() && !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}
