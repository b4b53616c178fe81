package member

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"example.com/fieldcam/internal/cluster/voters"
)

func TestStoredLogEqualsTheRunningOneAndResumesInARaisedTerm(t *testing.T) {
	config := Config{Directory: t.TempDir(), Name: "only", Address: "127.0.0.1:1", Lineage: 3, Logger: slog.New(slog.DiscardHandler)}
	startMember := func() *Member {
		m, err := Start(config)
		require.NoError(t, err)
		t.Cleanup(m.Stop)
		<-m.server.ReadyNotify()
		require.Eventually(t, func() bool { return m.server.ClusterVersion() != nil }, 30*time.Second, 10*time.Millisecond)
		return m
	}
	m := startMember()
	running, err := m.ReadLog(t.Context())
	require.NoError(t, err)
	m.Stop()
	stored, err := ReadStoredLog(config)
	require.NoError(t, err)
	assert.Equal(t, m.AppliedPosition(), stored.LastEntry)
	assert.Equal(t, running.LastEntry, stored.LastEntry)
	assert.Equal(t, []voters.Configuration{{Voters: []string{"only"}}}, stored.Configurations)

	tail, err := readSnapshotTail(config.Directory)
	require.NoError(t, err)
	tail.state.Commit = nil
	uncommitted, err := tail.summarize(config.Name, config.Lineage, memberSet{members: map[string]*membership.Member{}})
	require.NoError(t, err)
	assert.Equal(t, []voters.Configuration{{}, {Voters: []string{"only"}}}, uncommitted.Configurations)

	require.NoError(t, RaiseTerm(config, stored.Term+10))
	assert.Equal(t, stored.Term+11, startMember().AppliedPosition().Term)
}
