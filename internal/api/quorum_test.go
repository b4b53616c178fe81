package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
)

func TestSlowCommitIsReportedAsNoQuorumOnlyWithoutOne(t *testing.T) {
	for hasQuorum, expected := range map[bool]error{true: errTimedOut, false: errNoQuorum} {
		server := Server{Config: Config{
			Nodes: control.NewNodeTable(controltest.NewStore(), nil, nil), Mesh: isolatedMesh{}, HasQuorum: func() bool { return hasQuorum },
		}}
		assert.Equal(t, expected, server.describeError(fmt.Errorf("import: %w", control.ErrUnavailable)))
	}
}

// isolatedMesh is that of node 1, with no links.
type isolatedMesh struct{ Mesh }

func (isolatedMesh) Self() mesh.Member       { return mesh.Member{Node: 1} }
func (isolatedMesh) Links() []mesh.PeerState { return nil }
