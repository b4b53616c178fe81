package modem

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"example.com/fieldcam/internal/wait"
)

const (
	// refreshInterval is the age at which a name is looked up again although the path works.
	refreshInterval = 10 * time.Minute
	// maxAddressesPerFamily limits a name's IP addresses of one version. Those at which a node has answered may take half.
	maxAddressesPerFamily = 8
	hostCacheVersion      = 1
)

// resolver collects the IP addresses of host names. Every answer of every name server adds candidates, and none removes
// an address at which a node has answered, so a dead, partial or lying server stops no path. Only those are saved.
type resolver struct {
	config Config
	// lookUp passes each answer for host to report, and returns after the last.
	lookUp func(ctx context.Context, host string, report func([]netip.Addr, error))
	wakeUp chan struct{}

	mutex     sync.Mutex // A leaf lock.
	entries   map[string]*resolverEntry
	needsSave bool
}

type resolverEntry struct {
	// kept has the addresses at which a node has answered, and listed those of lookups. Each has the newest first.
	kept, listed []netip.Addr
	err          error
	isDue        bool
	refreshAt    time.Time
}

// hostCache is the content of Config.HostCacheFile.
type hostCache struct {
	Version int                     `json:"version"`
	Hosts   map[string][]netip.Addr `json:"hosts"`
}

func newResolver(config Config) *resolver {
	servers := &nameServers{interfaceName: config.Interface}
	r := &resolver{config: config, lookUp: servers.lookUpHost, wakeUp: make(chan struct{}, 1), entries: make(map[string]*resolverEntry)}
	if err := r.loadCache(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("ignoring the host name cache", "file", config.HostCacheFile, "error", err)
	}
	return r
}

// resolveHost returns what is known of host now, and the latest error of a lookup. It has host looked up if the answers
// are old, or with needsFreshAnswers.
func (r *resolver) resolveHost(host string, needsFreshAnswers bool) ([]netip.Addr, error) {
	if literal, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{literal.Unmap()}, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := cmp.Or(r.entries[host], &resolverEntry{})
	if r.entries[host] = entry; needsFreshAnswers || time.Now().After(entry.refreshAt) {
		entry.isDue, entry.refreshAt = true, time.Now().Add(refreshInterval)
		wait.Notify(r.wakeUp)
	}
	return entry.listAddresses(), entry.err
}

// listKnownAddresses is resolveHost without a lookup.
func (r *resolver) listKnownAddresses(host string) []netip.Addr {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cmp.Or(r.entries[host], &resolverEntry{}).listAddresses()
}

func (e *resolverEntry) listAddresses() []netip.Addr {
	return prependAddresses(e.listed, e.kept, maxAddressesPerFamily)
}

// prependAddresses returns added and then ips, without duplicates, and with at most limit addresses of each IP version.
func prependAddresses(ips, added []netip.Addr, limit int) (result []netip.Addr) {
	counts := map[bool]int{}
	for _, ip := range slices.Concat(added, ips) {
		if ip = ip.Unmap(); counts[ip.Is4()] < limit && !slices.Contains(result, ip) {
			counts[ip.Is4()]++
			result = append(result, ip)
		}
	}
	return result
}

// keepAddress keeps each answer that has led to target: itself, or the parts of its NAT64 translation.
func (r *resolver) keepAddress(target netip.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	used := []netip.Addr{target}
	for _, answer := range cmp.Or(r.entries[nat64DiscoveryHost], &resolverEntry{}).listAddresses() {
		if prefix, isFound := findNAT64Prefix(answer); isFound && prefix.Contains(target) {
			used = append(used, answer, extractAddress(prefix, target))
		}
	}
	for _, entry := range r.entries {
		for _, ip := range used {
			if isKept := slices.Contains(entry.kept, ip); isKept || slices.Contains(entry.listed, ip) {
				entry.kept, r.needsSave = prependAddresses(entry.kept, []netip.Addr{ip}, maxAddressesPerFamily/2), r.needsSave || !isKept
			}
		}
	}
	if r.needsSave {
		wait.Notify(r.wakeUp)
	}
}

// expireEntries has each name looked up again at its next use. The old answers stay in use.
func (r *resolver) expireEntries() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.entries {
		entry.refreshAt = time.Time{}
	}
}

// run starts the lookups that are due and saves the cache, until ctx ends.
func (r *resolver) run(ctx context.Context) {
	var lookups sync.WaitGroup
	defer lookups.Wait()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-r.wakeUp:
		}
		dueHosts, unsaved := r.takeWork()
		for _, host := range dueHosts {
			lookups.Go(func() { r.lookUp(ctx, host, func(ips []netip.Addr, err error) { r.addAnswer(host, ips, err) }) })
		}
		if unsaved != nil && r.config.HostCacheFile != "" {
			if err := r.saveCache(unsaved); err != nil {
				r.config.Logger.Warn("cannot save the host name cache", "file", r.config.HostCacheFile, "error", err)
			}
		}
	}
}

// takeWork returns the names to look up, and the cache if it has changed.
func (r *resolver) takeWork() (dueHosts []string, unsaved *hostCache) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.needsSave {
		unsaved, r.needsSave = &hostCache{Version: hostCacheVersion, Hosts: map[string][]netip.Addr{}}, false
	}
	for host, entry := range r.entries {
		if entry.isDue {
			dueHosts, entry.isDue = append(dueHosts, host), false
		}
		if unsaved != nil && len(entry.kept) > 0 {
			unsaved.Hosts[host] = entry.kept
		}
	}
	return dueHosts, unsaved
}

func (r *resolver) addAnswer(host string, ips []netip.Addr, err error) {
	r.mutex.Lock()
	entry := r.entries[host]
	known := entry.listAddresses()
	entry.listed, entry.err = prependAddresses(entry.listed, ips, maxAddressesPerFamily), err
	hasNewAddress := slices.ContainsFunc(entry.listAddresses(), func(ip netip.Addr) bool { return !slices.Contains(known, ip) })
	r.mutex.Unlock()
	if hasNewAddress {
		r.config.OnNewRoutes()
	}
}

func (r *resolver) loadCache() error {
	data, err := os.ReadFile(r.config.HostCacheFile)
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
		r.entries[host] = &resolverEntry{kept: prependAddresses(nil, ips, maxAddressesPerFamily/2), listed: ips}
	}
	return nil
}

func (r *resolver) saveCache(cache *hostCache) error {
	data, err := json.Marshal(cache)
	if err != nil {
		return err
	}
	return renameio.WriteFile(r.config.HostCacheFile, data, 0o600)
}
