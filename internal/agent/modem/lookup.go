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
	lookupTimeout = 30 * time.Second
	// systemLookupDelay is how long the name servers that the interface reaches have before the system's resolver is asked.
	systemLookupDelay = 500 * time.Millisecond
	maxNameServers    = 16
	dnsPort           = 53
)

// nameServerFiles are resolv.conf, and the files in which local stub resolvers list their upstream servers.
var nameServerFiles = []string{
	"/etc/resolv.conf",
	"/run/systemd/resolve/resolv.conf",
	"/run/NetworkManager/no-stub-resolv.conf",
	"/run/dnsmasq/resolv.conf",
}

// lookUpHost asks every known name server at once through the interface, because the default route may use
// a dead modem, and a carrier's servers answer only its own. The first answer wins.
func lookUpHost(ctx context.Context, interfaceName, host string) ([]netip.Addr, error) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()

	type answer struct {
		ips []netip.Addr
		err error
	}
	resolvers := listInterfaceResolvers(interfaceName)
	answers := make(chan answer, len(resolvers)+1)
	startLookup := func(resolver *net.Resolver, delay time.Duration) {
		goroutines.Go(func() {
			select {
			case <-time.After(delay):
				ips, err := resolver.LookupNetIP(ctx, "ip", host)
				answers <- answer{ips, err}
			case <-ctx.Done():
				answers <- answer{err: ctx.Err()}
			}
		})
	}
	var systemDelay time.Duration
	for _, resolver := range resolvers {
		startLookup(resolver, 0)
		systemDelay = systemLookupDelay
	}
	startLookup(net.DefaultResolver, systemDelay)

	var latest answer
	for range cap(answers) {
		if latest = <-answers; latest.err == nil {
			break
		}
	}
	return latest.ips, latest.err
}

// listInterfaceResolvers returns one resolver for each name server, bound to the interface.
func listInterfaceResolvers(interfaceName string) (resolvers []*net.Resolver) {
	if interfaceName == "" {
		return nil
	}
	var servers []netip.Addr
	for _, file := range nameServerFiles {
		if text, err := os.ReadFile(file); err == nil {
			servers = appendNameServers(servers, string(text))
		}
	}
	dialer := net.Dialer{Control: bindToInterface(interfaceName)}
	for _, server := range servers {
		resolvers = append(resolvers, &net.Resolver{
			PreferGo: true,
			Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
				connection, err := dialer.DialContext(ctx, network, netip.AddrPortFrom(server, dnsPort).String())
				if err == nil {
					// The resolver itself would keep waiting for a dead server after another has answered.
					context.AfterFunc(ctx, func() { connection.Close() })
				}
				return connection, err
			},
		})
	}
	return resolvers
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
