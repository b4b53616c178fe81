package archive

import (
	"bytes"
	"io"
	"testing"

	"filippo.io/age"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func FuzzObjectKey(f *testing.F) {
	a := &Archive{root: "cluster/"}
	for _, id := range []ObjectID{{Generation: 1 << 63, Camera: 12, End: storetest.NewStream(1).Start, Random: 7}, {End: -1 << 60}} {
		parsed, isValid := a.parseObjectKey(a.formatObjectKey(id))
		require.True(f, isValid)
		require.Equal(f, id, parsed)
		f.Add(a.formatObjectKey(id))
	}
	f.Fuzz(func(t *testing.T, key string) {
		if id, isValid := a.parseObjectKey(key); isValid {
			require.Equal(t, key, a.formatObjectKey(id))
		}
	})
}

// FuzzManifest requires that the index accepts every manifest that parses, and is empty after the tombstones of its objects.
func FuzzManifest(f *testing.F) {
	span := store.NewSpan(new(storetest.NewStream(1).Frame(0)))
	encoded, err := cbor.Marshal(manifest{
		Objects: []Object{{ID: ObjectID{Camera: 1, End: span.Time.End}, Size: 9, PackSummary: store.PackSummary{Spans: store.SpanSet{span}}}},
	})
	require.NoError(f, err)
	f.Add(append([]byte{documentVersion}, encoded...))
	f.Add(append([]byte{documentVersion + 1}, encoded...))
	c := newCipher("passphrase")
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		var m manifest
		require.ErrorIs(t, c.parseDocument(plaintext, &m), store.ErrCorrupt)
		encrypted, err := age.EncryptReader(bytes.NewReader(plaintext), c.recipient)
		require.NoError(t, err)
		data, err := io.ReadAll(encrypted)
		require.NoError(t, err)
		if err := c.parseDocument(data, &m); err != nil {
			require.NotErrorIs(t, err, store.ErrCorrupt, "an authentic manifest of a later release must not be skipped as lost")
			return
		}
		for _, object := range m.Objects {
			m.Tombstones = append(m.Tombstones, object.ID)
		}
		w := newWorld(t)
		defer w.close()
		w.runScript("follow 0")
		require.NoError(t, w.nodes[0].index.update(func(t *transaction) { t.applyManifest(1, &m) }))
		require.Zero(t, w.nodes[0].GetStatus().Totals)
		w.nodes[0].requireArchived(0, 0)
	})
}
