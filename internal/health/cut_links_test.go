package health

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/directory"
)

func TestCutLinkIsNamedAndItsNodesAreNotDown(t *testing.T) {
	var nodes []control.NodeInfo
	for index, site := range []string{"east", "east", "north", "north", "west", "west"} {
		nodes = append(nodes, control.NodeInfo{ID: control.NodeID(index + 1), Name: fmt.Sprint("node", index+1), FailureDomain: site})
	}
	newCutAlarm := func(ends string) []client.Alarm {
		return []client.Alarm{{Kind: client.AlarmLinkCut, Message: "The network is cut between " + ends + ". The nodes at both ends are running."}}
	}
	for name, test := range map[string]struct {
		// No node of one side reaches a node of the other. Node 1 answers.
		sides    [2][]mesh.NodeID
		expected []client.Alarm
	}{
		"no cut":          {},
		"own site":        {[2][]mesh.NodeID{{1, 2}, {5, 6}}, newCutAlarm("east and west")},
		"two other sites": {[2][]mesh.NodeID{{3, 4}, {5, 6}}, newCutAlarm("north and west")},
		"two nodes":       {[2][]mesh.NodeID{{1}, {3}}, newCutAlarm("node1 and node3")},
		"site is lost": {
			[2][]mesh.NodeID{{1, 2, 3, 4}, {5, 6}}, []client.Alarm{{Kind: client.AlarmNodeDown, Message: "Node down or unreachable: node5, node6."}},
		},
	} {
		isLinked := func(a, b mesh.NodeID) bool {
			isCut := func(a, b mesh.NodeID) bool {
				return slices.Contains(test.sides[0], a) && slices.Contains(test.sides[1], b)
			}
			return a != b && !isCut(a, b) && !isCut(b, a)
		}
		knowledge := &nodeKnowledge{}
		for _, node := range nodes[1:] {
			peer := mesh.PeerState{Member: mesh.Member{Node: node.ID}, Reachable: isLinked(1, node.ID)}
			for _, other := range nodes {
				if isLinked(node.ID, other.ID) {
					peer.Reaches = append(peer.Reaches, other.ID)
				}
			}
			knowledge.peers = append(knowledge.peers, peer)
		}
		monitor := Monitor{config: Config{
			Nodes: control.NewNodeTable(controltest.NewStore(nodes...), nil, nil), Mesh: knowledge,
			HasQuorum: func() bool { return true }, Health: func() mesh.Health { return mesh.Health{} },
		}}
		state := monitor.joinState(&directory.Overview{}, subclusterReport{}, nil)
		assert.ElementsMatch(t, test.expected, monitor.computeAlarms(auth.RoleViewer, state, nil), name)
	}
}
