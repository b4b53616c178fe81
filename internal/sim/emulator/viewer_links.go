package emulator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
)

// Link i has the address firstViewerAddress + i, in 10.0.0.0/8.
const firstViewerAddress = 10<<24 | 1

// ViewerLinks passes the IP packets of TCP connections to 127.0.0.1 through modelled links, so that the kernel's TCP meets their
// loss and delay. A viewer connects from 127.0.0.1 to its link's address, which is routed to a TUN device. Each packet returns to
// the kernel with its two addresses swapped, which changes no checksum. The node thus sees the link's address as its peer.
type ViewerLinks struct {
	tunnel      *tunnel
	serverPorts []uint16
	paths       [][2]*link.Path // Toward the viewer, and from it.
	inFlight    timingWheel[[]byte]
}

// NewViewerLinks creates the TUN device for servers on the given ports. It requires a network namespace of the process's own.
func NewViewerLinks(serverPorts []uint16) (*ViewerLinks, error) {
	subnet := &net.IPNet{IP: net.IPv4(10, 0, 0, 0), Mask: net.CIDRMask(8, 32)}
	t, err := openTunnel("viewers", subnet.IP, plan.ViewerLinkMTU, 1)
	if err != nil {
		return nil, err
	}
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: t.deviceIndex, Dst: subnet, Scope: netlink.SCOPE_LINK}); err != nil {
		return nil, errors.Join(fmt.Errorf("route %s to the viewers' links: %w", subnet, err), t.Close())
	}
	return &ViewerLinks{tunnel: t, serverPorts: serverPorts}, nil
}

// AddLink returns the function that opens connections through a new link. It must be called before Run.
func (v *ViewerLinks) AddLink(profiles [2]*link.Profile) func(ctx context.Context, network, address string) (net.Conn, error) {
	var linkAddress [4]byte
	binary.BigEndian.PutUint32(linkAddress[:], firstViewerAddress+uint32(len(v.paths)))
	v.paths = append(v.paths, [2]*link.Path{link.NewPath(profiles[0]), link.NewPath(profiles[1])})
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		server, err := netip.ParseAddrPort(address)
		if err != nil {
			return nil, err
		}
		return dialer.DialContext(ctx, network, netip.AddrPortFrom(netip.AddrFrom4(linkAddress), server.Port()).String())
	}
}

// Run carries packets until ctx ends. origin and onTick are as for an Emulator.
func (v *ViewerLinks) Run(ctx context.Context, origin media.Instant, onTick func(scheduled media.Instant, lag time.Duration)) {
	var buffer [plan.ViewerLinkMTU]byte
	var duePackets [][]byte
	for tick := media.Instant(0); ctx.Err() == nil; tick += tickInterval {
		sleepUntil(origin + tick)
		for {
			size, err := unix.Read(v.tunnel.descriptors[0], buffer[:])
			if err != nil {
				break
			}
			v.sendPacket(tick, buffer[:size])
		}
		duePackets = v.inFlight.expire(tick, duePackets[:0])
		for _, packet := range duePackets {
			_, _ = unix.Write(v.tunnel.descriptors[0], packet) // A failure is a lost packet.
		}
		onTick(tick, media.Now().Sub(origin+tick))
	}
}

// sendPacket ignores what is not TCP over IPv4 for one of the links.
func (v *ViewerLinks) sendPacket(now media.Instant, packet []byte) {
	if !isTCPPacket(packet) {
		return
	}
	index := binary.BigEndian.Uint32(packet[destinationOffset:]) - firstViewerAddress
	if index >= uint32(len(v.paths)) {
		return
	}
	path := v.paths[index][1]
	if slices.Contains(v.serverPorts, binary.BigEndian.Uint16(packet[ipHeaderSize:])) {
		path = v.paths[index][0]
	}
	if transit := path.SendUplink(now, len(packet)-link.HeaderSize); transit.Copies > 0 {
		reflected := slices.Clone(packet)
		copy(reflected[sourceOffset:destinationOffset], packet[destinationOffset:])
		copy(reflected[destinationOffset:ipHeaderSize], packet[sourceOffset:])
		v.inFlight.add(roundUpToTick(transit.Arrival), reflected)
	}
}

// Close removes the TUN device. Run must have returned.
func (v *ViewerLinks) Close() error { return v.tunnel.Close() }
