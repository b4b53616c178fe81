package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wire"
)

func TestMergeAfterARestoreKeepsTheLaterKeyAndAnyRevocation(t *testing.T) {
	type keyState struct {
		key        byte
		generation uint32
		isRevoked  bool
	}
	running := Pair{Epoch: 50_000, Owner: mesh.Member{Node: 1, Process: 1}, Replica: mesh.Member{Node: 2, Process: 1}}
	newEntry := func(state keyState, pair Pair) control.Entry {
		op := NewSwapOp(&Record{Pair: pair, PublicKey: wire.PublicKey{state.key}, KeyGeneration: state.generation, Revoked: state.isRevoked})
		return control.Entry{Key: op.Key, Value: op.Value, Revision: 1}
	}
	for name, test := range map[string]struct{ current, surviving, expected keyState }{
		"same key":                      {keyState{1, 1, false}, keyState{1, 1, false}, keyState{1, 1, false}},
		"revoked before":                {keyState{1, 1, false}, keyState{1, 1, true}, keyState{1, 1, true}},
		"rotated before":                {keyState{1, 1, false}, keyState{2, 2, false}, keyState{2, 2, false}},
		"revoked before, rotated after": {keyState{3, 2, false}, keyState{1, 1, true}, keyState{3, 2, false}},
		"rotated before, revoked after": {keyState{1, 1, true}, keyState{2, 2, false}, keyState{1, 1, true}},
	} {
		value, err := MergeSurviving(newEntry(test.current, running), newEntry(test.surviving, Pair{Epoch: 7}), true)
		require.NoError(t, err, name)
		merged, err := Decode(control.Entry{Key: FormatKey(0), Value: value, Revision: 1})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, keyState{merged.PublicKey[0], merged.KeyGeneration, merged.Revoked}, name)
		require.Equal(t, test.expected != test.current, merged.Epoch > running.Epoch && merged.IsUnsealed(running.Epoch), name)
	}
}
