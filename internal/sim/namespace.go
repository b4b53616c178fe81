package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"

	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/link"
)

const (
	// namespaceVariable is set for the process that RerunInNamespace starts.
	namespaceVariable = "SIMULATOR_HAS_NETWORK_NAMESPACE"
	// videoBytesPerTunnelWorker is the fleet's rate, per second, whose TCP packets occupy about a third of a core.
	videoBytesPerTunnelWorker = 15e6
	congestionControlPath     = "/proc/sys/net/ipv4/tcp_congestion_control"
)

// IsInNamespace reports whether RerunInNamespace started this process. Some scenarios require that.
func IsInNamespace() bool { return os.Getenv(namespaceVariable) != "" }

// RerunInNamespace runs this process's command line again in a new network namespace, and returns its exit code. A user other
// than root gets a user namespace too, if the host allows that.
func RerunInNamespace(ctx context.Context) (exitCode int, err error) {
	command := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	command.Args[0], command.Env = os.Args[0], append(os.Environ(), namespaceVariable+"=1")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	if command.SysProcAttr = attributes; os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	// Linux sends Pdeathsig when the starting thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Run(); command.ProcessState == nil || !command.ProcessState.Exited() {
		return 0, fmt.Errorf("run in a network namespace, which a viewer group's link or packets_per_s needs and root can create: %w", err)
	}
	return command.ProcessState.ExitCode(), nil
}

// prepareNamespace starts the loopback interface, and makes a loss-based congestion control the default, as on most
// servers. It refuses a namespace that is in use.
func (r *localRun) prepareNamespace() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	if !IsInNamespace() || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		return errors.New("a viewer group's link or packets_per_s needs a new network namespace")
	}
	// A namespace may choose only an algorithm that the host allows. Linux always allows reno.
	allowed, err := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
	algorithm := "reno"
	if slices.Contains(strings.Fields(string(allowed)), "cubic") {
		algorithm = "cubic"
	}
	r.printProgress("set-up: the nodes' default congestion control is %s", algorithm)
	return errors.Join(err, os.WriteFile(congestionControlPath, []byte(algorithm), 0), netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
}

func (n *node) parseAPIAddress() (netip.AddrPort, error) {
	_, hostAndPort, _ := strings.Cut(n.baseURL, "://")
	return netip.ParseAddrPort(hostAndPort)
}

func (r *localRun) startNodeNetwork() (*emulator.NodeNetwork, error) {
	bytesPerSecond, _ := r.estimateSizes()
	config := emulator.NodeNetworkConfig{
		PortsByAddress: map[netip.Addr]*link.NodePort{}, PortsByAPI: map[netip.AddrPort]*link.NodePort{},
		MTU: r.plan.Scenario.NodeMTU, WorkerCount: 1 + min(int(bytesPerSecond/videoBytesPerTunnelWorker), runtime.GOMAXPROCS(0)), OnLag: r.recordProxyLag,
	}
	for _, n := range r.processes {
		address, err := n.parseAPIAddress()
		if err != nil {
			return nil, err
		}
		config.PortsByAddress[n.Address], config.PortsByAPI[address] = r.cluster.Port(n.index), r.cluster.Port(n.index)
	}
	return emulator.StartNodeNetwork(config)
}

func (r *localRun) openViewerLinks() (err error) {
	var ports []uint16
	for _, n := range r.nodes {
		address, err := n.parseAPIAddress()
		if err != nil {
			return err
		}
		ports = append(ports, address.Port())
	}
	r.viewerLinks, err = emulator.NewViewerLinks(ports)
	return err
}
