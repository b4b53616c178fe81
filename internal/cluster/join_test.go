package cluster

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/cluster/statedir"
)

func TestJoinRefusesMistakesWithTheirFix(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	first, joining := c.nodes[0], c.configureNode("")
	require.ErrorContains(t, joining.open(), "fieldcam cluster join TOKEN")
	require.ErrorContains(t, first.join(c.token), "stop the node")
	require.ErrorContains(t, joining.join("secret"), "fieldcam cluster token")
	require.ErrorContains(t, joining.join(c.token[:len(c.token)-5]), "incomplete")

	otherRecord, err := newClusterRecord()
	require.NoError(t, err)
	otherToken, err := formatJoinToken(otherRecord, 1, first.Nodes().List())
	require.NoError(t, err)
	require.ErrorIs(t, joining.join(otherToken), pki.ErrWrongAuthority)

	rotated, err := GetJoinToken(t.Context(), first.config, true)
	require.NoError(t, err)
	require.ErrorContains(t, joining.join(c.token), "no longer valid")

	joining.config.Name = "NODE1"
	require.ErrorContains(t, joining.join(rotated), "give this node another `name`")
	assert.Len(t, first.Nodes().List(), 1)

	joining.config.Name = "node2"
	require.NoError(t, joining.join(" "+rotated[:40]+"\r\n"+rotated[40:]+"\n"))
	require.ErrorContains(t, joining.join(rotated), "already node 2")
	_, err = Init(t.Context(), joining.config, nil, joining.logger)
	require.ErrorContains(t, err, "already node 2")
	joining.config.Name = "renamed"
	require.ErrorContains(t, joining.open(), "set `name: node2`")

	joining.config.Name = "node2"
	require.NoError(t, os.Truncate(filepath.Join(joining.config.ControlDirectory(), "state"), 100))
	require.ErrorIs(t, joining.open(), statedir.ErrDamaged)
	require.NoError(t, joining.join(rotated))
}

func TestControlPortNeedsANodeCertificate(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	anonymous := rpc.NewClient(&tls.Config{RootCAs: n.store.credentials.Authority().Pool(), ServerName: pki.PeerServerName}, nil)
	defer anonymous.CloseIdleConnections()
	for _, path := range []string{statusMethod.Path, copyMethod.Path, readMethod.Path, executeMethod.Path, changesMethod.Path, deltaMethod.Path, "/members", "/raft"} {
		_, err := rpc.Method[struct{}, struct{}]{Path: path}.Call(t.Context(), anonymous, n.config.Cluster.Advertise, struct{}{})
		var refusal *rpc.Refusal
		require.ErrorAs(t, err, &refusal, path)
		assert.Equal(t, http.StatusForbidden, refusal.StatusCode, path)
	}
}

func TestRemovedNodeHandsOverItsVoteAndErasesItsSecrets(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	removed, others := c.findLeader()
	nodes, name := others[0].Nodes(), removed.config.Name
	require.ErrorIs(t, nodes.Remove(t.Context(), name), control.ErrNotDraining)
	require.NoError(t, nodes.SetDraining(t.Context(), name, true))
	require.NoError(t, nodes.Remove(t.Context(), name))
	require.Eventually(t, removed.isRemoved, testTimeout, testPollInterval)
	removedClient := rpc.NewClient(removed.ClientTLS(), nil)
	defer removedClient.CloseIdleConnections()
	removed.stop()

	c.waitUntilSettled()
	for _, n := range others {
		require.NoError(t, n.Store().Sync(t.Context()))
		assert.True(t, n.Self().Voter)
		_, err := copyMethod.Call(t.Context(), removedClient, n.config.Cluster.Advertise, 0)
		require.ErrorContains(t, err, "has been removed")
	}
	state, err := statedir.ReadState(removed.config.ControlDirectory())
	require.NoError(t, err)
	assert.Empty(t, state.Snapshot.Entries)
	removed.config.Cluster.JoinToken = c.token
	require.ErrorIs(t, removed.open(), ErrRemoved, "a configured token must not undo the removal")
}

func TestChangedConfigurationReachesOtherNodes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	moved := c.nodes[2]
	moved.stop()
	moved.config.FailureDomain = "annex"
	moved.config.Cluster.Listen = c.allocateAddress().String()
	moved.config.Cluster.Advertise = moved.config.Cluster.Listen
	moved.start()
	c.waitUntilSettled()
	c.nodes[0].crash()
	moved.putValue("key", "the moved node votes")
	require.NoError(t, c.nodes[1].Store().Sync(t.Context()))
	row, _ := c.nodes[1].Nodes().Get(3)
	assert.Equal(t, moved.Self(), row)
}

