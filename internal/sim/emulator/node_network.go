package emulator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

const (
	nodeTunnelName = "nodes"
	// Outgoing TCP packets look in nodeRouteTable before the local table, which therefore moves to a later rule.
	nodeRouteTable                      = 100
	nodeRulePriority, localRulePriority = 1, 2
)

// NodeNetworkConfig configures a NodeNetwork.
type NodeNetworkConfig struct {
	// PortsByAddress has each node's own address, and PortsByAPI the address and port of its API.
	PortsByAddress   map[netip.Addr]*link.NodePort
	PortsByAPI       map[netip.AddrPort]*link.NodePort
	MTU, WorkerCount int
	// OnLag reports how late a worker finished a tick. All workers call it concurrently.
	OnLag func(now media.Instant, lag time.Duration)
}

// NodeNetwork passes each TCP packet between loopback addresses through the ports of its sending and its receiving node. Unlike
// behind a proxy, the kernel's TCP then meets the ports' loss and delay, and its acknowledgements count as packets.
type NodeNetwork struct {
	config NodeNetworkConfig
	tunnel *tunnel
	cancel context.CancelFunc
	group  sync.WaitGroup
}

// nodePacket is in flight. receiver is the port that it has yet to pass, or nil.
type nodePacket struct {
	data     []byte
	receiver *link.NodePort
}

// StartNodeNetwork also applies to the connections that are open. It requires a network namespace of the process's own.
func StartNodeNetwork(config NodeNetworkConfig) (*NodeNetwork, error) {
	t, err := openTunnel(nodeTunnelName, net.IPv4(192, 0, 2, 1), config.MTU, config.WorkerCount)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n := &NodeNetwork{config: config, tunnel: t, cancel: cancel}
	for _, descriptor := range t.descriptors {
		n.group.Go(func() { n.carryPackets(ctx, descriptor) })
	}
	if err := routeLoopbackTCP(t.deviceIndex); err != nil {
		return nil, errors.Join(fmt.Errorf("route TCP to the TUN device %q: %w", nodeTunnelName, err), n.Close())
	}
	return n, nil
}

func routeLoopbackTCP(deviceIndex int) error {
	newRule := func(priority, table int) *netlink.Rule {
		rule := netlink.NewRule()
		rule.Family, rule.Priority, rule.Table = unix.AF_INET, priority, table
		return rule
	}
	outgoing := newRule(nodeRulePriority, nodeRouteTable)
	outgoing.IifName, outgoing.IPProto = "lo", unix.IPPROTO_TCP
	loopback := &net.IPNet{IP: net.IPv4(127, 0, 0, 0), Mask: net.CIDRMask(8, 32)}
	return errors.Join(
		setDeviceOption(nodeTunnelName, "accept_local", "1"), setDeviceOption(nodeTunnelName, "rp_filter", "0"), setDeviceOption("all", "rp_filter", "0"),
		netlink.RouteAdd(&netlink.Route{LinkIndex: deviceIndex, Dst: loopback, Src: net.IPv4(127, 0, 0, 1), Table: nodeRouteTable, Scope: netlink.SCOPE_LINK}),
		netlink.RuleAdd(newRule(localRulePriority, unix.RT_TABLE_LOCAL)), netlink.RuleDel(newRule(0, unix.RT_TABLE_LOCAL)), netlink.RuleAdd(outgoing),
	)
}

func (n *NodeNetwork) carryPackets(ctx context.Context, descriptor int) {
	buffer := make([]byte, n.config.MTU)
	var inFlight timingWheel[nodePacket]
	var duePackets []nodePacket
	for tick := roundUpToTick(media.Now()); ctx.Err() == nil; tick += tickInterval {
		sleepUntil(tick)
		for {
			size, err := unix.Read(descriptor, buffer)
			if err != nil {
				break
			}
			if p, departure, isAccepted := n.sendPacket(tick, buffer[:size]); isAccepted {
				inFlight.add(max(roundDownToTick(departure), tick), p)
			}
		}
		duePackets = inFlight.expire(tick, duePackets[:0])
		for _, p := range duePackets {
			delivery, isAccepted := tick, true
			if p.receiver != nil {
				delivery, isAccepted = p.receiver.Receive(tick, len(p.data))
			}
			if delivery = roundDownToTick(delivery); isAccepted && delivery > tick {
				inFlight.add(delivery, nodePacket{data: p.data})
			} else if isAccepted {
				_, _ = unix.Write(descriptor, p.data) // A failure is a lost packet.
			}
		}
		now := media.Now()
		n.config.OnLag(now, now.Sub(tick))
	}
}

// sendPacket lets a node's connections to itself bypass its port.
func (n *NodeNetwork) sendPacket(now media.Instant, data []byte) (_ nodePacket, departure media.Instant, isAccepted bool) {
	if !isTCPPacket(data) {
		return nodePacket{}, now, false
	}
	sender, receiver := n.findPort(data[sourceOffset:], data[ipHeaderSize:]), n.findPort(data[destinationOffset:], data[ipHeaderSize+2:])
	if departure, isAccepted = now, true; sender == receiver {
		receiver = nil
	} else if sender != nil {
		departure, isAccepted = sender.Send(now, len(data))
	}
	return nodePacket{slices.Clone(data), receiver}, departure, isAccepted
}

// findPort takes the header fields of one end of a connection, and returns nil for a client.
func (n *NodeNetwork) findPort(addressField, portField []byte) *link.NodePort {
	address := netip.AddrFrom4([4]byte(addressField))
	if port := n.config.PortsByAddress[address]; port != nil {
		return port
	}
	return n.config.PortsByAPI[netip.AddrPortFrom(address, binary.BigEndian.Uint16(portField))]
}

// Close returns TCP to the loopback interface. Packets in flight are lost.
func (n *NodeNetwork) Close() error {
	n.cancel()
	n.group.Wait()
	return n.tunnel.Close()
}
