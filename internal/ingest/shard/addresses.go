package shard

import (
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/wire"
)

// AddressBook is the part of ingest.AddressBook that shards read.
type AddressBook interface {
	ListAlternatives(addresses []string) wire.Alternatives
	CountNodes(address string) int
}

// encodeNotice adds the alternatives of the notice's addresses, and leaves out the last addresses if they do not fit.
func (s *Shard) encodeNotice(notice wire.Notice) []byte {
	for {
		if book := s.config.AddressBook; book != nil {
			notice.Alternatives = book.ListAlternatives(notice.Addresses)
		}
		message := notice.Encode()
		if len(message) <= codec.MaxMessageSize || len(notice.Addresses) == 0 {
			return message
		}
		notice.Addresses = notice.Addresses[:len(notice.Addresses)-1]
	}
}

// countSearchedNodes returns wire.Welcome.NodeCount. A search takes about one source port for each node behind the
// owner's address, so there is none behind a load balancer of several subclusters.
func (s *Shard) countSearchedNodes() uint8 {
	count := len(s.nodes) + 1
	if count > wire.MaxSearchedNodeCount && s.config.AddressBook != nil {
		count = s.config.AddressBook.CountNodes(s.config.OwnAddress)
	}
	if count > wire.MaxSearchedNodeCount {
		return 0
	}
	return uint8(count)
}
