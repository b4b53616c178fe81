package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
)

// setWritesFailing makes each write of the voter's process to a regular file fail, or ends that.
func (c *processCluster) setWritesFailing(index int, isFailing bool) {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
	if isFailing {
		limit.Cur = 0
	}
	require.NoError(c.t, unix.Prlimit(c.voters[index].Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
}

// waitUntilMemberStops returns once the voter's process answers that it runs no member and offers none.
func (c *processCluster) waitUntilMemberStops(index int) {
	require.Eventually(c.t, func() bool {
		status, err := c.client.supervisor.prober.probeNode(c.t.Context(), c.client.Nodes().List()[index], false)
		return err == nil && status.State != voters.MemberRunning && status.MemberName == ""
	}, testTimeout, testPollInterval)
}

func TestNodeOutlivesWriteErrorsOfItsMemberAndVotesAgain(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t)
	failed := c.waitForLeader()
	c.setWritesFailing(failed, true)
	c.client.putValue("key", "during the fault")
	c.waitUntilMemberStops(failed)
	require.Eventually(t, func() bool { return c.client.Self().Voter }, testTimeout, testPollInterval)

	c.setWritesFailing(failed, false)
	c.waitForLeader()
	assert.Equal(t, "during the fault", c.client.getValue("key"))
}

func TestVotersResumeTheirLogsAfterWriteErrorsOnAllOfThem(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t)
	c.waitForLeader()
	c.client.putValue("key", "acknowledged")
	for index := range c.voters {
		c.setWritesFailing(index, true)
	}
	_, err := c.client.Store().Commit(t.Context(), control.Put("unsynced", []byte("value")))
	require.ErrorIs(t, err, control.ErrUnavailable)
	c.client.waitForRecoveryText("the disk of node1 (write to state_directory")

	for index := range c.voters {
		c.setWritesFailing(index, false)
	}
	c.waitForLeader()
	assert.Equal(t, "acknowledged", c.client.getValue("key"))
}

// mountNamespaceVariable names the test of a process that has a mount namespace of its own.
const mountNamespaceVariable = "FIELDCAM_TEST_MOUNT_NAMESPACE"

// runInMountNamespace reports whether this process may mount. Otherwise it has run t in a process that may.
func runInMountNamespace(t *testing.T) bool {
	if os.Getenv(mountNamespaceVariable) != "" {
		return true
	}
	command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), mountNamespaceVariable+"="+t.Name()), t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	if err := command.Start(); err != nil {
		t.Skipf("a mount namespace needs root: %v", err)
	}
	require.NoError(t, command.Wait())
	return false
}

func TestMemberStopsOnAFullStateDiskAndReturnsWithFreeSpace(t *testing.T) {
	t.Parallel()
	if !runInMountNamespace(t) {
		return
	}
	c := startTestCluster(t, 2)
	full := c.configureNode("")
	require.NoError(t, unix.Mount("tmpfs", full.config.StateDirectory, "tmpfs", 0, "size=96m"))
	defer func() { assert.NoError(t, unix.Unmount(full.config.StateDirectory, unix.MNT_DETACH)) }()
	defer full.stop()
	full.config.Storage.DataDirectories = []string{t.TempDir()}
	full.joinAndStart(c.nodes[0])
	c.waitUntilSettled()

	filler := filepath.Join(full.config.StateDirectory, "filler")
	require.ErrorIs(t, os.WriteFile(filler, make([]byte, 96<<20), 0o600), syscall.ENOSPC)
	require.Eventually(t, func() bool { return !full.Self().Voter }, testTimeout, testPollInterval)
	full.putValue("key", string(slices.Repeat([]byte{1}, 100_000)))
	require.Eventually(t, func() bool { return full.GetDiskError() != nil }, testTimeout, testPollInterval)

	require.NoError(t, os.Remove(filler))
	c.waitUntilSettled()
	require.Eventually(t, func() bool { return full.GetDiskError() == nil }, testTimeout, testPollInterval)
}

func TestNodeStartsWhileItCannotWriteItsCertificates(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	failing := c.nodes[2]
	keyPairPath := failing.directory.KeyPairPath()
	failing.stop()
	require.NoError(t, os.Remove(keyPairPath))
	require.NoError(t, os.Mkdir(keyPairPath, 0o700)) // No file can replace it.
	failing.start()
	failing.putValue("key", "during the fault")

	require.NoError(t, os.Remove(keyPairPath))
	c.waitUntilSettled()
}

func (n *testNode) getDatabasePath() string {
	return filepath.Join(n.config.ControlDirectory(), "etcd/member/snap/db")
}

func TestNodeWithAnUnreadableDatabaseStartsAndVotesAgain(t *testing.T) {
	t.Parallel()
	if !runInMountNamespace(t) {
		return
	}
	c := startTestCluster(t, 3)
	damaged := c.nodes[2]
	damaged.putValue("key", "acknowledged")
	damaged.stop()

	// On a full tmpfs, a read of a mapped hole raises SIGBUS, as a bad sector does. Only the two meta pages fit.
	mountPoint := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "nr_blocks=2"))
	defer func() { assert.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) }()
	sparsePath := filepath.Join(mountPoint, "db")
	content, err := os.ReadFile(damaged.getDatabasePath())
	require.NoError(t, err)
	require.ErrorIs(t, os.WriteFile(sparsePath, content, 0o600), syscall.ENOSPC)
	require.NoError(t, os.Truncate(sparsePath, int64(len(content))))
	require.NoError(t, os.Remove(damaged.getDatabasePath()))
	require.NoError(t, os.Symlink(sparsePath, damaged.getDatabasePath()))

	damaged.start()
	c.waitUntilSettled()
	assert.Equal(t, "acknowledged", damaged.getValue("key"))
}
