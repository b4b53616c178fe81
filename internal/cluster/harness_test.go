package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/loopback"
)

const (
	testTimeout      = 40 * time.Second
	testPollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) {
	if configText := os.Getenv(childConfigVariable); configText != "" {
		runChildNode(configText)
	}
	if exitCode := m.Run(); exitCode != 0 {
		os.Exit(exitCode)
	}
	if err := findGoroutineLeaks(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func findGoroutineLeaks() error {
	// etcd keeps the idle connections of its peer client, and the prober of a removed peer, after it stops.
	err := goleak.Find(
		goleak.IgnoreAnyFunction("net/http.(*persistConn).readLoop"),
		goleak.IgnoreAnyFunction("net/http.(*persistConn).writeLoop"))
	// In one test etcd can write to a full disk before the node stops it. member.ErrFailed leaves its goroutines blocked by design.
	allowsMemberFailure := os.Getenv(mountNamespaceVariable) == "TestMemberStopsOnAFullStateDiskAndReturnsWithFreeSpace"
	if err != nil && allowsMemberFailure && strings.Contains(err.Error(), "member.fatalHook.OnWrite") {
		return nil
	}
	return err
}

// testCluster is a cluster whose nodes run in the test's process.
type testCluster struct {
	t        testing.TB
	lastHost netip.Addr
	ports    loopback.PortAllocator
	token    string
	nodes    []*testNode
}

type testNode struct {
	*Cluster   // nil while the node is stopped
	t          testing.TB
	configText string
	config     config.Node
	logger     *slog.Logger
	checkMount func(dataDirectory string) error
	// mergeMutex delays the node's merges while a test holds it.
	mergeMutex sync.Mutex
}

// allocateAddress returns a free port on a new host.
func (c *testCluster) allocateAddress() netip.AddrPort {
	c.lastHost = c.lastHost.Next()
	address := c.ports.DrawPort(c.lastHost)
	require.NoError(c.t, c.ports.Err)
	return address
}

// newTestCluster bootstraps a cluster whose first node is not yet started.
func newTestCluster(t testing.TB, extraConfig string) *testCluster {
	c := &testCluster{t: t, lastHost: loopback.DrawSubnet()}
	t.Cleanup(c.ports.ReleasePorts)
	first := c.configureNode(extraConfig)
	initResult, err := Init(t.Context(), first.config, []control.Op{control.Put("seed", []byte("seeded"))}, first.logger)
	require.NoError(t, err)
	c.token = initResult.JoinToken
	return c
}

func startTestCluster(t testing.TB, nodeCount int) *testCluster {
	c := newTestCluster(t, "")
	c.nodes[0].start()
	for range nodeCount - 1 {
		c.joinNode("").start()
	}
	c.waitUntilSettled()
	return c
}

func (c *testCluster) configureNode(extraConfig string) *testNode {
	number, address := len(c.nodes)+1, c.allocateAddress()
	n := &testNode{t: c.t, configText: fmt.Sprintf("name: node%d\nhost: %s\nstate_directory: %s\ncluster: {listen: '%s'}\n%s",
		number, address.Addr(), c.t.TempDir(), address, extraConfig)}
	var err error
	n.config, err = config.Parse("node.yaml", n.configText, nil)
	require.NoError(c.t, err)
	n.logger = slog.New(slog.DiscardHandler)
	if _, isTest := c.t.(*testing.T); isTest {
		n.logger = n.config.Log.NewLogger(c.t.Output()).With("node", number)
	}
	c.t.Cleanup(n.stop)
	c.nodes = append(c.nodes, n)
	return n
}

func (c *testCluster) joinNode(extraConfig string) *testNode {
	n := c.configureNode(extraConfig)
	require.NoError(c.t, n.join(c.token))
	return n
}

func (c *testCluster) listRunning() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.Cluster == nil })
}

