package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"example.com/fieldcam/internal/cluster/control"
)

// A log entry of more than largeTransactionBytes can delay the heartbeats of a slow member until an election starts.
// Proposing it again after that election would cause the next.
const largeTransactionBytes = 1 << 20

// Transaction is a commit that may be sent to any members, any number of times. It is executed at
// most once, and every copy gets the same Outcome. A client can therefore retry it at once when the
// leader fails, instead of waiting to learn what became of the first copy.
type Transaction struct {
	// ID is random.
	ID string
	// Base is a revision that the store had reached before the first copy was sent.
	Base control.Revision
	Ops  []control.Op
	// Independent applies each operation on its own condition, instead of all on all conditions.
	Independent bool
}

// Outcome is the result of a Transaction, or of a read.
type Outcome struct {
	Revision control.Revision
	// Entries holds the keys that were read, or the keys whose condition failed.
	Entries []control.Entry
	// HasSoleVoter is set by a read from an etcd cluster with one voter, which no second disk has confirmed.
	HasSoleVoter bool
}

func (m *Member) hasSoleVoter() bool { return len(m.View().ListVoterNames()) == 1 }

// Read reads keys linearizably. With no keys it returns the current revision.
func (m *Member) Read(ctx context.Context, keys []string) (Outcome, error) {
	return runAttached(ctx, m, func(ctx context.Context) (Outcome, error) {
		// The range only makes etcd ask the quorum: it answers an empty transaction locally.
		response, err := m.submitRequest(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{newRangeRequest([]byte{spaceState})}})
		if err != nil {
			return Outcome{}, err
		}
		entries, err := m.readEntries(ctx, keys, response.Header.Revision)
		return Outcome{Revision: m.lineage.toRevision(response.Header.Revision), Entries: entries, HasSoleVoter: m.hasSoleVoter()}, err
	})
}

// Execute executes transaction, unless a copy of it has been executed. A sole voter that has not reached
// transaction.Base has been rolled back: it executes nothing, and returns the Outcome of a read.
func (m *Member) Execute(ctx context.Context, transaction Transaction) (Outcome, error) {
	if lineage := GetLineage(transaction.Base); lineage != m.lineage {
		return Outcome{}, fmt.Errorf("the transaction is for lineage %d, and this member has lineage %d", lineage, m.lineage)
	}
	if m.hasSoleVoter() {
		if outcome, err := m.Read(ctx, nil); err != nil || outcome.Revision < transaction.Base {
			return outcome, err
		}
	}
	if err := m.CommitResumeMarker(ctx); err != nil {
		return Outcome{}, err
	}
	return runAttached(ctx, m, func(ctx context.Context) (Outcome, error) {
		response, err := m.submitTransaction(ctx, transaction)
		if err != nil {
			return Outcome{}, err
		}
		executedAt := response.Header.Revision
		if !response.Succeeded {
			markers := response.Responses[0].GetResponseRange().Kvs
			if len(markers) == 0 {
				return Outcome{}, fmt.Errorf("base revision %d of the transaction has been compacted", transaction.Base)
			}
			executedAt = markers[0].ModRevision
		}
		conflicts, err := m.findConflicts(ctx, transaction.Ops, executedAt-1)
		return Outcome{Revision: m.lineage.toRevision(executedAt), Entries: conflicts}, err
	})
}

// CommitResumeMarker commits Config.ResumeMarker, unless it is empty or committed.
func (m *Member) CommitResumeMarker(ctx context.Context) error {
	if m.resumeMarker == "" || m.isMarkerCommitted.Load() {
		return nil
	}
	key := newStateKey(m.resumeMarker)
	_, err := runAttached(ctx, m, func(ctx context.Context) (*pb.TxnResponse, error) {
		return m.submitRequest(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{newComparison(key, nil, 0)}, Success: []*pb.RequestOp{newPutRequest(key, []byte("1"))},
		})
	})
	if err == nil {
		m.isMarkerCommitted.Store(true)
	}
	return err
}

// findConflicts evaluates the conditions of ops at a past revision, which gives the first copy of
// a transaction and its duplicates the same answer.
func (m *Member) findConflicts(ctx context.Context, ops []control.Op, etcdRevision int64) ([]control.Entry, error) {
	var keys []string
	expected := map[string]control.Revision{}
	for _, op := range ops {
		if op.Conditional {
			keys, expected[op.Key] = append(keys, op.Key), op.ExpectedRevision
		}
	}
	entries, err := m.readEntries(ctx, keys, etcdRevision)
	return slices.DeleteFunc(entries, func(entry control.Entry) bool { return entry.Revision == expected[entry.Key] }), err
}

