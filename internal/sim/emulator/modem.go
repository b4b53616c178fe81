package emulator

import (
	"math/rand/v2"
	"net/netip"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/ingest/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

// modem is one path of a device: its link model and its source addresses.
type modem struct {
	device *Device
	index  int
	path   *link.Path
	random *rand.Rand
	// current is zero until the next packet allocates an address.
	current sourceAddress
	// retired are the addresses that still receive after a rebind, oldest first.
	retired      []retiredAddress
	route        udpsocket.Endpoint
	hasRoute     bool
	addressCount int // The link's count of address changes when current was allocated.
}

type retiredAddress struct {
	address sourceAddress
	expiry  media.Instant
}

// send puts size bytes of buffer, which the agent addressed to namedAddress, on the uplink. It
// reports whether they will reach a node, in which case it keeps buffer.
func (m *modem) send(now media.Instant, buffer *packetBuffer, size int, namedAddress string) bool {
	loop := m.device.loop
	if count := m.path.AddressCount(now); count != m.addressCount {
		m.addressCount = count
		m.releaseAddresses()
	}
	m.releaseExpiredAddresses(now)
	if m.current == (sourceAddress{}) {
		m.current = loop.allocateAddress(m)
		node := loop.emulator.chooseNode(namedAddress, m.random)
		m.route, m.hasRoute = udpsocket.NewEndpoint(node, netip.AddrFrom4(m.current)), node.IsValid()
	}
	transit := m.path.SendUplink(now, size)
	if transit.Copies == 0 || !m.hasRoute {
		return false
	}
	loop.uplink.add(roundUpToTick(transit.Arrival), uplinkPacket{packet{buffer, size, transit.Copies}, m.route})
	return true
}

// rebind makes the next packet leave from a new address.
func (m *modem) rebind(now media.Instant) {
	m.retired = append(m.retired, retiredAddress{m.current, now.Add(bond.OldPortLifetime)})
	m.current = sourceAddress{}
}

func (m *modem) releaseExpiredAddresses(now media.Instant) {
	for ; len(m.retired) > 0 && m.retired[0].expiry <= now; m.retired = m.retired[1:] {
		delete(m.device.loop.modems, m.retired[0].address)
	}
}

// releaseAddresses stops receiving on every address.
func (m *modem) releaseAddresses() {
	m.rebind(0)
	m.releaseExpiredAddresses(media.Never)
}
