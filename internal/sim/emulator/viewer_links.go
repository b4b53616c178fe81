package emulator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
)

const (
	tunnelName = "viewers"
	// tunnelQueueLength is the number of packets that the kernel holds between two ticks.
	tunnelQueueLength = 30_000
	// Link i has the address firstViewerAddress + i, in 10.0.0.0/8.
	firstViewerAddress = 10<<24 | 1

	sourceOffset, destinationOffset = 12, 16
	minTCPPacketSize                = 40
)

// ViewerLinks passes the IP packets of TCP connections to 127.0.0.1 through modelled links, so that the kernel's TCP meets their
// loss and delay. A viewer connects from 127.0.0.1 to its link's address, which is routed to a TUN device. Each packet returns to
// the kernel with its two addresses swapped, which changes no checksum. The node thus sees the link's address as its peer.
type ViewerLinks struct {
	descriptor  int
	serverPorts []uint16
	paths       [][2]*link.Path // Toward the viewer, and from it.
	inFlight    timingWheel[[]byte]
}

// NewViewerLinks creates the TUN device for servers on the given ports. It requires a network namespace of the process's own.
func NewViewerLinks(serverPorts []uint16) (*ViewerLinks, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun for the viewers' links: %w", err)
	}
	if err := configureTunnel(descriptor); err != nil {
		return nil, errors.Join(fmt.Errorf("create the TUN device %q: %w", tunnelName, err), unix.Close(descriptor))
	}
	return &ViewerLinks{descriptor: descriptor, serverPorts: serverPorts}, nil
}

func configureTunnel(descriptor int) error {
	request, err := unix.NewIfreq(tunnelName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	device, err := netlink.LinkByName(tunnelName)
	if err != nil {
		return err
	}
	subnet := &net.IPNet{IP: net.IPv4(10, 0, 0, 0), Mask: net.CIDRMask(8, 32)}
	return errors.Join(
		netlink.LinkSetMTU(device, plan.ViewerLinkMTU), netlink.LinkSetTxQLen(device, tunnelQueueLength), netlink.LinkSetUp(device),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+tunnelName+"/route_localnet", []byte("1"), 0),
		// A new namespace inherits reverse path filtering from the host, which refuses packets on a device with no address.
		netlink.AddrAdd(device, &netlink.Addr{IPNet: &net.IPNet{IP: subnet.IP, Mask: net.CIDRMask(32, 32)}}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: device.Attrs().Index, Dst: subnet, Scope: netlink.SCOPE_LINK}),
	)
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
			size, err := unix.Read(v.descriptor, buffer[:])
			if err != nil {
				break
			}
			v.sendPacket(tick, buffer[:size])
		}
		duePackets = v.inFlight.expire(tick, duePackets[:0])
		for _, packet := range duePackets {
			_, _ = unix.Write(v.descriptor, packet) // A failure is a lost packet.
		}
		onTick(tick, media.Now().Sub(origin+tick))
	}
}

// sendPacket ignores what is not TCP over IPv4 for one of the links, such as the kernel's router solicitations.
func (v *ViewerLinks) sendPacket(now media.Instant, packet []byte) {
	const versionAndHeaderLength, protocolOffset, headerSize = 0x45, 9, 20
	if len(packet) < minTCPPacketSize || packet[0] != versionAndHeaderLength || packet[protocolOffset] != unix.IPPROTO_TCP {
		return
	}
	index := binary.BigEndian.Uint32(packet[destinationOffset:]) - firstViewerAddress
	if index >= uint32(len(v.paths)) {
		return
	}
	path := v.paths[index][1]
	if slices.Contains(v.serverPorts, binary.BigEndian.Uint16(packet[headerSize:])) {
		path = v.paths[index][0]
	}
	if transit := path.SendUplink(now, len(packet)-link.HeaderSize); transit.Copies > 0 {
		reflected := slices.Clone(packet)
		copy(reflected[sourceOffset:destinationOffset], packet[destinationOffset:])
		copy(reflected[destinationOffset:headerSize], packet[sourceOffset:])
		v.inFlight.add(roundUpToTick(transit.Arrival), reflected)
	}
}

// Close removes the TUN device. Run must have returned.
func (v *ViewerLinks) Close() error { return unix.Close(v.descriptor) }