// waitUntilSettled waits until the running nodes that have a member are exactly the running voters.
func (c *testCluster) waitUntilSettled() {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		return !slices.ContainsFunc(c.listRunning(), func(n *testNode) bool {
			status := n.getStatus()
			own, listed := status.View.FindMember(status.MemberName)
			// IsSettled dates from the node's last round, which may precede a change to the node table.
			nodes := n.Nodes().List()
			voterCount := len(slices.DeleteFunc(slices.Clone(nodes), func(node control.NodeInfo) bool { return !node.Voter }))
			return !n.IsSettled() || voterCount != voters.CountRequiredVoters(nodes) ||
				n.Self().Voter != (listed && !own.Learner) || len(nodes) != len(c.listRunning()[0].Nodes().List())
		})
	}, testTimeout, testPollInterval)
}

// findLeader returns the leader and the other running nodes.
func (c *testCluster) findLeader() (*testNode, []*testNode) {
	running, index := c.listRunning(), -1
	require.Eventually(c.t, func() bool {
		index = slices.IndexFunc(running, func(n *testNode) bool { return n.IsLeader() })
		return index >= 0
	}, testTimeout, testPollInterval)
	leader := running[index]
	return leader, slices.Delete(running, index, index+1)
}

func startTogether(nodes ...*testNode) {
	var group sync.WaitGroup
	for _, n := range nodes {
		group.Go(func() { assert.NoError(n.t, n.open()) })
	}
	group.Wait()
}

func crashTogether(nodes ...*testNode) {
	var group sync.WaitGroup
	for _, n := range nodes {
		group.Go(n.crash)
	}
	group.Wait()
}

func (n *testNode) join(token string) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	defer cancel()
	return Join(ctx, n.config, token, n.logger)
}

func (n *testNode) open() (err error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	defer cancel()
	n.Cluster, err = Open(ctx, Config{
		Node: n.config, RestoreRules: n.newRestoreRules(), Logger: n.logger, CheckMount: n.checkMount,
	})
	return err
}

func (n *testNode) start() { require.NoError(n.t, n.open()) }

func (n *testNode) stop() {
	if n.Cluster != nil {
		assert.NoError(n.t, n.Close())
		n.Cluster = nil
	}
}

// crash stops the node without a transfer of the leadership.
func (n *testNode) crash() {
	n.cancel()
	n.tasks.Wait()
	assert.NoError(n.t, n.server.Close())
	n.supervisor.local.stopMember()
	n.stop()
}

func (n *testNode) getStatus() voters.Status { return n.supervisor.prober.getOwnStatus() }

// copyDisk copies the node's control directory, and returns the function that restores it.
func (n *testNode) copyDisk() (rollBack func()) {
	saved := filepath.Join(n.t.TempDir(), "control")
	require.NoError(n.t, os.RemoveAll(filepath.Join(n.config.ControlDirectory(), "reserve")))
	require.Eventually(n.t, func() bool { // A running node may rename a file during the copy.
		return os.RemoveAll(saved) == nil && os.CopyFS(saved, os.DirFS(n.config.ControlDirectory())) == nil
	}, testTimeout, testPollInterval)
	return func() {
		n.eraseDisk()
		require.NoError(n.t, os.Rename(saved, n.config.ControlDirectory()))
	}
}

func (n *testNode) eraseDisk() { require.NoError(n.t, os.RemoveAll(n.config.ControlDirectory())) }

func (n *testNode) putValue(key, value string) {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		_, err := n.Store().Commit(n.t.Context(), control.Put(key, []byte(value)))
		assert.NoError(t, err)
	}, testTimeout, testPollInterval)
}

// getValue reads key linearizably, once there is a quorum.
func (n *testNode) getValue(key string) string {
	n.t.Helper()
	var entries []control.Entry
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		var err error
		entries, err = n.Store().Get(n.t.Context(), key)
		assert.NoError(t, err)
	}, testTimeout, testPollInterval)
	return string(entries[0].Value)
}

func (n *testNode) getCachedValue(key string) string { return string(n.store.mirror.Lookup(key).Value) }
