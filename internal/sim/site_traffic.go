package sim

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// trafficInterval bounds the traffic that goes uncounted when a connection closes.
const trafficInterval = time.Second

// trafficMeter sums what the kernel has counted on the TCP sockets between nodes of different sites. It therefore
// works with and without proxies.
type trafficMeter struct {
	sitesByAddress map[netip.Addr]int
	receivedBytes  map[[2]uint32]uint64 // By socket cookie.
}

// readTotalBytes returns the bytes of all sockets that it has seen, including those that have closed since.
func (m *trafficMeter) readTotalBytes() (total int64, err error) {
	sockets, err := netlink.SocketDiagTCPInfo(unix.AF_INET)
	if err != nil {
		return 0, fmt.Errorf("read the kernel's TCP counters: %w", err)
	}
	findSite := func(ip []byte) (int, bool) {
		address, _ := netip.AddrFromSlice(ip)
		site, isNode := m.sitesByAddress[address.Unmap()]
		return site, isNode
	}
	for _, socket := range sockets {
		id := socket.InetDiagMsg.ID
		localSite, isLocalNode := findSite(id.Source)
		if remoteSite, isRemoteNode := findSite(id.Destination); isLocalNode && isRemoteNode && localSite != remoteSite && socket.TCPInfo != nil {
			m.receivedBytes[id.Cookie] = socket.TCPInfo.Bytes_received
		}
	}
	for _, count := range m.receivedBytes {
		total += int64(count)
	}
	return total, nil
}

// measureSiteTraffic records the bytes between sites from now until ctx ends.
func (r *localRun) measureSiteTraffic(ctx context.Context) {
	meter := trafficMeter{sitesByAddress: map[netip.Addr]int{}, receivedBytes: map[[2]uint32]uint64{}}
	for _, n := range r.processes {
		meter.sitesByAddress[n.Address] = n.record.Site
	}
	startBytes, err := meter.readTotalBytes()
	for err == nil {
		var endBytes int64
		isLast := !r.clock.waitUntil(ctx, r.clock.now().Add(trafficInterval))
		if endBytes, err = meter.readTotalBytes(); err == nil && isLast {
			r.history.SiteTrafficBytes = new(endBytes - startBytes)
			return
		}
	}
	r.printProgress("the traffic between sites is not counted: %v", err)
}
