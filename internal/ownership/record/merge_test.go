package record

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestMergeAfterARestoreKeepsTheLaterKeyAndAnyRevocation(t *testing.T) {
	type keyState struct {
		key        byte
		generation uint32
		isRevoked  bool
	}
	running := Configuration{Epoch: 50_000, Owner: mesh.Member{Node: 1, Process: 1}, Replica: mesh.Member{Node: 2, Process: 1}}
	newEntry := func(state keyState, pair Configuration) control.Entry {
		op := NewSwapOp(&Record{Configuration: pair, PublicKey: wire.PublicKey{state.key}, KeyGeneration: state.generation, Revoked: state.isRevoked})
		return control.Entry{Key: op.Key, Value: op.Value, Revision: 1}
	}
	for name, test := range map[string]struct{ current, surviving, expected keyState }{
		"same key":                      {keyState{1, 1, false}, keyState{1, 1, false}, keyState{1, 1, false}},
		"revoked before":                {keyState{1, 1, false}, keyState{1, 1, true}, keyState{1, 1, true}},
		"rotated before":                {keyState{1, 1, false}, keyState{2, 2, false}, keyState{2, 2, false}},
		"revoked before, rotated after": {keyState{3, 2, false}, keyState{1, 1, true}, keyState{3, 2, false}},
		"rotated before, revoked after": {keyState{1, 1, true}, keyState{2, 2, false}, keyState{1, 1, true}},
	} {
		value, err := MergeSurviving(newEntry(test.current, running), newEntry(test.surviving, Configuration{Epoch: 7}), true)
		require.NoError(t, err, name)
		merged, err := Decode(control.Entry{Key: FormatKey(0), Value: value, Revision: 1})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, keyState{merged.PublicKey[0], merged.KeyGeneration, merged.Revoked}, name)
		isWithheld := test.surviving.isRevoked && !test.expected.isRevoked
		require.Equal(t, isWithheld, len(merged.Withheld) == 1, name)
		require.Equal(t, test.expected != test.current || isWithheld, merged.Epoch > running.Epoch && merged.IsUnsealed(running.Epoch), name)
	}
}

func TestMergeAfterARestoreAppliesEditsInTheirOrder(t *testing.T) {
	rotateTo := func(key byte) Edit { return RotateKey(20, wire.PublicKey{key}) }
	newEntry := func(revision control.Revision, edits []Edit) control.Entry {
		r := New(1, wire.PublicKey{1})
		r.Revision, r.EnrolledSpool, r.ProvisionalSpools = revision, 1, []media.SpoolID{2, 3}
		for _, edit := range edits {
			_, err := edit(r)
			require.NoError(t, err)
			r.Revision++
		}
		return control.Entry{Key: FormatKey(1), Value: NewSwapOp(r).Value, Revision: r.Revision}
	}
	for name, test := range map[string]struct {
		before, after []Edit
		key           byte
		spool         media.SpoolID
		withheldCount int
	}{
		"rotated twice before, once after":     {[]Edit{rotateTo(2), rotateTo(3)}, []Edit{rotateTo(4)}, 4, 0, 0},
		"revoked and rotated before":           {[]Edit{Revoke(10), rotateTo(2)}, nil, 2, 0, 1},
		"withheld before, rotated after":       {[]Edit{Revoke(10), rotateTo(2)}, []Edit{rotateTo(4)}, 4, 0, 1},
		"revoked before, rotated after":        {[]Edit{Revoke(10)}, []Edit{rotateTo(4)}, 4, 0, 1},
		"spool approved before":                {[]Edit{ApproveSpool(2)}, nil, 1, 2, 0},
		"spools approved before and after":     {[]Edit{ApproveSpool(2)}, []Edit{ApproveSpool(3)}, 1, 3, 0},
		"rotated before, spool approved after": {[]Edit{rotateTo(2)}, []Edit{ApproveSpool(3)}, 2, 0, 0},
	} {
		current := newEntry(1000, test.after)
		for editCount := range len(test.before) + 1 { // Disks return from the oldest to the newest.
			var err error
			current.Value, err = MergeSurviving(current, newEntry(1, test.before[:editCount]), true)
			require.NoError(t, err, name)
		}
		merged, err := Decode(current)
		require.NoError(t, err, name)
		assert.Equal(t, []any{test.key, test.spool, test.withheldCount, false},
			[]any{merged.PublicKey[0], merged.EnrolledSpool, len(merged.Withheld), merged.Revoked}, name)
	}
}

func TestMergeAfterARestoreKeepsTheEndOfASharedKey(t *testing.T) {
	rotated := &Record{Camera: 1, Revision: 1000, PublicKey: wire.PublicKey{2}, RotatedAt: 20}
	shared := &Record{Camera: 1, Revision: 1, PublicKey: wire.PublicKey{1}, EnrolledSpool: 1, ProvisionalSpools: []media.SpoolID{2}}
	current := newEntry(rotated)
	var err error
	current.Value, err = MergeSurviving(current, newEntry(shared), true)
	require.NoError(t, err)
	merged, err := Decode(current)
	require.NoError(t, err)
	assert.EqualValues(t, 20, merged.GetSharedKeyEnd())
}

func TestMergeAfterARestoreWithholdsFromTheRevocationToTheRotation(t *testing.T) {
	earlier := &Record{PublicKey: wire.PublicKey{1}, Revoked: true, RevokedAt: 10}
	merged := resolveConflict(&Record{PublicKey: wire.PublicKey{2}, RotatedAt: 20}, earlier)
	assert.Equal(t, []media.TimeRange{{Start: 10, End: 20}}, resolveConflict(merged, earlier).Withheld)

	start := media.NewTimestamp(time.Now())
	merged = resolveConflict(resolveConflict(&Record{PublicKey: wire.PublicKey{2}}, earlier), earlier)
	require.Len(t, merged.Withheld, 1)
	assert.GreaterOrEqual(t, merged.Withheld[0].End, start, "without RotatedAt the range ends at the merge")
}

func TestMergeAfterARestorePassesTheEpochOfEveryCopyOnce(t *testing.T) {
	mergeEpochs := func(current, surviving media.Epoch) media.Epoch {
		entry := newEntry(&Record{Camera: 1, Revision: 1000, Configuration: Configuration{Epoch: current}})
		var err error
		entry.Value, err = MergeSurviving(entry, newEntry(&Record{Camera: 1, Revision: 1, Configuration: Configuration{Epoch: surviving}}), true)
		require.NoError(t, err)
		merged, err := Decode(entry)
		require.NoError(t, err)
		return merged.Epoch
	}
	for _, surviving := range []media.Epoch{1025, 1026, 1027, 5000} {
		raised := mergeEpochs(1026, surviving)
		assert.Greater(t, raised, surviving+restoreEpochMargin)
		assert.Equal(t, raised, mergeEpochs(raised, surviving+3), "a slightly newer copy must not end the epoch again")
	}
}

func TestMergeOfTwoCamerasWithOneIDKeepsTheKeyThatIsInUse(t *testing.T) {
	newEntry := func(key byte, spool media.SpoolID) control.Entry {
		r := New(1, wire.PublicKey{key})
		r.EnrolledSpool = spool
		return control.Entry{Key: FormatKey(1), Value: NewSwapOp(r).Value, Revision: 1}
	}
	value, err := MergeSurviving(newEntry(1, 0), newEntry(2, 5), true)
	require.NoError(t, err)
	merged, err := Decode(control.Entry{Key: FormatKey(1), Value: value, Revision: 1})
	require.NoError(t, err)
	assert.Equal(t, wire.PublicKey{2}, merged.PublicKey)
}