func TestFirstNodeWithAMistypedHostCanCorrectIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, "")
	firstNode := c.nodes[0]
	firstNode.config.Cluster.Listen = c.allocateAddress().String()
	firstNode.config.Cluster.Advertise = firstNode.config.Cluster.Listen
	firstNode.start()
	var err error
	c.token, err = GetJoinToken(t.Context(), firstNode.config, false)
	require.NoError(t, err)
	startTogether(c.joinNode(""), c.joinNode(""))
	c.waitUntilSettled()
}

func TestClonedHostCannotTakeOverARunningNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	original := c.joinNode("")
	clone := c.configureNode("")
	clone.config.Name = original.config.Name
	require.NoError(t, os.CopyFS(clone.config.ControlDirectory(), os.DirFS(original.config.ControlDirectory())))
	original.start()
	c.waitUntilSettled()
	require.ErrorIs(t, clone.open(), errDuplicateNode)
}

func FuzzParseJoinToken(f *testing.F) {
	record, err := newClusterRecord()
	require.NoError(f, err)
	valid, err := formatJoinToken(record, 0, []control.NodeInfo{{ControlAddress: "127.0.0.1:7401"}})
	require.NoError(f, err)
	f.Add(valid)
	f.Add(tokenPrefix + strings.Repeat("g", maxTokenLength))
	f.Fuzz(func(t *testing.T, text string) {
		token, err := parseJoinToken(text)
		assert.Equal(t, err == nil, len(token.Addresses) > 0)
	})
}

func TestTokenOfARestoreOnANewHostNamesThatHostFirst(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	for range maxTokenAddresses {
		c.joinNode("")
	}
	backupFile := c.nodes[0].writeBackup()
	c.nodes[0].stop()
	restored := c.configureNode("")
	restored.restoreAndStart(backupFile)
	require.NoError(t, c.configureNode("").join(restored.getJoinToken()))
}

func TestSurvivorWithoutAQuorumDoesNotRefuseTheTokenOfARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	survivor, joining, restored := c.nodes[0], c.nodes[1], c.configureNode("")
	backupFile := survivor.writeBackup()
	joining.loseStateDirectory()
	require.Eventually(t, func() bool { return !survivor.HasQuorum() }, testTimeout, testPollInterval)
	require.NoError(t, restored.restoreState(backupFile, true))
	restored.start()
	joining.config.Cluster.JoinAddresses = []string{survivor.config.Cluster.Advertise}
	require.NoError(t, joining.join(restored.getJoinToken()))
}

func TestReplacedHostCannotTakeOverWhileItsReplacementIsStopped(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	replaced, replacement := c.nodes[2], c.configureNode("")
	replaced.stop()
	replacement.config.Name = replaced.config.Name
	replacement.joinAndStart(c.nodes[0])
	c.waitUntilSettled()
	replacement.stop()
	for range 2 { // The first start saves the replacement's row.
		err := replaced.open()
		if err == nil { // Open waits only for startTimeout.
			err = replaced.WaitUntilCaughtUp(t.Context())
		}
		replaced.stop()
		require.ErrorIs(t, err, errDuplicateNode)
	}
	c.changeAddress(replacement)
	replacement.start()
	require.NoError(t, replacement.WaitUntilCaughtUp(t.Context()))
}

func TestControlPortChargesAnonymousHeadersByTheirParsedSize(t *testing.T) {
	t.Parallel()
	const connectionCount = 80
	n := startTestCluster(t, 1).nodes[0]
	tlsConfig := &tls.Config{RootCAs: n.store.credentials.Authority().Pool(), ServerName: pki.PeerServerName}
	var connections []*tls.Conn
	for range connectionCount {
		connection, err := tls.Dial("tcp", n.config.Cluster.Advertise, tlsConfig)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = connection.Write([]byte("GET / HTTP/1.1\n" + strings.Repeat("a:\n", maxHeaderBytes/3)))
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	require.NoError(t, connections[0].SetReadDeadline(time.Now().Add(requestReadTimeout*3/4)))
	_, err := connections[0].Read(make([]byte, 1))
	require.Error(t, err)
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the oldest connection is still open")
}
