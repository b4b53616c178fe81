package cluster

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
)

func (n *testNode) restoreInQuarantine(backupFile string, overwrite bool) error {
	_, err := Restore(n.t.Context(), n.config, RestoreOptions{
		BackupFile: backupFile, Overwrite: overwrite, Rules: n.newRestoreRules(), Logger: n.logger,
	})
	return err
}

// restoreState restores the stopped node and promotes it, while it reaches no other node.
func (n *testNode) restoreState(backupFile string, overwrite bool) error {
	if err := n.restoreInQuarantine(backupFile, overwrite); err != nil {
		return err
	}
	directory, err := statedir.Open(n.config.ControlDirectory())
	require.NoError(n.t, err)
	defer directory.Close()
	state, err := readOwnState(directory.Path())
	require.NoError(n.t, err)
	record, err := readClusterRecord(loadMirror(state.Snapshot))
	require.NoError(n.t, err)
	b := bootstrapper{directory: directory, node: n.config, logger: n.logger, record: record.Value, lineage: member.GetLineage(state.Snapshot.Revision)}
	seed := control.FindSeed(state.Snapshot.Entries)
	seed.Value.Restore.IsQuarantined = false
	ops := []control.Op{control.SeedSchema.PutOp(seed.Name, seed.Value)}
	for _, entry := range state.Snapshot.Entries {
		if entry.Key == control.NodeSchema.Key(state.Node.String()) {
			row, _ := control.NodeSchema.DecodeEntry(entry)
			b.self = row.Value
		} else if entry.Key != ops[0].Key && entry.Key != control.ClusterRecordKey {
			ops = append(ops, control.Put(entry.Key, entry.Value))
		}
	}
	_, err = b.bootstrapEtcd(n.t.Context(), ops)
	return err
}

func TestRestoreFromBackupIsFollowedByTheOtherNodes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	restoring, backupFile := c.nodes[2], filepath.Join(t.TempDir(), "backup")
	restoring.putValue("key", "saved")
	require.NoError(t, Backup(t.Context(), restoring.config, backupFile))
	restoring.putValue("later", "not saved")
	secrets, revision := restoring.Secrets(), restoring.store.mirror.Revision()
	restoring.stop()
	require.ErrorContains(t, restoring.restoreState(backupFile, false), "own state is newer")
	require.NoError(t, c.nodes[0].WaitUntilCopied(t.Context()))
	require.ErrorContains(t, restoring.restoreState(backupFile, true), "still has a quorum")

	c.nodes[0].stop()
	c.nodes[1].stop()
	restoring.eraseDisk()
	require.NoError(t, restoring.restoreState(backupFile, false))
	startTogether(c.nodes[0], c.nodes[1]) // They wait for the third voter.
	restoring.start()
	for _, n := range c.nodes {
		require.Eventually(t, func() bool { return n.getCachedValue("key") == "saved, advanced" }, testTimeout, testPollInterval)
		require.Eventually(t, func() bool { return n.getCachedValue("later") == "not saved" }, testTimeout, testPollInterval)
		assert.Greater(t, n.store.mirror.Revision(), revision)
	}
	assert.Equal(t, secrets, restoring.Secrets())
	c.waitUntilSettled()
	restoring.crash()
	assert.Equal(t, "saved, advanced", c.nodes[0].getValue("key"))
}

func TestLastNodeRecoversFromItsOwnState(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	survivor := c.nodes[0]
	survivor.putValue("key", "value")
	for _, n := range c.nodes {
		n.crash()
	}
	require.NoError(t, survivor.restoreState("", false))
	survivor.start()
	replacement := c.nodes[1]
	replacement.eraseDisk()
	require.NoError(t, replacement.join(survivor.getJoinToken()))
	replacement.start()
	assert.Equal(t, "value, advanced", replacement.getValue("key"))
	assert.Equal(t, control.NodeID(2), replacement.Self().ID)
}

// runMeshHandshake returns the result of a TLS handshake on each side.
func runMeshHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (clientErr, serverErr error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	var group sync.WaitGroup
	group.Go(func() {
		var conn net.Conn
		if conn, serverErr = listener.Accept(); serverErr == nil {
			defer conn.Close()
			serverErr = conn.(*tls.Conn).HandshakeContext(t.Context())
		}
	})
	conn, clientErr := (&tls.Dialer{Config: clientConfig}).DialContext(t.Context(), "tcp", listener.Addr().String())
	if group.Wait(); clientErr == nil {
		conn.Close()
	}
	return clientErr, serverErr
}

// exchangeProbes returns once each of nodes has completed a round that began after a probe from restored.
func exchangeProbes(restored *testNode, nodes ...*testNode) {
	for _, n := range nodes {
		const markerNode = control.NodeID(60000) // A round removes its status from prober.received.
		prober := n.supervisor.prober
		for range 3 {
			_, _ = restored.supervisor.prober.probeNode(n.t.Context(), n.Self(), true)
			prober.mutex.Lock()
			prober.received[markerNode] = voters.Status{}
			prober.mutex.Unlock()
			require.Eventually(n.t, func() bool {
				prober.mutex.Lock()
				defer prober.mutex.Unlock()
				_, isPending := prober.received[markerNode]
				return !isPending
			}, testTimeout, testPollInterval)
		}
	}
}

