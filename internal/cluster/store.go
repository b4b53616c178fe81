package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/wait"
)

// requestTimeout limits each call that needs a quorum.
const requestTimeout = 5 * time.Second

// store implements control.Store on a copy of the control state and the voters' etcd members.
type store struct {
	mirror      *control.Mirror
	nodes       *control.NodeTable
	secrets     Secrets
	credentials *pki.Credentials
	endpoints   *endpoints
	// applyMutex makes comparing an update with the mirror's revision and applying it atomic.
	applyMutex sync.Mutex
	// waiterCount counts the calls of waitForRevision that wait, and waiterArrived signals each.
	waiterCount   atomic.Int32
	waiterArrived chan struct{}
	// catchUpMutex is held while the mirror is compared with a snapshot of etcd.
	catchUpMutex sync.Mutex
	// aheadRevision is the mirror's revision when it was found to be ahead of etcd, or 0.
	aheadRevision atomic.Int64
	// verifiedPeriod is the last endpoints.quorumPeriod in which the mirror was compared with a snapshot of etcd.
	verifiedPeriod atomic.Int64
	// seed is the last known row of control.SeedSchema, or nil.
	seed atomic.Pointer[control.Row[control.Seed]]
	// loadedAt is the statedir.State.SavedAt of the state from which the store began.
	loadedAt time.Time
	// joinRevision is statedir.State.JoinRevision.
	joinRevision atomic.Int64
	// isPausePending makes the next Sync pause deletion. Nothing is deleted without a successful Sync.
	isPausePending atomic.Bool
}

func loadMirror(snapshot control.Update) *control.Mirror {
	mirror := control.NewMirror()
	mirror.Replace(snapshot)
	return mirror
}

// newStore returns a store whose mirror stays at the saved state until followChanges runs.
func newStore(state statedir.State, node config.Node, logger *slog.Logger) (*store, error) {
	mirror := loadMirror(state.Snapshot)
	record, err := readClusterRecord(mirror)
	if err != nil {
		return nil, err
	}
	credentials, err := issueCredentials(record.Value, state.Node, node)
	if err != nil {
		return nil, err
	}
	s := &store{mirror: mirror, secrets: record.Value.Secrets, credentials: credentials, loadedAt: state.SavedAt}
	s.waiterArrived = make(chan struct{}, followedMemberCount)
	s.nodes = control.NewNodeTable(s, logger, nil)
	self, _ := s.nodes.Get(state.Node)
	s.joinRevision.Store(int64(cmp.Or(state.JoinRevision, self.JoinRevision, 1)))
	s.Watch(control.SeedSchema.Prefix, s.trackSeed)
	client := rpc.NewClient(credentials.NewClientTLS(), getSourceIP(node))
	client.Transport = lineageTransport{client.Transport.(*http.Transport), s}
	s.endpoints = newEndpoints(state.Node, s.nodes, client)
	return s, nil
}

func (s *store) lookUpNodeEntry(id control.NodeID) control.Entry {
	return s.mirror.Lookup(control.NodeSchema.Key(id.String()))
}

// Watch implements control.Store.
func (s *store) Watch(prefix string, receive func(control.Update)) (stop func()) {
	return s.mirror.Watch(prefix, receive)
}

// Get implements control.Store.
func (s *store) Get(ctx context.Context, keys ...string) ([]control.Entry, error) {
	entries := make([]control.Entry, 0, len(keys))
	for batch := range slices.Chunk(keys, control.MaxCommitOps) {
		outcome, err := s.readKeys(ctx, batch)
		if err != nil {
			return nil, err
		}
		entries = append(entries, outcome.Entries...)
	}
	return entries, nil
}

// Sync implements control.Store.
func (s *store) Sync(ctx context.Context) error {
	if s.isPausePending.Load() {
		if err := restore.PauseDeletion(ctx, s.commitOps); err != nil {
			return err
		}
		s.isPausePending.Store(false)
	}
	outcome, err := s.readKeys(ctx, nil)
	if err != nil {
		return err
	}
	return s.waitForRevision(ctx, outcome.Revision)
}

