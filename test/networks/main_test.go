// Package networks_test runs real agents and nodes across emulated networks that drop, delay and misdirect packets.
// The test process runs in a network namespace of its own, and each vehicle in another, so they need root and iproute2.
package networks_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	isolationVariable = "FIELDCAM_TEST_IS_ISOLATED"
	waitTimeout       = 60 * time.Second
	pollInterval      = 20 * time.Millisecond

	// The nodes listen on all of these addresses. The last stands for a NAT64 gateway's translation of the first.
	serverIPv4, serverIPv6, translatedServerIP = "192.0.2.1", "2001:db8:5::1", "2001:db8:64::c000:201"
)

func TestMain(m *testing.M) {
	if os.Getenv(isolationVariable) != "" {
		os.Exit(m.Run())
	}
	script := fmt.Sprintf(`mount -t tmpfs tmpfs /run && ip link set lo up && for ip in %s %s %s; do ip address add $ip dev lo; done && exec "$@"`,
		serverIPv4, serverIPv6, translatedServerIP)
	child := exec.Command("sh", append([]string{"-c", script, "sh"}, os.Args...)...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), isolationVariable+"=1"), os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := child.Run(); errors.Is(err, os.ErrPermission) {
		fmt.Println("skipping all tests, because network namespaces need root:", err)
	} else if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runIP(t testing.TB, format string, values ...any) {
	t.Helper()
	output, err := exec.Command("ip", strings.Fields(fmt.Sprintf(format, values...))...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func waitUntil(t testing.TB, description string, isExpected func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isExpected(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// startProcess starts a command that has the test's context, and reaps it when the test ends.
func startProcess(t testing.TB, command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

// runConcurrently runs all subtests at once, since they mostly wait for video in real time.
func runConcurrently(t *testing.T, subtests map[string]func(*testing.T)) {
	var goroutines sync.WaitGroup
	for name, subtest := range subtests {
		goroutines.Go(func() { t.Run(name, subtest) })
	}
	goroutines.Wait()
}
