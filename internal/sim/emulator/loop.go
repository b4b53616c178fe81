package emulator

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

// Each path index stands for one carrier, and has its own /12 of source addresses, from 127.16.0.0 on.
const (
	sourceAddressCount = 1 << 20
	firstSourceAddress = 127<<24 | sourceAddressCount
)

const cacheLineSize = 64

// sourceAddress is the IPv4 address of a camera's end of a path.
type sourceAddress [4]byte

type packetBuffer [core.MaxDatagramSize]byte

// packet is a datagram on a modelled link.
type packet struct {
	data         *packetBuffer
	size, copies int
}

type uplinkPacket struct {
	packet
	route udpsocket.Endpoint
	// nodePort is the port model that the packet has yet to pass, or nil.
	nodePort      *link.NodePort
	pathIndex     uint8
	hasPassedSite bool
}

// loop runs its vehicles at scheduled ticks. Agents see the scheduled time, so a loop that runs late
// and catches up does not disturb their timers; nodes see its packets late.
type loop struct {
	emulator *Emulator
	origin   media.Instant
	network  network
	cells    []*link.Cell
	// routeError is the first failure to resolve a node's address. It ends the loop.
	routeError error

	modems       map[sourceAddress]*modem
	addressCount int
	prefetchSum  byte // Keeps the compiler from removing the loads.

	uplink      timingWheel[uplinkPacket]
	wakeups     timingWheel[*vehicle]
	freeBuffers []*packetBuffer
	duePackets  []uplinkPacket
	dueVehicles []*vehicle
}

func newLoop(emulator *Emulator, origin media.Instant) (*loop, error) {
	newNetwork := newLoopbackNetwork
	if emulator.config.IsRemote {
		newNetwork = newRoutedNetwork
	}
	network, err := newNetwork()
	return &loop{emulator: emulator, origin: origin, network: network, modems: map[sourceAddress]*modem{}}, err
}

// run drives vehicles until ctx ends, and then closes the socket. It wakes phase after each multiple of
// ticksPerWakeup ticks. Loops that woke together would preempt every node at once.
func (l *loop) run(ctx context.Context, vehicles []*vehicle, ticksPerWakeup int, phase media.Instant) error {
	defer l.network.Close()
	for _, vehicle := range vehicles {
		vehicle.loop = l
		l.scheduleWakeup(vehicle, 0, 0)
		for _, cell := range vehicle.cells {
			if !slices.Contains(l.cells, cell) {
				l.cells = append(l.cells, cell)
			}
		}
	}
	for tick := media.Instant(0); ctx.Err() == nil; tick += tickInterval {
		sleepUntil(l.origin + phase + roundUp(tick-phase, tickInterval*media.Instant(ticksPerWakeup)))
		if err := cmp.Or(l.runTick(tick), l.routeError); err != nil {
			return err
		}
		if onTick := l.emulator.config.OnTick; onTick != nil {
			onTick(tick, l.readClock().Sub(tick))
		}
	}
	return nil
}

func (l *loop) readClock() media.Instant { return media.Now() - l.origin }

// sleepUntil sleeps in the kernel until a reading of media.Now. time.Sleep would also wake a second thread to look for work.
func sleepUntil(instant media.Instant) {
	for now := media.Now(); now < instant; now = media.Now() {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(instant-now))), nil) // It fails only when a signal interrupts it.
	}
}

func (l *loop) runTick(tick media.Instant) error {
	l.receiveFromNodes(tick)
	l.dueVehicles = l.wakeups.expire(tick, l.dueVehicles[:0])
	for _, vehicle := range l.dueVehicles {
		if vehicle.wakeup != tick {
			continue // An earlier wakeup replaced this one.
		}
		vehicle.wakeup = media.Never
		if err := vehicle.runUntil(roundDownToTick(tick.Add(vehicle.batchDelay))); err != nil {
			return err
		}
		l.scheduleWakeup(vehicle, vehicle.findNextEvent(), tick+tickInterval)
	}
	for _, cell := range l.cells {
		cell.Advance(tick)
	}
	return l.sendToNodes(tick)
}

