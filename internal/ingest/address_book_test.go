package ingest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/wire"
)

func TestNodesBehindOneAddressListTheirOwnAlternativesFirst(t *testing.T) {
	nodes := []control.NodeInfo{
		{ID: 1, IngestAddress: "own:1", IngestAlternatives: "[fd00::1]:1 https://own"},
		{ID: 2, IngestAddress: "balancer:1", IngestAlternatives: "https://witness", VoterOnly: true},
	}
	for id := control.NodeID(3); id <= 9; id++ {
		nodes = append(nodes, control.NodeInfo{ID: id, IngestAddress: "balancer:1", IngestAlternatives: fmt.Sprint("https://node", id)})
	}
	var book ingest.AddressBook
	assert.Nil(t, book.ListAlternatives([]string{"own:1"}))
	book.SetNodes(8, nodes)
	assert.Equal(t, wire.Alternatives{
		nil, {"[fd00::1]:1", "https://own"}, {"https://node8", "https://node9", "https://node3", "https://node4", "https://node5"},
	}, book.ListAlternatives([]string{"removed:1", "own:1", "balancer:1", "removed:2"}))
	assert.Equal(t, 7, book.CountNodes("balancer:1"))
}
