package modem

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	refreshInterval     = time.Minute
	lookupRetryInterval = time.Second
)

// resolver caches host names. Lookups run in the background, and the last answer stays in use while
// they fail, so a dead DNS server stops no path that has worked before.
type resolver struct {
	mutex   sync.Mutex
	entries map[string]*resolverEntry
}

type resolverEntry struct {
	candidates []netip.AddrPort
	err        error
	isRunning  bool
	refreshAt  time.Time
}

// resolveAddress returns what is known of address now: nothing until its first lookup has ended.
func (r *resolver) resolveAddress(ctx context.Context, address string, goroutines *sync.WaitGroup) ([]netip.AddrPort, error) {
	if literal, err := netip.ParseAddrPort(address); err == nil {
		return []netip.AddrPort{literal}, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries[address] == nil {
		r.entries[address] = &resolverEntry{}
	}
	entry := r.entries[address]
	if !entry.isRunning && time.Now().After(entry.refreshAt) {
		entry.isRunning = true
		goroutines.Go(func() {
			candidates, err := lookUpAddress(ctx, address)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			entry.isRunning, entry.err, entry.refreshAt = false, err, time.Now().Add(lookupRetryInterval)
			if err == nil {
				entry.candidates, entry.refreshAt = candidates, time.Now().Add(refreshInterval)
			}
		})
	}
	return entry.candidates, entry.err
}

// lookUpAddress sorts its result, so that a DNS server's rotation does not move a working path.
func lookUpAddress(ctx context.Context, address string) ([]netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	var candidates []netip.AddrPort
	for _, ip := range ips {
		candidates = append(candidates, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	slices.SortFunc(candidates, netip.AddrPort.Compare)
	return candidates, err
}
