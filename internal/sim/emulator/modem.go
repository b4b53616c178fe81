package emulator

import (
	"cmp"
	"math/rand/v2"
	"net/netip"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

// modem is one path of a device: the vehicle's link model and the device's source addresses.
type modem struct {
	device       *Device
	index        int
	path         *link.Path
	random       *rand.Rand
	ports        bond.PortTable[sourcePort]
	addressCount int // The link's count of address changes when the ports were opened.
}

// sourcePort stands for one of the agent's sockets. Its address is zero until its first packet.
type sourcePort struct {
	address  sourceAddress
	route    udpsocket.Endpoint
	hasRoute bool
	nodePort *link.NodePort
}

// send puts datagram, whose payload is in buffer, on the uplink. It reports whether it keeps buffer.
func (m *modem) send(now media.Instant, buffer *packetBuffer, datagram *core.Datagram) bool {
	loop, size := m.device.loop, len(datagram.Payload)
	if count := m.path.AddressCount(now); count != m.addressCount {
		m.addressCount = count
		m.releaseAddresses()
	}
	port := m.ports.SelectPort(now, datagram.Port)
	if port.address == (sourceAddress{}) {
		loop.routeError = cmp.Or(loop.routeError, m.openRoute(port, datagram.Address))
	}
	p := uplinkPacket{packet: packet{data: buffer, size: size}, route: port.route, nodePort: port.nodePort, pathIndex: uint8(m.index)}
	if m.path.Cell() != nil {
		m.sendInCell(now, p, port.hasRoute)
		return true
	}
	return loop.scheduleUplink(&p, port.hasRoute, m.path.SendUplink(now, size))
}

func (m *modem) countPacket(now media.Instant, payloadSize int) {
	if onPacket := m.device.config.Observer.OnMeteredPacket; onPacket != nil && !m.device.config.Plan.Paths[m.index].IsUnmetered() {
		onPacket(now, payloadSize+link.HeaderSize)
	}
}

func (m *modem) openRoute(port *sourcePort, namedAddress string) error {
	loop := m.device.loop
	port.address = loop.allocateAddress(m)
	node, err := loop.emulator.chooseNode(namedAddress, m.random)
	if !node.IsValid() {
		return err
	}
	port.route, port.hasRoute = udpsocket.NewEndpoint(node, netip.AddrFrom4(port.address)), true
	port.nodePort = loop.emulator.config.NodePorts[node]
	if loop.network.openAddress(port.address, node) != nil {
		port.hasRoute = false
		loop.emulator.refusedPortCount.Add(1)
	}
	return nil
}

// sendInCell is separate because its callback costs an allocation.
func (m *modem) sendInCell(now media.Instant, p uplinkPacket, hasRoute bool) {
	m.path.EnqueueUplink(now, p.size, func(transit link.Transit) {
		if loop := m.device.loop; !loop.scheduleUplink(&p, hasRoute, transit) {
			loop.freeBuffer(p.data)
		}
	})
}

// scheduleUplink reports whether p will reach a node.
func (l *loop) scheduleUplink(p *uplinkPacket, hasRoute bool, transit link.Transit) bool {
	if p.copies = transit.Copies; p.copies == 0 || !hasRoute {
		return false
	}
	l.uplink.add(roundUpToTick(transit.Arrival), *p)
	return true
}

// findPort returns the open port that has address.
func (m *modem) findPort(address sourceAddress) (index bond.PortIndex, port *sourcePort) {
	index, _ = m.ports.FindPort(func(open *sourcePort) bool {
		port = open
		return open.address == address
	})
	return index, port
}

// releaseAddresses stops receiving on every address.
func (m *modem) releaseAddresses() { m.ports.CloseExpired(media.Never) }
