package emulator

import (
	"context"
	"net/netip"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
)

// Source addresses run from 127.1.0.0 up to 127.255.0.0.
const (
	firstSourceAddress sourceAddress = 127<<24 | 1<<16
	sourceAddressCount               = 254 << 16
)

// sourceAddress is an IPv4 address as an integer.
type sourceAddress uint32

// packet is a datagram on a modelled link, in either direction.
type packet struct {
	node   netip.AddrPort // Set on the uplink only.
	source sourceAddress  // The camera's end.
	size   int
	copies int
	data   [core.MaxDatagramSize]byte
}

// loop runs its devices at scheduled ticks. Agents see the scheduled time, so a loop that runs late
// and catches up does not disturb their timers; nodes see its packets late.
type loop struct {
	emulator *Emulator
	origin   media.Instant
	socket   *socket

	modems       map[sourceAddress]*modem
	addressCount int

	uplink, downlink timingWheel[*packet]
	wakeups          timingWheel[*Device]
	freePackets      []*packet
	duePackets       []*packet
	dueDevices       []*Device
}

func (l *loop) run(ctx context.Context, devices []*Device) (err error) {
	if l.socket, err = openSocket(); err != nil {
		return err
	}
	defer l.socket.close()
	l.modems = make(map[sourceAddress]*modem)
	for _, device := range devices {
		device.loop = l
		l.scheduleWakeup(device, 0)
	}
	for tick := media.Instant(0); ctx.Err() == nil; tick += tickInterval {
		time.Sleep(tick.Sub(l.readClock()))
		if err := l.runTick(tick); err != nil {
			return err
		}
		if onTick := l.emulator.config.OnTick; onTick != nil {
			onTick(tick, l.readClock().Sub(tick))
		}
	}
	return nil
}

func (l *loop) readClock() media.Instant { return media.Now() - l.origin }

func (l *loop) runTick(tick media.Instant) error {
	if err := l.receiveFromNodes(); err != nil {
		return err
	}
	l.deliverToAgents(tick)
	l.dueDevices = l.wakeups.expire(tick, l.dueDevices[:0])
	for _, device := range l.dueDevices {
		if device.wakeup != tick {
			continue // An earlier wakeup replaced this one.
		}
		device.wakeup = media.Never
		if err := device.advance(tick); err != nil {
			return err
		}
		l.scheduleWakeup(device, max(device.findDeadline(), tick+tickInterval))
	}
	l.duePackets = l.uplink.expire(tick, l.duePackets[:0])
	l.freePackets = append(l.freePackets, l.duePackets...)
	return l.socket.send(l.duePackets)
}

// receiveFromNodes puts every datagram that is waiting in the socket on its modem's downlink.
func (l *loop) receiveFromNodes() error {
	for {
		count, err := l.socket.receive()
		now := l.readClock()
		for i := range count {
			source, datagram := l.socket.getReceived(i)
			modem := l.modems[source]
			if modem == nil {
				continue
			}
			if transit := modem.path.SendDownlink(now, len(datagram)); transit.Copies > 0 {
				p := l.allocatePacket()
				p.source, p.size, p.copies = source, copy(p.data[:], datagram), transit.Copies
				l.downlink.add(roundUpToTick(transit.Arrival), p)
			}
		}
		if count < batchSize {
			return err
		}
	}
}

func (l *loop) deliverToAgents(tick media.Instant) {
	l.duePackets = l.downlink.expire(tick, l.duePackets[:0])
	for _, p := range l.duePackets {
		if modem := l.modems[p.source]; modem != nil {
			modem.device.handlePacket(tick, modem.index, p)
			l.scheduleWakeup(modem.device, tick)
		}
	}
	l.freePackets = append(l.freePackets, l.duePackets...)
}

func (l *loop) scheduleWakeup(device *Device, deadline media.Instant) {
	if deadline == media.Never {
		return
	}
	if tick := roundUpToTick(deadline); tick < device.wakeup {
		device.wakeup = tick
		l.wakeups.add(tick, device)
	}
}

func (l *loop) allocatePacket() *packet {
	last := len(l.freePackets) - 1
	if last < 0 {
		return new(packet)
	}
	p := l.freePackets[last]
	l.freePackets = l.freePackets[:last]
	return p
}

// allocateAddress returns an unused source address and routes its downlink to m.
func (l *loop) allocateAddress(m *modem) sourceAddress {
	for {
		address := firstSourceAddress + sourceAddress(l.addressCount%sourceAddressCount)
		l.addressCount++
		if l.modems[address] == nil {
			l.modems[address] = m
			return address
		}
	}
}
