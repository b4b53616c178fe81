package emulator

import (
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// tunnelQueueLength is the number of packets that the kernel holds between two ticks.
	tunnelQueueLength = 30_000

	sourceOffset, destinationOffset = 12, 16
	ipHeaderSize, minTCPPacketSize  = 20, 40
)

// tunnel is a TUN device. The kernel gives all packets of a connection to the same descriptor.
type tunnel struct {
	descriptors []int
	deviceIndex int
}

// openTunnel creates a device that may carry loopback addresses. It requires a network namespace of the process's own.
func openTunnel(name string, address net.IP, mtu, queueCount int) (*tunnel, error) {
	t := &tunnel{}
	if err := t.createDevice(name, address, mtu, queueCount); err != nil {
		return nil, errors.Join(fmt.Errorf("create the TUN device %q: %w", name, err), t.Close())
	}
	return t, nil
}

func (t *tunnel) createDevice(name string, address net.IP, mtu, queueCount int) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	for range queueCount {
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return fmt.Errorf("open /dev/net/tun: %w", err)
		}
		t.descriptors = append(t.descriptors, descriptor)
		if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
			return err
		}
	}
	device, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	t.deviceIndex = device.Attrs().Index
	return errors.Join(
		netlink.LinkSetMTU(device, mtu), netlink.LinkSetTxQLen(device, tunnelQueueLength), netlink.LinkSetUp(device),
		setDeviceOption(name, "route_localnet", "1"),
		// A new namespace inherits reverse path filtering from the host, which refuses packets on a device with no address.
		netlink.AddrAdd(device, &netlink.Addr{IPNet: &net.IPNet{IP: address, Mask: net.CIDRMask(32, 32)}}),
	)
}

func setDeviceOption(device, option, value string) error {
	return os.WriteFile("/proc/sys/net/ipv4/conf/"+device+"/"+option, []byte(value), 0)
}

// isTCPPacket is false for all but TCP over IPv4 with no options, such as the kernel's router solicitations.
func isTCPPacket(packet []byte) bool {
	const versionAndHeaderLength, protocolOffset = 0x45, 9
	return len(packet) >= minTCPPacketSize && packet[0] == versionAndHeaderLength && packet[protocolOffset] == unix.IPPROTO_TCP
}

// Close removes the TUN device and its routes.
func (t *tunnel) Close() (err error) {
	for _, descriptor := range t.descriptors {
		err = errors.Join(err, unix.Close(descriptor))
	}
	return err
}