// receiveFromNodes puts every datagram that is waiting in the socket on its modem's downlink, from
// the time at which the kernel received it.
func (l *loop) receiveFromNodes(tick media.Instant) {
	for {
		datagrams := l.network.Receive()
		for i := range datagrams {
			datagram := &datagrams[i]
			address := sourceAddress(datagram.From.LocalAddress().As4())
			modem := l.modems[address]
			if modem == nil {
				continue
			}
			sentAt, isAccepted := datagram.ArrivedAt, true
			if len(l.emulator.config.NodePorts) > 0 {
				_, port := modem.findPort(address)
				sentAt, isAccepted = port.nodePort.Send(sentAt, len(datagram.Data)+link.HeaderSize)
			}
			if !isAccepted {
				continue
			}
			modem.countPacket(tick, len(datagram.Data))
			// A path's time must not decrease, and its ports lead to different nodes, so the node's delay comes second.
			transit := modem.path.SendDownlink(datagram.ArrivedAt-l.origin, len(datagram.Data))
			if transit.Arrival += sentAt - datagram.ArrivedAt; transit.Copies > 0 {
				buffer := l.allocateBuffer()
				p := packet{buffer, copy(buffer[:], datagram.Data), transit.Copies}
				modem.device.queueDownlink(downlinkPacket{transit.Arrival, address, p})
				l.scheduleWakeup(modem.device.vehicle, transit.Arrival, tick)
			}
		}
		if len(datagrams) < udpsocket.BatchSize {
			return
		}
	}
}

func (l *loop) sendToNodes(tick media.Instant) error {
	l.duePackets = l.uplink.expire(tick, l.duePackets[:0])
	l.duePackets = slices.DeleteFunc(l.duePackets, func(p uplinkPacket) bool { return !l.passBottlenecks(tick, p) })
	// The packets left the CPU cache during their delay. Loading them in one pass overlaps the misses.
	var sum byte
	for _, p := range l.duePackets {
		for offset := 0; offset < p.size; offset += cacheLineSize {
			sum += p.data[offset]
		}
	}
	l.prefetchSum = sum
	for i := range l.duePackets {
		p := &l.duePackets[i] // A copy would escape to the heap through Send.
		for range p.copies {
			l.network.Send(&p.route, p.data[:p.size])
		}
		l.freeBuffer(p.data)
	}
	if errorCount := l.network.Flush(); errorCount > 0 {
		return fmt.Errorf("the kernel refused to send %d datagrams to the nodes", errorCount)
	}
	return nil
}

// passBottlenecks reports whether p passes the site's link and its node's port at tick. Otherwise it drops or reschedules p.
func (l *loop) passBottlenecks(tick media.Instant, p uplinkPacket) bool {
	delivery, isAccepted, size := tick, true, p.copies*(p.size+link.HeaderSize)
	if !p.hasPassedSite {
		delivery, isAccepted = l.emulator.config.Site.PassPacket(tick, int(p.pathIndex), size)
		p.hasPassedSite = true
	}
	if isAccepted && delivery == tick && p.nodePort != nil {
		delivery, isAccepted = p.nodePort.Receive(l.origin+tick, size)
		delivery, p.nodePort = delivery-l.origin, nil
	}
	switch {
	case !isAccepted:
		l.freeBuffer(p.data)
	case delivery > tick:
		l.uplink.add(roundUpToTick(delivery), p)
	default:
		return true
	}
	return false
}

// scheduleWakeup wakes vehicle as late as it may be for an event at eventTime, and not before earliestTick.
func (l *loop) scheduleWakeup(vehicle *vehicle, eventTime, earliestTick media.Instant) {
	if eventTime == media.Never {
		return
	}
	if tick := max(roundUpToTick(eventTime.Add(vehicle.batchDelay)), earliestTick); tick < vehicle.wakeup {
		vehicle.wakeup = tick
		l.wakeups.add(tick, vehicle)
	}
}

func (l *loop) allocateBuffer() *packetBuffer {
	last := len(l.freeBuffers) - 1
	if last < 0 {
		return new(packetBuffer)
	}
	buffer := l.freeBuffers[last]
	l.freeBuffers = l.freeBuffers[:last]
	return buffer
}

func (l *loop) freeBuffer(buffer *packetBuffer) { l.freeBuffers = append(l.freeBuffers, buffer) }

// allocateAddress returns an unused source address and routes its downlink to m.
func (l *loop) allocateAddress(m *modem) sourceAddress {
	for {
		var address sourceAddress
		binary.BigEndian.PutUint32(address[:], firstSourceAddress+uint32(m.index*sourceAddressCount+l.addressCount%sourceAddressCount))
		l.addressCount++
		if l.modems[address] == nil {
			l.modems[address] = m
			return address
		}
	}
}

func (l *loop) releaseAddress(address sourceAddress) {
	delete(l.modems, address)
	l.network.closeAddress(address)
}
