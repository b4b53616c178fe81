package bondlab

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/wire"
)

type datagramKind uint8

const (
	kindUplink datagramKind = iota
	kindHello
	kindDownlink
	kindWelcome
	kindReset
)

func (k datagramKind) isUplink() bool { return k <= kindHello }

// address is a modem's source address and the node that it reaches.
type address struct {
	// serial is unique among a camera's addresses, and is not zero.
	serial int
	port   bond.PortIndex
	edge   int
}

type datagram struct {
	wire.Packet
	kind      datagramKind
	session   int
	address   address
	arrivesAt media.Instant
	// order keeps datagrams with the same arrival time in the order of their sending.
	order   int
	network *network
}

type modem struct {
	link           *link.Path
	ports          bond.PortTable[address]
	hasDownload    bool
	downloadOffset time.Duration
	lastDownlinkAt media.Instant
	// carrierIndex is the link's count of address changes when the ports were opened.
	carrierIndex int
	// capacity is read for samples only.
	capacity *link.Capacity
}

// network carries one camera's datagrams.
type network struct {
	cluster                 *cluster
	random                  *rand.Rand
	modems                  []modem
	inTransit               datagramHeap
	spare                   []*datagram
	sentCount, addressCount int
}

func (m *modem) closeOldPorts(now media.Instant) {
	if count := m.link.AddressCount(now); count != m.carrierIndex {
		m.carrierIndex, now = count, media.Never
	}
	m.ports.CloseExpired(now)
}

// passDownlinkQueue returns when a packet sent at now leaves the downlink queue, which a download fills in a sawtooth.
func (m *modem) passDownlinkQueue(now media.Instant) media.Instant {
	const minDelay, maxDelay, period = 200 * time.Millisecond, 1500 * time.Millisecond, 8 * time.Second
	if !m.hasDownload {
		return now
	}
	phase := float64((time.Duration(now)+m.downloadOffset)%period) / float64(period)
	m.lastDownlinkAt = max(m.lastDownlinkAt, now.Add(minDelay+time.Duration(phase*float64(maxDelay-minDelay))))
	return m.lastDownlinkAt
}

func (n *network) getAddress(now media.Instant, path wire.PathID, port bond.PortIndex) address {
	m := &n.modems[path]
	m.closeOldPorts(now)
	selected := m.ports.SelectPort(now, port)
	if selected.serial == 0 {
		n.addressCount++
		*selected = address{n.addressCount, port, n.cluster.drawNode(now, balancerDelay, n.random)}
	}
	return *selected
}

func (n *network) isReceiving(now media.Instant, path wire.PathID, target address) bool {
	m := &n.modems[path]
	m.closeOldPorts(now)
	_, isOpen := m.ports.FindPort(func(open *address) bool { return *open == target })
	return isOpen
}

// send passes a copy of message to its link, and returns the bytes that the link counts for it.
// An uplink message needs only the port of its address.
func (n *network) send(now media.Instant, message datagram) (linkSize int) {
	size := len(message.Payload) + wire.PacketOverhead
	clone := n.cloneDatagram(&message)
	if path := n.modems[message.Path].link; message.kind.isUplink() {
		clone.address = n.getAddress(now, message.Path, message.address.port)
		path.EnqueueUplink(now, size, func(transit link.Transit) { n.scheduleArrival(clone, transit) })
	} else {
		n.scheduleArrival(clone, path.SendDownlink(n.modems[message.Path].passDownlinkQueue(now), size))
	}
	return size + link.HeaderSize
}

func (n *network) cloneDatagram(message *datagram) *datagram {
	var clone *datagram
	if last := len(n.spare) - 1; last >= 0 {
		clone, n.spare = n.spare[last], n.spare[:last]
	} else {
		clone = &datagram{}
	}
	buffer := clone.Payload[:0]
	buffer = append(buffer, message.Payload...)
	*clone = *message
	clone.Payload = buffer
	return clone
}

// scheduleArrival takes ownership of message.
func (n *network) scheduleArrival(message *datagram, transit link.Transit) {
	if transit.Copies == 0 {
		n.spare = append(n.spare, message)
	}
	for index := range transit.Copies {
		if index > 0 {
			message = n.cloneDatagram(message)
		}
		n.sentCount++
		message.arrivesAt, message.order = transit.Arrival, n.sentCount
		if site := &n.cluster.site; message.kind.isUplink() && len(site.link) > 0 {
			message.network = n
			heap.Push(&site.arriving, message)
		} else {
			n.scheduleRead(message)
		}
	}
}

func (n *network) scheduleRead(message *datagram) {
	if message.kind.isUplink() {
		message.arrivesAt = n.cluster.findReadTime(message.arrivesAt, message.address.edge)
	}
	heap.Push(&n.inTransit, message)
}

func (n *network) getNextArrival() media.Instant {
	if len(n.inTransit) == 0 {
		return media.Never
	}
	return n.inTransit[0].arrivesAt
}

// deliverUntil passes the datagrams that have arrived to handle, except those that met a failed
// edge or an address that the modem no longer has.
func (n *network) deliverUntil(now media.Instant, handle func(*datagram)) {
	for n.getNextArrival() <= now {
		message := heap.Pop(&n.inTransit).(*datagram)
		_, isEdgeDown := n.cluster.findDowntime(now, message.address.edge)
		if !isEdgeDown && (message.kind.isUplink() || n.isReceiving(now, message.Path, message.address)) {
			handle(message)
		}
		n.spare = append(n.spare, message)
	}
}

type datagramHeap []*datagram

func (h datagramHeap) Len() int      { return len(h) }
func (h datagramHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *datagramHeap) Push(x any)   { *h = append(*h, x.(*datagram)) }

func (h datagramHeap) Less(i, j int) bool {
	return h[i].arrivesAt < h[j].arrivesAt || h[i].arrivesAt == h[j].arrivesAt && h[i].order < h[j].order
}

func (h *datagramHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
