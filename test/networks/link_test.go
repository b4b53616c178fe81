package networks_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	ethernetHeaderSize = 14
	dnsPort            = 53
	// maxQueueDelay is the depth of a link's queue.
	maxQueueDelay = 300 * time.Millisecond
)

var linkCount atomic.Int32

// packet is what a filter sees of a TCP or UDP packet. The ports are those of the uplink, in either direction.
type packet struct {
	isUplink, isIPv6, isUDP bool
	dscp                    uint8
	size                    int
	vehiclePort, serverPort uint16
}

func (p packet) isIngestUDP() bool { return p.isUDP && p.serverPort != dnsPort }

// linkConfig describes each direction of a link. The zero value is a perfect one.
type linkConfig struct {
	delay time.Duration
	loss  float64
	kbps  int
	// newCapacity, if set, returns for each direction a function that gives the current kbps.
	newCapacity func() func() int
}

// link is a modem: two TAP devices, between which the test passes the packets.
type link struct {
	linkConfig
	// subnet is the link's number, in 10.0.subnet.0/24 and 2001:db8:b:subnet::/64. The network has host 1, and the vehicle host 2.
	subnet                     int
	isDropped                  atomic.Pointer[func(packet) bool]
	uplinkBytes, downlinkBytes atomic.Int64
	// videoPort is the server's port of the latest large packet on the uplink.
	videoPort atomic.Int32
}

func (l *link) getGatewayIPv4() string { return fmt.Sprintf("10.0.%d.1", l.subnet) }
func (l *link) getGatewayIPv6() string { return fmt.Sprintf("2001:db8:b:%d::1", l.subnet) }

// setFilter makes the link drop the packets for which isDropped is true. Nil drops none.
func (l *link) setFilter(isDropped func(packet) bool) { l.isDropped.Store(&isDropped) }

func openTAP(t testing.TB, name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Skipf("open /dev/net/tun: %v", err)
	}
	request, err := unix.NewIfreq(name)
	require.NoError(t, err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(descriptor), name)
}

// addLink gives namespace an interface with IPv4, IPv6 and a default route for each.
func addLink(t testing.TB, namespace, name string, config linkConfig) *link {
	l := &link{linkConfig: config, subnet: int(linkCount.Add(1))}
	l.setFilter(nil)
	vehicleName, networkName := fmt.Sprint("vehicle", l.subnet), fmt.Sprint("network", l.subnet)
	vehicleEnd, networkEnd := openTAP(t, vehicleName), openTAP(t, networkName)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { l.forwardPackets(vehicleEnd, networkEnd, true) })
	goroutines.Go(func() { l.forwardPackets(networkEnd, vehicleEnd, false) })
	t.Cleanup(func() {
		vehicleEnd.Close()
		networkEnd.Close()
		goroutines.Wait()
	})
	runIP(t, "link set %s netns %s name %s", vehicleName, namespace, name)
	for host, end := range [][2]string{{"", networkName}, {"-n " + namespace, name}} {
		runIP(t, "%s address add 10.0.%d.%d/24 dev %s", end[0], l.subnet, host+1, end[1])
		runIP(t, "%s address add 2001:db8:b:%d::%d/64 dev %s nodad", end[0], l.subnet, host+1, end[1])
		runIP(t, "%s address add fe80::%d/64 dev %s nodad", end[0], host+1, end[1])
		runIP(t, "%s link set %s up", end[0], end[1])
	}
	for _, gateway := range []string{l.getGatewayIPv4(), l.getGatewayIPv6()} {
		runIP(t, "-n %s route add default via %s dev %s metric %d", namespace, gateway, name, l.subnet)
	}
	return l
}

// forwardPackets passes address resolution at once, and TCP and UDP through the filter, the loss and the queue.
func (l *link) forwardPackets(from, to *os.File, isUplink bool) {
	type flight struct {
		frame     []byte
		arrivesAt time.Time
	}
	flights, byteCount := make(chan flight, 1<<14), &l.downlinkBytes
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(flights)
	writer.Go(func() {
		for next := range flights {
			time.Sleep(time.Until(next.arrivesAt))
			_, _ = to.Write(next.frame) // It fails while the interface is down.
		}
	})
	seed := uint64(2 * l.subnet)
	if isUplink {
		seed, byteCount = seed+1, &l.uplinkBytes
	}
	random, buffer, busyUntil := rand.New(rand.NewPCG(seed, 0)), make([]byte, 2000), time.Now()
	getKbps := func() int { return l.kbps }
	if l.newCapacity != nil {
		getKbps = l.newCapacity()
	}
	for {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		parsed, isTransport := parsePacket(buffer[:size], isUplink)
		if !isTransport {
			_, _ = to.Write(buffer[:size])
			continue
		}
		byteCount.Add(int64(parsed.size))
		if isDropped := *l.isDropped.Load(); isDropped != nil && isDropped(parsed) || random.Float64() < l.loss || time.Until(busyUntil) > maxQueueDelay {
			continue
		}
		if isUplink && parsed.size > 1000 {
			l.videoPort.Store(int32(parsed.serverPort))
		}
		if now := time.Now(); busyUntil.Before(now) {
			busyUntil = now
		}
		if kbps := getKbps(); kbps > 0 {
			busyUntil = busyUntil.Add(time.Duration(8*parsed.size) * time.Millisecond / time.Duration(kbps))
		}
		flights <- flight{bytes.Clone(buffer[:size]), busyUntil.Add(l.delay)}
	}
}

func parsePacket(frame []byte, isUplink bool) (p packet, isTransport bool) {
	ip := frame[ethernetHeaderSize:]
	var protocol byte
	var ports []byte
	switch p.isUplink, p.size = isUplink, len(ip); binary.BigEndian.Uint16(frame[ethernetHeaderSize-2:]) {
	case unix.ETH_P_IP:
		p.dscp, protocol, ports = ip[1]>>2, ip[9], ip[20:]
	case unix.ETH_P_IPV6:
		p.isIPv6, p.dscp, protocol, ports = true, uint8(binary.BigEndian.Uint16(ip)>>6&0x3f), ip[6], ip[40:]
	}
	if p.isUDP = protocol == unix.IPPROTO_UDP; !p.isUDP && protocol != unix.IPPROTO_TCP {
		return p, false
	}
	if p.vehiclePort, p.serverPort = binary.BigEndian.Uint16(ports), binary.BigEndian.Uint16(ports[2:]); !isUplink {
		p.vehiclePort, p.serverPort = p.serverPort, p.vehiclePort
	}
	return p, true
}