func (s *store) waitForRevision(ctx context.Context, revision control.Revision) error {
	if s.mirror.Revision() >= revision {
		return nil
	}
	s.waiterCount.Add(1)
	defer s.waiterCount.Add(-1)
	for range followedMemberCount {
		wait.Notify(s.waiterArrived)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := s.mirror.WaitForRevision(ctx, revision); err != nil {
		return fmt.Errorf("%w: wait for revision %d: %w", control.ErrUnavailable, revision, err)
	}
	return nil
}

// Commit implements control.Store.
func (s *store) Commit(ctx context.Context, ops ...control.Op) (control.Revision, error) {
	return control.CommitInContext(ctx, s, ops, func(ctx context.Context, ops []control.Op) (control.Revision, error) {
		return s.commitOps(ctx, ops...)
	})
}

func (s *store) commitOps(ctx context.Context, ops ...control.Op) (control.Revision, error) {
	outcome, err := s.executeOps(ctx, ops, false)
	if err != nil {
		return 0, err
	}
	// The outcome is certain even if the wait fails. After a conflict, the wait lets the caller
	// retry from its tables.
	_ = s.waitForRevision(ctx, outcome.Revision)
	if len(outcome.Entries) > 0 {
		return 0, control.ErrConflict
	}
	return outcome.Revision, nil
}

// CommitEach implements control.Store.
func (s *store) CommitEach(ctx context.Context, ops []control.Op) ([]control.Result, error) {
	if err := control.ValidateKeys(ops); err != nil {
		return nil, err
	}
	results := make([]control.Result, 0, len(ops))
	for batch := range splitOps(ops) {
		outcome, err := s.executeOps(ctx, batch, true)
		if err != nil {
			return nil, err
		}
		results = appendResults(results, batch, outcome)
	}
	return results, nil
}

func appendResults(results []control.Result, ops []control.Op, outcome member.Outcome) []control.Result {
	conflicts := outcome.Entries // These are in the order of ops.
	for _, op := range ops {
		result := control.Result{Applied: true, Entry: control.Entry{Key: op.Key}}
		switch {
		case len(conflicts) > 0 && conflicts[0].Key == op.Key:
			result, conflicts = control.Result{Entry: conflicts[0]}, conflicts[1:]
		case op.Action == control.ActionPut:
			result.Entry.Value, result.Entry.Revision = op.Value, outcome.Revision
		case op.Action == control.ActionCheck:
			result.Entry.Revision = op.ExpectedRevision
		}
		results = append(results, result)
	}
	return results
}

// splitOps splits ops into batches within the limits of one commit.
func splitOps(ops []control.Op) iter.Seq[[]control.Op] {
	return func(yield func([]control.Op) bool) {
		for len(ops) > 0 {
			count, size := 1, ops[0].Size()
			for count < min(len(ops), control.MaxCommitOps) && size+ops[count].Size() <= control.MaxCommitBytes {
				size += ops[count].Size()
				count++
			}
			if !yield(ops[:count]) {
				return
			}
			ops = ops[count:]
		}
	}
}

func (s *store) readKeys(ctx context.Context, keys []string) (member.Outcome, error) {
	return s.callEtcd(ctx, len(keys), func(ctx context.Context, service memberService) (member.Outcome, error) {
		return service.Read(ctx, keys)
	})
}

func (s *store) executeOps(ctx context.Context, ops []control.Op, independent bool) (member.Outcome, error) {
	if err := control.ValidateCommit(ops); err != nil {
		return member.Outcome{}, err
	}
	return s.callEtcd(ctx, len(ops), s.newExecuteCall(ops, independent))
}

func (s *store) newExecuteCall(ops []control.Op, independent bool) memberCall {
	transaction := member.Transaction{ID: rand.Text(), Base: s.mirror.Revision(), Ops: ops, Independent: independent}
	return func(ctx context.Context, service memberService) (member.Outcome, error) {
		return service.Execute(ctx, transaction)
	}
}
