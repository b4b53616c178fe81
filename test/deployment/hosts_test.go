//go:build release

package deployment

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// bootScript gives a host a private, writable overlay of this machine's root file system, so that
// dpkg changes nothing outside. The host ends, with all its processes, when standard input closes.
const bootScript = `set -e
mount --make-rprivate /
mount -t tmpfs tmpfs "$1"
cd "$1"
mkdir upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
mount -t proc proc root/proc
mount -t tmpfs tmpfs root/run
mount --rbind /dev root/dev
mkdir -p root/exchange root/home/installer
mount --bind "$2" root/exchange
hostname "$3"
ip link set lo up
exec chroot root bash -c 'cd /exchange; echo ready; read'`

// host is a set of network, mount, PID and host name namespaces with no route to anything else.
type host struct {
	pid int
}

// startHosts starts node1 to node4 and the vehicle, whose namespace also holds the switch. All share
// one working directory, which stands for copying files between them.
func startHosts(t *testing.T, exchange string) map[string]host {
	require.NoError(t, os.Chmod(exchange, 0o755))
	runCommand(t, exec.Command("cp", findPackage(t), exchange))
	runCommand(t, exec.Command("install", "-D", os.Args[0], filepath.Join(exchange, "bin", "systemctl")))
	vehicle := startHost(t, "vehicle", exchange)
	vehicle.runScript(t, "ip link add switch type bridge; ip address add 10.0.0.100/24 dev switch; ip link set switch up")
	hosts := map[string]host{"vehicle": vehicle}
	for number := 1; number <= 4; number++ {
		name := fmt.Sprintf("node%d", number)
		node := startHost(t, name, exchange)
		runCommand(t, exec.Command("nsenter", "--target", strconv.Itoa(vehicle.pid), "--net",
			"ip", "link", "add", name, "type", "veth", "peer", "name", "eth0", "netns", strconv.Itoa(node.pid)))
		vehicle.runScript(t, "ip link set "+name+" master switch up")
		node.runScript(t, fmt.Sprintf("ip address add 10.0.0.%d/24 dev eth0; ip link set eth0 up", number))
		hosts[name] = node
	}
	return hosts
}

func startHost(t *testing.T, name, exchange string) host {
	command := exec.Command("bash", "-c", bootScript, "boot", t.TempDir(), exchange, name)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWUTS}
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start(), "creating namespaces needs root")
	h := host{pid: command.Process.Pid}
	t.Cleanup(func() {
		if t.Failed() {
			log, _ := h.newCommand("tail -n 40 /var/log/fieldcam-*.log").CombinedOutput()
			t.Logf("log of %s:\n%s", name, log)
		}
		input.Close()
		_ = command.Wait() // `read` fails at the end of its input.
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return h
}

func (h host) newCommand(script string) *exec.Cmd {
	command := exec.Command("nsenter", "--target", strconv.Itoa(h.pid), "--net", "--mount", "--pid", "--uts", "--root", "--wd",
		"bash", "-e", "-o", "pipefail", "-c", script)
	command.Env = []string{"HOME=/home/installer", "PATH=/exchange/bin:/usr/sbin:/usr/bin:/sbin:/bin"}
	return command
}

func (h host) runScript(t *testing.T, script string) string {
	t.Helper()
	return runCommand(t, h.newCommand(script))
}

// dialContext opens a connection to an IP address from the host's network namespace.
func (h host) dialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", h.pid))
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // The thread ends with this goroutine, so no other runs in the namespace.
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			connection, err = new(net.Dialer).DialContext(ctx, network, address)
		}
	}()
	<-done
	return connection, err
}
