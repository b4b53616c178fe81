package member

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.com/fieldcam/internal/cluster/control"
)

func TestWritesResumeAfterTheSpaceAlarm(t *testing.T) {
	const quota, valueSize, timeout, pollInterval = 4 << 20, 256 << 10, 30 * time.Second, 20 * time.Millisecond
	m, err := Start(Config{Directory: t.TempDir(), Name: "only", Address: "127.0.0.1:1", MaxDatabaseBytes: quota, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer m.Stop()
	var start Outcome
	require.Eventually(t, func() bool {
		start, err = m.Read(t.Context(), nil)
		return err == nil
	}, timeout, pollInterval)
	putValue := func(id string, value []byte) error {
		_, err := m.Execute(t.Context(), Transaction{ID: id, Base: start.Revision, Ops: []control.Op{control.Put("key", value)}})
		return err
	}
	waitUntilWritable := func() {
		require.Eventually(t, func() bool { return putValue(rand.Text(), []byte("new")) == nil }, timeout, pollInterval)
	}

	err = putValue("first", []byte("old"))
	for count := 0; err == nil && count < 2*quota/valueSize; count++ {
		err = putValue(rand.Text(), make([]byte, valueSize))
		m.server.KV().Commit()
	}
	require.ErrorIs(t, err, etcderrors.ErrNoSpace)
	waitUntilWritable()
	require.Less(t, m.server.Backend().Size(), int64(quota/2))

	require.NoError(t, putValue("first", []byte("old")))
	outcome, err := m.Read(t.Context(), []string{"key"})
	require.NoError(t, err)
	require.Equal(t, "new", string(outcome.Entries[0].Value), "a duplicate from before the compaction is not executed")

	const removedMemberID = 1
	_, err = m.server.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: removedMemberID, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	waitUntilWritable()
}

func TestRepeatedPreallocationKeepsTheModificationTime(t *testing.T) {
	directory, modifiedAt := t.TempDir(), time.Unix(1000, 0)
	path := datadir.ToBackendFileName(directory)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	PreallocateDatabase(directory)
	require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
	PreallocateDatabase(directory)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, modifiedAt, info.ModTime())
}
