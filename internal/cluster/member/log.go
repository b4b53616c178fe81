package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"example.com/fieldcam/internal/cluster/voters"
)

// logTail is the part of a write-ahead log that follows the committed entry start.
type logTail struct {
	start   *walpb.Snapshot
	state   *raftpb.HardState
	entries []*raftpb.Entry
}

func readLogTail(directory string, start *walpb.Snapshot) (logTail, error) {
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(directory), start)
	if err != nil {
		return logTail{}, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	if err != nil && !errors.Is(err, wal.ErrSnapshotNotFound) { // start need not be a snapshot.
		return logTail{}, err
	}
	// ReadAll ignores a truncation at or before start, and so returns the entries that it removed.
	return logTail{start, state, slices.DeleteFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() < start.GetTerm() })}, nil
}

// summarize needs the members as of tail.start or of a later committed entry, and applies the tail's changes to them.
func (t logTail) summarize(name string, lineage Lineage, members memberSet) (voters.Log, error) {
	start := lineage.toPosition(t.start.GetTerm(), t.start.GetIndex())
	log := voters.Log{
		MemberName: name, Term: lineage.FirstIndex() + t.state.GetTerm(), LastEntry: start, Committed: start,
		Configurations: []voters.Configuration{members.getConfiguration()},
	}
	for _, entry := range t.entries {
		if entry.GetType() == raftpb.EntryConfChange {
			if err := members.applyChange(entry.Data); err != nil {
				return voters.Log{}, fmt.Errorf("decode the membership change at index %d: %w", entry.GetIndex(), err)
			}
			log.Configurations = append(log.Configurations, members.getConfiguration())
		}
		log.LastEntry = lineage.toPosition(entry.GetTerm(), entry.GetIndex())
		if entry.GetIndex() <= t.state.GetCommit() {
			log.Committed, log.Configurations = log.LastEntry, log.Configurations[len(log.Configurations)-1:]
		}
	}
	return log, nil
}

// ReadLog summarizes the log of the running member. It reads the files, because etcd does not expose raft's state.
func (m *Member) ReadLog(ctx context.Context) (voters.Log, error) {
	log, err := runAttached(ctx, m, func(context.Context) (voters.Log, error) {
		start := &walpb.Snapshot{Term: new(m.server.Term()), Index: new(m.server.AppliedIndex())}
		transaction := m.server.Backend().ConcurrentReadTx()
		members, err := readMemberSet(transaction.UnsafeForEach)
		transaction.RUnlock()
		if err != nil {
			return voters.Log{}, err
		}
		tail, err := readLogTail(m.server.Cfg.DataDir, start)
		if err != nil { // The applied index is 0 after a start, and that part of the log may have been deleted.
			tail, err = readSnapshotTail(m.server.Cfg.DataDir)
		}
		if err != nil {
			return voters.Log{}, err
		}
		return tail.summarize(m.server.Cfg.Name, m.lineage, members)
	})
	if err != nil {
		return log, fmt.Errorf("read the log of etcd member %q: %w", m.server.Cfg.Name, err)
	}
	return log, nil
}

func findLastSnapshot(directory string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory))
	if len(snapshots) == 0 {
		return &walpb.Snapshot{}, err
	}
	return snapshots[len(snapshots)-1], err
}

func readSnapshotTail(directory string) (logTail, error) {
	start, err := findLastSnapshot(directory)
	if err != nil {
		return logTail{}, err
	}
	return readLogTail(directory, start)
}

// ReadStoredLog summarizes the log of the stopped member that c describes.
func ReadStoredLog(c Config) (voters.Log, error) {
	log, _, err := readStoredMember(c)
	return log, err
}

// readStoredMember also returns the members as of the log's last entry.
func readStoredMember(c Config) (voters.Log, memberSet, error) {
	tail, err := readSnapshotTail(c.Directory)
	if err != nil {
		return voters.Log{}, memberSet{}, fmt.Errorf("read the etcd log in %q: %w", c.Directory, err)
	}
	// A snapshot from the leader stays in a file of its own until it has been applied.
	path, err := snap.New(zap.NewNop(), datadir.ToSnapDir(c.Directory)).DBFilePath(tail.start.GetIndex())
	if err != nil {
		path = datadir.ToBackendFileName(c.Directory)
	}
	members, err := readStoredMemberSet(path)
	if err != nil {
		return voters.Log{}, memberSet{}, fmt.Errorf("read the etcd members in %q: %w", path, err)
	}
	log, err := tail.summarize(c.Name, c.Lineage, members)
	return log, members, err
}

func readStoredMemberSet(path string) (members memberSet, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // A failed read of the mapped file is a SIGBUS.
	defer func() {
		if cause := recover(); cause != nil { // bbolt panics on a damaged page.
			err = fmt.Errorf("the database is damaged: %v", cause)
		}
	}()
	database, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return memberSet{}, err
	}
	defer database.Close()
	return readMemberSet(func(bucket backend.Bucket, visit func(key, value []byte) error) error {
		return database.View(func(transaction *bolt.Tx) error {
			if stored := transaction.Bucket(bucket.Name()); stored != nil {
				return stored.ForEach(visit)
			}
			return nil
		})
	})
}

// RaiseTerm durably moves the stopped member that c describes to term, which includes the lineage. The member then
// rejects every earlier leader, which may have counted votes and acknowledgements that a rollback has erased.
func RaiseTerm(c Config, term uint64) error {
	term -= c.Lineage.FirstIndex()
	saveTerm := func(log *wal.WAL, state *raftpb.HardState) error {
		if state.GetTerm() >= term {
			return nil
		}
		return log.Save(&raftpb.HardState{Term: new(term), Commit: new(state.GetCommit())}, nil)
	}
	err := writeLog(c.Directory, saveTerm)
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), datadir.ToWALDir(c.Directory)) { // A torn last record.
		err = writeLog(c.Directory, saveTerm)
	}
	if err != nil {
		return fmt.Errorf("raise the term of etcd member %q in %q: %w", c.Name, c.Directory, err)
	}
	return nil
}

// RemovePeers appends, in term, the removal of every other member to the log of the stopped member that c describes, and
// commits the whole log. etcd's ForceNewCluster would drop the entries after the stored commit index, which is not synced.
func RemovePeers(c Config, term uint64) error {
	if err := RaiseTerm(c, term); err != nil {
		return err
	}
	summary, members, err := readStoredMember(c)
	if err != nil {
		return err
	}
	return writeLog(c.Directory, func(log *wal.WAL, state *raftpb.HardState) error {
		var entries []*raftpb.Entry
		index := summary.LastEntry.Index - c.Lineage.FirstIndex()
		for _, peer := range members.members {
			if peer.Name != c.Name {
				index++
				change := pbutil.MustMarshalMessage(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(peer.ID))})
				entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: state.Term, Index: new(index), Data: change})
			}
		}
		return log.Save(&raftpb.HardState{Term: state.Term, Commit: new(index)}, entries)
	})
}

func writeLog(directory string, write func(*wal.WAL, *raftpb.HardState) error) error {
	start, err := findLastSnapshot(directory)
	if err != nil {
		return err
	}
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(directory), start)
	if err != nil {
		return err
	}
	_, state, _, err := log.ReadAll()
	if err == nil {
		err = write(log, state)
	}
	return errors.Join(err, log.Close())
}
