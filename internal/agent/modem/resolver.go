package modem

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
)

const (
	refreshInterval     = time.Minute
	lookupRetryInterval = time.Second
	hostCacheVersion    = 1
)

// resolver caches host names, in memory and on disk. Lookups run in the background, and the last answer
// stays in use while they fail, so a dead DNS server stops no path that has worked before.
type resolver struct {
	lookUp     func(ctx context.Context, host string) ([]netip.Addr, error)
	cacheFile  string
	logger     *slog.Logger
	goroutines sync.WaitGroup

	// fileMutex orders the writes of cacheFile. Lock it before mutex.
	fileMutex, mutex sync.Mutex
	entries          map[string]*resolverEntry
}

type resolverEntry struct {
	ips       []netip.Addr
	err       error
	isRunning bool
	refreshAt time.Time
}

// hostCache is the content of Config.HostCacheFile.
type hostCache struct {
	Version int                     `json:"version"`
	Hosts   map[string][]netip.Addr `json:"hosts"`
}

func newResolver(config Config) *resolver {
	r := &resolver{
		lookUp: func(ctx context.Context, host string) ([]netip.Addr, error) {
			return lookUpHost(ctx, config.Interface, host)
		},
		cacheFile: config.HostCacheFile,
		logger:    config.Logger,
		entries:   make(map[string]*resolverEntry),
	}
	if err := r.loadCache(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("ignoring the host name cache", "file", r.cacheFile, "error", err)
	}
	return r
}

// resolveAddress is resolveHost for "host:port".
func (r *resolver) resolveAddress(ctx context.Context, address string) (ips []netip.Addr, port uint16, err error) {
	if literal, err := netip.ParseAddrPort(address); err == nil {
		return []netip.Addr{literal.Addr().Unmap()}, literal.Port(), nil
	}
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, 0, err
	}
	portNumber, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, 0, err
	}
	ips, err = r.resolveHost(ctx, host)
	return ips, uint16(portNumber), err
}

// resolveHost returns what is known of host now: without a cached answer, nothing until its first lookup has ended.
func (r *resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries[host] == nil {
		r.entries[host] = &resolverEntry{}
	}
	entry := r.entries[host]
	if !entry.isRunning && time.Now().After(entry.refreshAt) {
		entry.isRunning = true
		r.goroutines.Go(func() { r.refreshEntry(ctx, host, entry) })
	}
	return entry.ips, entry.err
}

// expireEntries has each name looked up again at its next use. The old answers stay in use until then.
func (r *resolver) expireEntries() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.entries {
		entry.refreshAt = time.Time{}
	}
}

func (r *resolver) refreshEntry(ctx context.Context, host string, entry *resolverEntry) {
	ips, err := r.lookUp(ctx, host)
	for index, ip := range ips {
		ips[index] = ip.Unmap()
	}
	// Sorting keeps a DNS server's rotation from moving a working path.
	slices.SortFunc(ips, netip.Addr.Compare)

	r.mutex.Lock()
	hasChanged := err == nil && !slices.Equal(ips, entry.ips)
	if err == nil {
		*entry = resolverEntry{ips: ips, refreshAt: time.Now().Add(refreshInterval)}
	} else {
		*entry = resolverEntry{ips: entry.ips, err: err, refreshAt: time.Now().Add(lookupRetryInterval)}
	}
	r.mutex.Unlock()

	if hasChanged && r.cacheFile != "" {
		if err := r.saveCache(); err != nil {
			r.logger.Warn("cannot save the host name cache", "file", r.cacheFile, "error", err)
		}
	}
}

func (r *resolver) loadCache() error {
	data, err := os.ReadFile(r.cacheFile)
	if err != nil {
		return err
	}
	var cache hostCache
	if err := json.Unmarshal(data, &cache); err != nil {
		return err
	}
	if cache.Version != hostCacheVersion {
		return fmt.Errorf("format version %d is not the supported version %d", cache.Version, hostCacheVersion)
	}
	for host, ips := range cache.Hosts {
		r.entries[host] = &resolverEntry{ips: ips}
	}
	return nil
}

func (r *resolver) saveCache() error {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	cache := hostCache{Version: hostCacheVersion, Hosts: make(map[string][]netip.Addr)}
	r.mutex.Lock()
	for host, entry := range r.entries {
		cache.Hosts[host] = entry.ips
	}
	r.mutex.Unlock()
	data, err := json.Marshal(cache)
	if err != nil {
		return err
	}
	return renameio.WriteFile(r.cacheFile, data, 0o600)
}