func TestRestoreOnAnotherHostIsNotFollowedWithOrWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	live, backupFile := slices.Clone(c.nodes), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, Backup(t.Context(), live[0].config, backupFile))
	crashTogether(live...)
	drill := c.configureNode("")
	drill.config.Name = live[0].config.Name
	require.NoError(t, drill.restoreState(backupFile, false))
	startTogether(live...)
	drill.start()
	exchangeProbes(drill, live...)
	require.Equal(t, "seeded", live[1].getValue("seed"))

	// Each side must refuse by itself, so the other side uses a configuration that checks only the authority.
	_, serverErr := runMeshHandshake(t, drill.store.credentials.NewClientTLS(), live[1].ServerTLS())
	require.ErrorContains(t, serverErr, "lineage")
	clientErr, _ := runMeshHandshake(t, live[1].ClientTLS(), drill.store.credentials.NewServerTLS())
	require.ErrorContains(t, clientErr, "lineage")

	crashTogether(live...)
	live[1].start()
	exchangeProbes(drill, live[1])
	require.False(t, live[1].HasQuorum())
	startTogether(live[0], live[2])
	for _, n := range live {
		assert.Equal(t, "seeded", n.getValue("seed"))
	}
	assert.Equal(t, "seeded, advanced", drill.getValue("seed"))
	countFollowers := func() int {
		return len(slices.DeleteFunc(slices.Clone(drill.Nodes().List()), func(node control.NodeInfo) bool { return node.PredatesRestore })) - 1
	}
	assert.Zero(t, countFollowers())

	// An administrator moves a node to the restored cluster by joining it.
	live[1].putValue("later", "not saved")
	require.NoError(t, live[1].WaitUntilCopied(t.Context()))
	crashTogether(live...)
	live[1].eraseDisk()
	require.NoError(t, live[1].join(drill.getJoinToken()))
	startTogether(live[1], live[2])
	require.Eventually(t, func() bool { return live[2].getCachedValue("seed") == "seeded, advanced" }, testTimeout, testPollInterval)
	require.Eventually(t, func() bool { return drill.getCachedValue("later") == "not saved" && countFollowers() == 2 }, testTimeout, testPollInterval)
}

func TestQuorumFollowsARestoreOnOneOfItsNodesOnlyAfterItHasBeenStopped(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	live, restored := c.nodes[:3], c.nodes[3]
	crashTogether(c.nodes...)
	require.NoError(t, restored.restoreState("", false))
	startTogether(live...)
	live[0].putValue("later", "not saved")
	restored.start()
	exchangeProbes(restored, live...)
	live[0].stop()
	live[0].start()
	exchangeProbes(restored, live[0])
	for _, n := range live {
		require.Equal(t, "seeded", n.getValue("seed"))
		require.NoError(t, n.WaitUntilCopied(t.Context()))
	}

	crashTogether(live...)
	startTogether(live...)
	for _, n := range live {
		require.Eventually(t, func() bool {
			return errors.Join(runMeshHandshake(t, n.ClientTLS(), restored.ServerTLS())) == nil &&
				n.getCachedValue("seed") == "seeded, advanced" && n.getCachedValue("later") == "not saved"
		}, testTimeout, testPollInterval)
	}
}

func TestSurvivorFollowsARestoreOnANodeThatJoinedAfterTheBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	survivor := c.nodes[0]
	backupFile := survivor.writeBackup()
	restored := c.joinNode("")
	restored.start()
	c.waitUntilSettled()
	crashTogether(c.nodes...)
	restored.eraseDisk()
	restored.restoreAndStart(backupFile)
	survivor.start()
	require.Eventually(t, survivor.HasCaughtUp, testTimeout, testPollInterval)
}

func TestPeerWithAStateFromBeforeAMergeDoesNotReportAMergedNodeAsRemoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	restored, returning := c.nodes[0], c.nodes[1]
	backupFile := restored.writeBackup()
	added := c.joinNode("")
	require.NoError(t, returning.WaitUntilCopied(t.Context()))
	returning.crash()
	restored.loseStateDirectory()
	require.NoError(t, os.RemoveAll(restored.config.Storage.DataDirectories[0]))
	restored.restoreAndStart(backupFile)
	outdated := c.configureNode("")
	require.NoError(t, outdated.join(restored.getJoinToken()))
	startTogether(returning, added)
	require.Eventually(t, added.HasCaughtUp, testTimeout, testPollInterval)
	crashTogether(restored, returning, added)

	outdated.start()
	added.start()
	exchangeProbes(added, outdated)
	exchangeProbes(outdated, added)
	assert.False(t, added.isRemoved())
}
