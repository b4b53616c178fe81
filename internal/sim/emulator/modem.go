package emulator

import (
	"math/rand/v2"
	"net/netip"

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
	// current is zero until the next packet allocates an address. previous still receives after a rebind.
	current, previous sourceAddress
	route             udpsocket.Endpoint
	hasRoute          bool
	addressCount      int // The link's count of address changes when current was allocated.
}

// send puts p, which the agent addressed to namedAddress, on the uplink. It reports whether p will
// reach a node.
func (m *modem) send(now media.Instant, p *packet, namedAddress string) bool {
	loop := m.device.loop
	if count := m.path.AddressCount(now); count != m.addressCount {
		m.addressCount = count
		m.releaseAddresses()
	}
	if m.current == (sourceAddress{}) {
		m.current = loop.allocateAddress(m)
		node := loop.emulator.chooseNode(namedAddress, m.random)
		m.route, m.hasRoute = udpsocket.NewEndpoint(node, netip.AddrFrom4(m.current)), node.IsValid()
	}
	transit := m.path.SendUplink(now, p.size)
	if transit.Copies == 0 || !m.hasRoute {
		return false
	}
	p.route, p.copies = m.route, transit.Copies
	loop.uplink.add(roundUpToTick(transit.Arrival), p)
	return true
}

// rebind makes the next packet leave from a new address.
func (m *modem) rebind() {
	delete(m.device.loop.modems, m.previous)
	m.previous, m.current = m.current, sourceAddress{}
}

func (m *modem) releaseAddresses() {
	delete(m.device.loop.modems, m.previous)
	delete(m.device.loop.modems, m.current)
	m.previous, m.current = sourceAddress{}, sourceAddress{}
}
