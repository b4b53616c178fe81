package ingest

import (
	"slices"
	"strings"
	"sync/atomic"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wire"
)

// AddressBook knows what is behind each ingest address. The zero value is empty, and it is safe for concurrent use.
type AddressBook struct {
	entries atomic.Pointer[map[string]addressEntry]
}

type addressEntry struct {
	alternatives []string
	nodeCount    int
}

// SetNodes takes the node table. Where too many nodes share an address, the alternatives of self and the nodes after it
// are kept, so that the nodes' lists together spread the cameras.
func (b *AddressBook) SetNodes(self control.NodeID, nodes []control.NodeInfo) {
	entries := map[string]addressEntry{}
	first := max(slices.IndexFunc(nodes, func(node control.NodeInfo) bool { return node.ID == self }), 0)
	for _, node := range slices.Concat(nodes[first:], nodes[:first]) {
		if node.VoterOnly {
			continue
		}
		entry := entries[node.IngestAddress]
		for alternative := range strings.FieldsSeq(node.IngestAlternatives) {
			if len(entry.alternatives) < wire.MaxAlternatives && !slices.Contains(entry.alternatives, alternative) {
				entry.alternatives = append(entry.alternatives, alternative)
			}
		}
		entry.nodeCount++
		entries[node.IngestAddress] = entry
	}
	b.entries.Store(&entries)
}

func (b *AddressBook) getEntry(address string) addressEntry {
	if entries := b.entries.Load(); entries != nil {
		return (*entries)[address]
	}
	return addressEntry{}
}

// ListAlternatives returns the alternatives of each of addresses, without empty lists at the end.
func (b *AddressBook) ListAlternatives(addresses []string) (alternatives wire.Alternatives) {
	for index, address := range addresses {
		if found := b.getEntry(address).alternatives; len(found) > 0 {
			alternatives = append(append(alternatives, make(wire.Alternatives, index-len(alternatives))...), found)
		}
	}
	return alternatives
}

// CountNodes returns the number of nodes that advertise address.
func (b *AddressBook) CountNodes(address string) int { return b.getEntry(address).nodeCount }
