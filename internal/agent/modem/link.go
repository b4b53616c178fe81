package modem

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// link is the state of a network interface.
type link struct {
	index      int
	addresses  string
	isIPv6Only bool
	// problem says why the interface cannot carry a path, or is empty.
	problem string
}

func inspectLink(name string) link {
	if name == "" {
		return link{addresses: "any"}
	}
	found, err := net.InterfaceByName(name)
	if err != nil {
		return link{problem: err.Error()}
	}
	if found.Flags&net.FlagRunning == 0 {
		return link{problem: "it is down"}
	}
	addresses, err := found.Addrs()
	if err != nil {
		return link{problem: err.Error()}
	}
	var usable []string
	isIPv6Only := true
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && !network.IP.IsLinkLocalUnicast() {
			usable = append(usable, network.IP.String())
			isIPv6Only = isIPv6Only && network.IP.To4() == nil
		}
	}
	if len(usable) == 0 {
		return link{problem: "it has no IP address"}
	}
	return link{index: found.Index, addresses: strings.Join(usable, ","), isIPv6Only: isIPv6Only}
}

// bindToInterface returns the Control function of sockets that use only the named interface, or nil for no name.
func bindToInterface(name string) func(network, address string, raw syscall.RawConn) error {
	if name == "" {
		return nil
	}
	return func(_, _ string, raw syscall.RawConn) error {
		var bindError error
		err := raw.Control(func(descriptor uintptr) { bindError = unix.BindToDevice(int(descriptor), name) })
		if errors.Is(bindError, unix.EPERM) {
			return fmt.Errorf("bind to interface %q, which needs CAP_NET_RAW before Linux 5.7: %w", name, bindError)
		}
		return errors.Join(err, bindError)
	}
}

// disableFragmentation makes a packet above the path's MTU vanish, which is how the sender finds that MTU. An IPv4
// socket refuses the second option.
func disableFragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}

func enableFragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_WANT)
}

// writeFragmented sends one IPv4 datagram that exceeds the interface's MTU.
func writeFragmented(connection *net.UDPConn, payload []byte, target netip.AddrPort) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	if err := raw.Control(enableFragmentation); err != nil {
		return err
	}
	_, err = connection.WriteToUDPAddrPort(payload, target)
	return errors.Join(err, raw.Control(disableFragmentation))
}

// setDSCP leaves the two ECN bits zero. An IPv4 socket refuses the second option.
func setDSCP(descriptor uintptr, dscp uint8) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, int(dscp)<<2)
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, int(dscp)<<2)
}

// listenOnInterface opens a UDP socket, on a free port, that uses only the named interface.
func listenOnInterface(ctx context.Context, name string, dscp uint8) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(network, address string, raw syscall.RawConn) error {
		err := raw.Control(func(descriptor uintptr) {
			disableFragmentation(descriptor)
			setDSCP(descriptor, dscp)
		})
		if err == nil && name != "" {
			err = bindToInterface(name)(network, address, raw)
		}
		return err
	}}
	connection, err := config.ListenPacket(ctx, "udp", ":0")
	if err != nil {
		return nil, err
	}
	return connection.(*net.UDPConn), nil
}

// hasStrictReversePathFilter reports whether the kernel drops replies that arrive on the interface
// while the best route uses another. The higher of two settings applies.
func hasStrictReversePathFilter(name string) bool {
	mode := ""
	for _, scope := range []string{"all", name} {
		value, err := os.ReadFile(filepath.Join("/proc/sys/net/ipv4/conf", scope, "rp_filter"))
		if err != nil {
			return false
		}
		mode = max(mode, strings.TrimSpace(string(value)))
	}
	return mode == "1"
}

// formatLooseFilterCommand separates the setting's parts with slashes, since a VLAN interface has a dot in its name.
func formatLooseFilterCommand(name string) string {
	return "sysctl -w net/ipv4/conf/" + name + "/rp_filter=2"
}
