package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkTableRound sends one tick's changes of an owner, 200 of its 1,000 keys, to three receivers that have 100,000 keys each.
func BenchmarkTableRound(b *testing.B) {
	type status struct {
		Sequence, Time int
		Position       []byte
	}
	newStore := func(keyCount int) *tableStore[int, *status] {
		config := TableConfig[int, *status]{Supersedes: func(value, stored *status) bool { return value.Sequence > stored.Sequence }}
		table := &Table[int, *status]{Stream: &Stream{}, config: config, origin: NewOrigin(), values: map[int]*status{}}
		for key := range keyCount {
			table.PutEntries(Entry[int, *status]{Key: key, Value: &status{}})
		}
		return (*tableStore[int, *status])(table)
	}
	owner, receivers := newStore(0), []*tableStore[int, *status]{newStore(100_000), newStore(100_000), newStore(100_000)}
	entries := make([]Entry[int, *status], 200)
	for round := 1; b.Loop(); round++ {
		start := owner.changes.GetCursor(owner.origin)
		for position := range entries {
			entries[position] = Entry[int, *status]{Key: (round*len(entries) + position) % 1000 * 100, Value: &status{round, 1 << 50, make([]byte, 12)}}
		}
		(*Table[int, *status])(owner).PutEntries(entries...)
		for _, receiver := range receivers {
			batch, err := owner.ReadBatch(owner.origin, start)
			require.NoError(b, err)
			require.NoError(b, receiver.ApplyBatch(batch))
		}
	}
}
