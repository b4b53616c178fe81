package record

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func mergeInContext(t *testing.T, context control.MergeContext, current *Record, others ...*Record) *Record {
	entry := control.Entry{Key: FormatKey(1), Value: NewSwapOp(current).Value, Revision: 1}
	for _, other := range others {
		var err error
		entry.Value, _, err = Merge(entry, control.Entry{Key: entry.Key, Value: NewSwapOp(other).Value, Revision: 1}, context)
		require.NoError(t, err)
	}
	merged, err := Decode(entry)
	require.NoError(t, err)
	return merged
}

func mergeRecords(t *testing.T, current *Record, others ...*Record) *Record {
	return mergeInContext(t, control.MergeContext{IsEarlier: true}, current, others...)
}

// applyEdits returns a copy of base after edits, each of which has a revision of its own.
func applyEdits(t *testing.T, base *Record, firstRevision control.Revision, edits ...Edit) *Record {
	r := base.Clone()
	for index, edit := range edits {
		r.Revision = firstRevision + control.Revision(index)
		_, err := edit(r)
		require.NoError(t, err)
	}
	return r
}

func rotateAt(now media.Timestamp) Edit { return RotateKey(now, wire.PublicKey{byte(now)}) }

// repeatRevocation is a revocation after a restart of the voters, which also writes a revoked record.
func repeatRevocation(now media.Timestamp) Edit {
	return RevokeAfterResume(now, 1<<20+control.Revision(now))
}

func TestMergeAppliesTheFactsOfBothHistories(t *testing.T) {
	base := New(1, wire.PublicKey{1})
	base.EnrolledSpool, base.ProvisionalSpools = 1, []media.SpoolID{2, 3}
	type ranges = []media.TimeRange
	for name, test := range map[string]struct {
		before, after []Edit
		key           byte
		spool         media.SpoolID
		revokedAt     media.Timestamp
		withheld      ranges
	}{
		"revoked before":                         {[]Edit{Revoke(10)}, nil, 1, 1, 10, nil},
		"rotated twice before, once after":       {[]Edit{rotateAt(20), rotateAt(30)}, []Edit{rotateAt(40)}, 40, 0, 0, nil},
		"revoked and rotated before":             {[]Edit{Revoke(10), rotateAt(20)}, nil, 20, 0, 0, ranges{{Start: 10, End: 20}}},
		"revoked, rotated and approved before":   {[]Edit{Revoke(10), rotateAt(20), ApproveWithheld}, nil, 20, 0, 0, nil},
		"revoked before, rotated after":          {[]Edit{Revoke(10)}, []Edit{rotateAt(40)}, 40, 0, 0, ranges{{Start: 10, End: 40}}},
		"rotated before, revoked after":          {[]Edit{rotateAt(20)}, []Edit{Revoke(40)}, 20, 0, 40, nil},
		"a later approval covers no other range": {[]Edit{Revoke(10)}, []Edit{Revoke(20), rotateAt(30), ApproveWithheld}, 30, 0, 0, ranges{{Start: 10, End: 30}}},
		"spool approved before":                  {[]Edit{ApproveSpool(2)}, nil, 1, 2, 0, nil},
		"spools approved before and after":       {[]Edit{ApproveSpool(2)}, []Edit{ApproveSpool(3)}, 1, 3, 0, nil},
		"rotated before, spool approved after":   {[]Edit{rotateAt(20)}, []Edit{ApproveSpool(3)}, 20, 0, 0, nil},
		"rotated with a clock that is behind":    {[]Edit{rotateAt(50), Revoke(60), rotateAt(20)}, nil, 20, 0, 0, ranges{{Start: 60, End: 61}}},
	} {
		var copies []*Record
		for editCount := range len(test.before) + 1 {
			copies = append(copies, applyEdits(t, base, 10, test.before[:editCount]...))
		}
		for range 2 {
			slices.Reverse(copies)
			merged := mergeRecords(t, applyEdits(t, base, 1000, test.after...), copies...)
			assert.Equal(t, []any{test.key, test.spool, test.revokedAt, test.withheld},
				[]any{merged.PublicKey[0], merged.EnrolledSpool, merged.RevokedAt, merged.Withheld}, name)
		}
	}
}

func TestTimeBetweenRevocationsBeforeAndAfterARestoreIsWithheld(t *testing.T) {
	snapshot := applyEdits(t, New(1, wire.PublicKey{1}), 5, Revoke(10))
	merged := mergeRecords(t, applyEdits(t, snapshot, 10, rotateAt(20), Revoke(40)), applyEdits(t, snapshot, 10, repeatRevocation(30)))
	require.Equal(t, []media.TimeRange{{Start: 10, End: 20}, {Start: 30, End: 50}}, applyEdits(t, merged, 20, rotateAt(50)).Withheld)
}

