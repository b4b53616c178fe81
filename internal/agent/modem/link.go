package modem

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxSourceAddresses limits the IPv4 addresses of an interface from which routes start.
const maxSourceAddresses = 3

// link is the state of a network interface. The zero value stands for the routing table's choice.
type link struct {
	index     int
	addresses []netip.Addr
	// problem says why the interface cannot carry a path, or is empty.
	problem string
}

func (l *link) isEqual(other *link) bool {
	return l.index == other.index && l.problem == other.problem && slices.Equal(l.addresses, other.addresses)
}

// listSources returns the source addresses of the routes to target, where the zero address is the kernel's choice.
// The kernel's IPv4 lookup ignores rules that select a table by source address unless it is given one. It also reports no
// error on an interface without an IPv4 address or route: it assumes that the target is on the link.
func (l *link) listSources(target netip.Addr) []netip.Addr {
	sources := slices.DeleteFunc(slices.Clone(l.addresses), func(ip netip.Addr) bool { return ip.Is4() != target.Is4() })
	if l.index == 0 || target.Is6() && (len(sources) > 0 || target.IsLinkLocalUnicast()) {
		return []netip.Addr{{}}
	}
	return sources[:min(len(sources), maxSourceAddresses)]
}

func (l *link) mayReach(target netip.Addr) bool { return len(l.listSources(target)) > 0 }

func inspectLink(name string) link {
	if name == "" {
		return link{}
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
	var usable []netip.Addr
	for _, address := range addresses {
		if network, err := netip.ParsePrefix(address.String()); err == nil && !network.Addr().IsLinkLocalUnicast() {
			usable = append(usable, network.Addr())
		}
	}
	if len(usable) == 0 {
		return link{problem: "it has no IP address"}
	}
	return link{index: found.Index, addresses: usable}
}

// configureSocket returns the Control function of sockets that have the options of setOptions, and that use only the
// named interface unless name is empty.
func configureSocket(name string, setOptions func(descriptor uintptr)) func(network, address string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		var bindError error
		err := raw.Control(func(descriptor uintptr) {
			if setOptions(descriptor); name != "" {
				bindError = unix.BindToDevice(int(descriptor), name)
			}
		})
		if errors.Is(bindError, unix.EPERM) {
			return fmt.Errorf("bind to interface %q, which needs CAP_NET_RAW before Linux 5.7: %w", name, bindError)
		}
		return errors.Join(err, bindError)
	}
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
