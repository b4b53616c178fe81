package source

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/wait"
)

const (
	// interfaceOption names the only network interface on which a source listens.
	interfaceOption = "interface"
	// interfacePollInterval is how soon a listener accepts input from an interface that has appeared.
	interfacePollInterval = time.Second
)

var errNoCaller = errors.New("the encoder has not connected")

// defaultRoutePatterns capture the interface of each default route in the kernel's routing tables.
var defaultRoutePatterns = map[string]*regexp.Regexp{
	"/proc/net/route":      regexp.MustCompile(`(?m)^(\S+)\t0{8}(?:\t\S+){5}\t0{8}\t`),
	"/proc/net/ipv6_route": regexp.MustCompile(`(?m)^0{32} 00 .* (\S+)$`),
}

// listenPolicy decides from which network interfaces a listening source takes input: the one that its URL names, by
// option or by address, and otherwise all but the modems.
//
// A socket filter enforces it, since Linux delivers a packet for any local address from any interface. The filter
// lists the allowed interfaces, so a modem that returns under a new index is never among them.
type listenPolicy struct {
	address       netip.AddrPort
	interfaceName string
	modems        []string
}

func newListenPolicy(location *url.URL, options url.Values, modems []string) (listenPolicy, error) {
	address, err := net.ResolveUDPAddr("udp", location.Host)
	if err != nil {
		return listenPolicy{}, err
	}
	if address.Port == 0 {
		return listenPolicy{}, errors.New("the URL has no port")
	}
	if address.IP.IsUnspecified() && location.Scheme == "rtmp" {
		address.IP = nil // Package net opens the same socket for every form of the wildcard, so their sources can share it.
	}
	return listenPolicy{
		address:       netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)),
		interfaceName: options.Get(interfaceOption),
		modems:        modems,
	}, nil
}

func (p listenPolicy) formatAddress() string { return net.UDPAddrFromAddrPort(p.address).String() }

func (p listenPolicy) listModems() []string {
	modems := slices.DeleteFunc(slices.Clone(p.modems), func(name string) bool { return name == "" })
	if len(modems) == len(p.modems) {
		return modems
	}
	for path, pattern := range defaultRoutePatterns {
		table, _ := os.ReadFile(path) // A kernel without IPv6 has no such table.
		for _, match := range pattern.FindAllSubmatch(table, -1) {
			if name := string(match[1]); name != "lo" && !slices.Contains(modems, name) {
				modems = append(modems, name)
			}
		}
	}
	return modems
}

func (p listenPolicy) listAllowedInterfaces() ([]net.Interface, error) {
	interfaces, err := net.Interfaces()
	modems := p.listModems()
	return slices.DeleteFunc(interfaces, func(candidate net.Interface) bool {
		if p.interfaceName != "" {
			return candidate.Name != p.interfaceName
		}
		// A modem has its name and its route only once it is up.
		return candidate.Flags&net.FlagUp == 0 || slices.Contains(modems, candidate.Name) && !hasAddress(candidate, p.address.Addr())
	}), err
}

func hasAddress(candidate net.Interface, expected netip.Addr) bool {
	addresses, _ := candidate.Addrs() // An interface that has been removed has none.
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		network, ok := address.(*net.IPNet)
		return ok && network.IP.Equal(expected.AsSlice())
	})
}

// explainSilence adds the policy to err, the error of a listener that gets no input, if it may be the cause.
func (p listenPolicy) explainSilence(err error) error {
	address := p.address.Addr()
	if modems := p.listModems(); len(modems) > 0 && p.interfaceName == "" && !address.IsGlobalUnicast() && !address.IsLoopback() {
		slices.Sort(modems)
		return fmt.Errorf("%w; input from the uplinks %q is ignored unless the URL has ?%s=NAME", err, modems, interfaceOption)
	}
	return err
}

// restrictSocket applies the policy to the interfaces that exist now.
func (g *socketGuard) restrictSocket(socket syscall.RawConn) error {
	const interfaceIndexOffset = 0xfffff000 + 8 // SKF_AD_OFF + SKF_AD_IFINDEX
	interfaces, err := g.policy.listAllowedInterfaces()
	if err != nil {
		return fmt.Errorf("list the network interfaces: %w", err)
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: interfaceIndexOffset}}
	for _, allowed := range interfaces {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(allowed.Index), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K})
	return controlSocket(socket, func(descriptor int) error {
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		err := unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		if address := g.policy.address.Addr(); err == nil && address.IsMulticast() {
			g.membership.updateInterfaces(descriptor, address, interfaces)
		}
		return os.NewSyscallError("attach socket filter", err)
	})
}

func controlSocket(socket syscall.RawConn, apply func(descriptor int) error) (err error) {
	controlError := socket.Control(func(descriptor uintptr) { err = apply(int(descriptor)) })
	return errors.Join(controlError, err)
}

// socketGuard keeps a listening socket restricted while interfaces come and go.
type socketGuard struct {
	policy     listenPolicy
	membership groupMembership
	stops      []context.CancelFunc
	goroutines sync.WaitGroup
}

// guardSocket is a net.ListenConfig.Control function.
func (g *socketGuard) guardSocket(_, _ string, socket syscall.RawConn) error {
	ctx, stop := context.WithCancel(context.Background())
	g.stops = append(g.stops, stop)
	g.goroutines.Go(func() {
		for wait.Sleep(ctx, interfacePollInterval) == nil {
			_ = g.restrictSocket(socket) // The previous filter stays in force.
		}
	})
	return g.restrictSocket(socket)
}

func (g *socketGuard) close() {
	for _, stop := range g.stops {
		stop()
	}
	g.goroutines.Wait()
}