func TestQuarantinedHistoryOnlyRevokes(t *testing.T) {
	base := New(1, wire.PublicKey{1})
	base.EnrolledSpool, base.ProvisionalSpools = 1, []media.SpoolID{2}
	current := applyEdits(t, base, 1, Revoke(5), rotateAt(8))
	merge := func(edits ...Edit) *Record {
		return mergeInContext(t, control.MergeContext{IsQuarantined: true}, current, applyEdits(t, current, 1000, edits...))
	}
	assert.Equal(t, NewSwapOp(current).Value, NewSwapOp(merge(ApproveWithheld, rotateAt(20))).Value)
	merged := merge(Revoke(10), rotateAt(20), ApproveWithheld)
	assert.Equal(t, []any{current.PublicKey, media.Timestamp(10), current.Withheld}, []any{merged.PublicKey, merged.RevokedAt, merged.Withheld})
}

// Histories fork at random, and their copies are merged in two random orders.
func TestRandomMergesKeepTheLatestKeyAndEveryRevocation(t *testing.T) {
	for seed := range uint64(2000) {
		random, states := rand.New(rand.NewPCG(seed, 0)), []*Record{New(1, wire.PublicKey{1})}
		var lastRotation media.Timestamp
		var revocations []media.Timestamp
		for now := media.Timestamp(2); now < 12; now++ {
			edit := Edit(ApproveWithheld)
			if kind := random.IntN(5); kind < 2 {
				edit, lastRotation = rotateAt(now), now
			} else if kind < 4 {
				edit = repeatRevocation(now)
			}
			state := applyEdits(t, states[max(random.IntN(len(states)), random.IntN(len(states)))], 1, edit)
			if states = append(states, state); slices.Contains(state.listRevocationTimes(), now) {
				revocations = append(revocations, now)
			}
		}
		for range 2 {
			random.Shuffle(len(states), func(i, j int) { states[i], states[j] = states[j], states[i] })
			merged, name := mergeRecords(t, states[0], states[1:]...), fmt.Sprint("seed ", seed)
			require.Equal(t, lastRotation, merged.RotatedAt, name)
			require.Equal(t, slices.Max(append(revocations, 0)) > lastRotation, merged.Revoked, name)
			for _, at := range revocations {
				instant := media.TimeRange{Start: at, End: at + 1}
				require.True(t, merged.Revoked && merged.RevokedAt <= at || containsRange(merged.Withheld, instant) || merged.isApproved(instant), name)
			}
			require.Equal(t, merged, mergeRecords(t, merged, states...), "%s: the merge is not idempotent", name)
		}
	}
}

func TestMergeEndsTheEpochOnlyIfItChangesWhatIsAdmitted(t *testing.T) {
	base := New(1, wire.PublicKey{1})
	running := base.Clone()
	running.Configuration = Configuration{Epoch: 50_000, Owner: mesh.Member{Node: 1, Process: 1}, Replica: mesh.Member{Node: 2, Process: 1}}
	assert.Equal(t, running.Configuration, mergeRecords(t, running, base).Configuration)
	for _, edit := range []Edit{Revoke(10), rotateAt(10)} {
		merged := mergeRecords(t, running, applyEdits(t, base, 1, edit))
		assert.True(t, merged.Epoch > running.Epoch && merged.IsUnsealed(running.Epoch))
	}
}

func TestMergeAfterARestoreKeepsTheEndOfASharedKey(t *testing.T) {
	rotated := &Record{PublicKey: wire.PublicKey{2}, RotatedAt: 20}
	shared := &Record{PublicKey: wire.PublicKey{1}, EnrolledSpool: 1, ProvisionalSpools: []media.SpoolID{2}}
	assert.EqualValues(t, 20, mergeRecords(t, rotated, shared).GetSharedKeyEnd())
}

func TestMergeAfterARestorePassesTheEpochOfEveryCopyOnce(t *testing.T) {
	mergeEpochs := func(current, surviving media.Epoch) media.Epoch {
		return mergeRecords(t, &Record{Configuration: Configuration{Epoch: current}}, &Record{Configuration: Configuration{Epoch: surviving}}).Epoch
	}
	for _, surviving := range []media.Epoch{1025, 1026, 1027, 5000} {
		raised := mergeEpochs(1026, surviving)
		assert.Greater(t, raised, surviving+restoreEpochMargin)
		assert.Equal(t, raised, mergeEpochs(raised, surviving+3), "a slightly newer copy must not end the epoch again")
	}
}

func TestMergeOfTwoCamerasWithOneIDKeepsTheKeyThatIsInUse(t *testing.T) {
	unused, used := New(1, wire.PublicKey{1}), New(1, wire.PublicKey{2})
	used.EnrolledSpool = 5
	assert.Equal(t, used.PublicKey, mergeRecords(t, unused, used).PublicKey)
	assert.Equal(t, used.PublicKey, mergeRecords(t, used, unused).PublicKey)
}
