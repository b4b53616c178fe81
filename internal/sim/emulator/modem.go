package emulator

import (
	"math/rand/v2"
	"net/netip"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

// modem is one path of a device: its link model and its source addresses.
type modem struct {
	device *Device
	index  int
	path   *link.Path
	random *rand.Rand
	// current is 0 until the next packet allocates an address. previous still receives after a rebind.
	current, previous sourceAddress
	node              netip.AddrPort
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
	if m.current == 0 {
		m.current, m.node = loop.allocateAddress(m), loop.emulator.chooseNode(namedAddress, m.random)
	}
	transit := m.path.SendUplink(now, p.size)
	if transit.Copies == 0 || !m.node.IsValid() {
		return false
	}
	p.source, p.node, p.copies = m.current, m.node, transit.Copies
	loop.uplink.add(roundUpToTick(transit.Arrival), p)
	return true
}

// rebind makes the next packet leave from a new address.
func (m *modem) rebind() {
	delete(m.device.loop.modems, m.previous)
	m.previous, m.current = m.current, 0
}

func (m *modem) releaseAddresses() {
	delete(m.device.loop.modems, m.previous)
	delete(m.device.loop.modems, m.current)
	m.previous, m.current = 0, 0
}
