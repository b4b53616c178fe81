package control

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

const entryHashSize = 8

// Delta is a snapshot of the whole store, abridged for a reader that has the state of an earlier revision.
type Delta struct {
	// Update holds the entries that were written after that revision.
	Update
	// Hashes holds the big-endian hash of each other entry. They show what was deleted, and whether both states have one history.
	Hashes []byte
}

func hashEntry(entry Entry) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(uint64(entry.Revision) ^ xxhash.Sum64String(entry.Key))
	_, _ = digest.Write(entry.Value) // It never fails.
	return digest.Sum64()
}

// NewDelta abridges snapshot for a reader at the revision after. With 0 the result holds every entry.
func NewDelta(snapshot Update, after Revision) Delta {
	delta := Delta{Update: Update{Revision: snapshot.Revision}}
	for _, entry := range snapshot.Entries {
		if entry.Revision > after {
			delta.Entries = append(delta.Entries, entry)
		} else {
			delta.Hashes = binary.BigEndian.AppendUint64(delta.Hashes, hashEntry(entry))
		}
	}
	return delta
}

// Expand returns the snapshot that d abridges, in no order, or false if known lacks one of its entries.
func (d Delta) Expand(known []Entry) (Update, bool) {
	hashes := make(map[uint64]struct{}, len(d.Hashes)/entryHashSize)
	for remaining := d.Hashes; len(remaining) >= entryHashSize; remaining = remaining[entryHashSize:] {
		hashes[binary.BigEndian.Uint64(remaining)] = struct{}{}
	}
	snapshot := Update{Revision: d.Revision, Entries: append(make([]Entry, 0, len(d.Entries)+len(hashes)), d.Entries...)}
	for _, entry := range known {
		if _, isListed := hashes[hashEntry(entry)]; isListed {
			snapshot.Entries = append(snapshot.Entries, entry)
		}
	}
	return snapshot, (len(snapshot.Entries)-len(d.Entries))*entryHashSize == len(d.Hashes)
}