func (m *Member) readEntries(ctx context.Context, keys []string, etcdRevision int64) ([]control.Entry, error) {
	reader := m.server.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO())
	defer reader.End()
	entries := make([]control.Entry, len(keys))
	for index, key := range keys {
		result, err := reader.Range(ctx, newStateKey(key), nil, mvcc.RangeOptions{Rev: etcdRevision})
		if err != nil {
			return nil, fmt.Errorf("read key %q at etcd revision %d: %w", key, etcdRevision, err)
		}
		entries[index].Key = key
		if len(result.KVs) > 0 {
			entries[index] = m.convertKeyValue(result.KVs[0])
		}
	}
	return entries, nil
}

// submitTransaction proposes a large transaction only if a linearizable read finds no executed copy.
func (m *Member) submitTransaction(ctx context.Context, transaction Transaction) (*pb.TxnResponse, error) {
	request, byteCount := encodeTransaction(transaction), 0
	for _, op := range transaction.Ops {
		byteCount += op.Size()
	}
	return m.retryAfterElections(ctx, func(ctx context.Context) (*pb.TxnResponse, error) {
		if byteCount > largeTransactionBytes {
			response, err := m.server.Txn(ctx, &pb.TxnRequest{Compare: request.Compare, Failure: request.Failure})
			if err != nil || !response.Succeeded {
				return response, err
			}
		}
		return m.server.Txn(ctx, request)
	})
}

func (m *Member) submitRequest(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return m.retryAfterElections(ctx, func(ctx context.Context) (*pb.TxnResponse, error) { return m.server.Txn(ctx, request) })
}

// retryAfterElections calls submit again whenever a leader is elected. etcd itself waits more than
// 5 s for a proposal that was lost with the old leader.
func (m *Member) retryAfterElections(ctx context.Context, submit func(context.Context) (*pb.TxnResponse, error)) (*pb.TxnResponse, error) {
	for {
		leaderChanged := m.server.LeaderChangedNotify()
		attempt, cancel := context.WithCancel(ctx)
		m.server.GoAttach(func() {
			select {
			case <-leaderChanged:
				cancel()
			case <-attempt.Done():
			}
		})
		response, err := submit(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return response, err
		}
		select {
		case <-leaderChanged:
		default:
			if !errors.Is(err, etcderrors.ErrLeaderChanged) {
				return nil, err
			}
		}
	}
}

func encodeTransaction(transaction Transaction) *pb.TxnRequest {
	marker := newRevisionKey(spaceMarker, transaction.Base, transaction.ID)
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{
			newComparison(marker, nil, 0),
			newComparison(newRevisionKey(spaceHorizon, transaction.Base+1, ""), []byte{spaceHorizon + 1}, 0),
		},
		Success: []*pb.RequestOp{newPutRequest(marker, nil)},
		Failure: []*pb.RequestOp{newRangeRequest(marker)},
	}
	var group *pb.TxnRequest
	for _, op := range transaction.Ops {
		if group == nil || transaction.Independent {
			group = &pb.TxnRequest{}
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: group}})
		}
		key := newStateKey(op.Key)
		if op.Conditional {
			var expected int64
			if op.ExpectedRevision != 0 {
				expected = GetLineage(transaction.Base).toEtcdRevision(op.ExpectedRevision)
			}
			group.Compare = append(group.Compare, newComparison(key, nil, expected))
		}
		switch op.Action {
		case control.ActionPut:
			group.Success = append(group.Success, newPutRequest(key, op.Value))
		case control.ActionDelete:
			group.Success = append(group.Success, newDeleteRequest(key, nil))
		}
	}
	return request
}

// newComparison requires every key in the range to have the given modification revision. An empty
// range has revision 0.
func newComparison(key, rangeEnd []byte, etcdRevision int64) *pb.Compare {
	return &pb.Compare{
		Key: key, RangeEnd: rangeEnd, Result: pb.Compare_EQUAL,
		Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: etcdRevision},
	}
}

func newRangeRequest(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
}

func newPutRequest(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func newDeleteRequest(key, rangeEnd []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: rangeEnd}}}
}

// Compact frees the history before revision, and the markers of transactions based on it. Copies
// of those transactions are refused from then on.
func (m *Member) Compact(ctx context.Context, revision control.Revision) error {
	if GetLineage(revision) != m.lineage {
		return nil
	}
	_, err := runAttached(ctx, m, func(ctx context.Context) (*pb.CompactionResponse, error) {
		horizon := newRevisionKey(spaceHorizon, revision, "")
		if _, err := m.submitRequest(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
			newDeleteRequest([]byte{spaceHorizon}, horizon),
			newPutRequest(horizon, nil),
			newDeleteRequest([]byte{spaceMarker}, newRevisionKey(spaceMarker, revision, "")),
		}}); err != nil {
			return nil, err
		}
		return m.server.Compact(ctx, &pb.CompactionRequest{Revision: m.lineage.toEtcdRevision(revision)})
	})
	if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
		return fmt.Errorf("compact etcd to revision %d: %w", revision, err)
	}
	return nil
}
