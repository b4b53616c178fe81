package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// topology is a lasting network fault. cut receives the nodes in random order.
type topology struct {
	name      string
	nodeCount int
	cut       func(s *Simulation, nodes []*node) (heal func())
}

var topologies = []topology{
	{"2|3", 5, isolateFirstTwo},
	{"2|2", 4, isolateFirstTwo},
	{"one cut link of 3 nodes", 3, cutFirstLink},
	{"one cut link of 4 nodes", 4, cutFirstLink},
	{"2|2 with a node that reaches both sides", 5, func(s *Simulation, nodes []*node) func() { return s.cutBetween(nodes[:2], nodes[2:4]) }},
}

func isolateFirstTwo(s *Simulation, nodes []*node) func() { return s.isolateNodes(nodes[:2]...) }

func cutFirstLink(s *Simulation, nodes []*node) func() { return s.cutBetween(nodes[:1], nodes[1:2]) }

// Each seed applies one topology twice, to different nodes. The first time it is the only fault, and every camera
// must be live while it lasts. The second time it outlasts a schedule of the faults of TestRandomFaults.
func TestRandomLastingPartitions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/5, 1); seed++ {
		selected := topologies[seed%uint64(len(topologies))]
		t.Run(fmt.Sprint(seed, " ", selected.name), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			s := startLiveCluster(t, Config{
				Seed: seed, NodeCount: selected.nodeCount, CameraCount: 2 + random.IntN(4),
				IsLoadBalanced: random.IntN(2) == 0, HasFurtherTracks: random.IntN(2) == 0, ViewersFollowQuorum: true,
			})
			cutRandomNodes := func() (heal func()) {
				nodes := slices.Clone(s.nodes)
				random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				return selected.cut(s, nodes)
			}
			heal := cutRandomNodes()
			s.runFor(s.drawDuration(3*time.Second, 6*time.Second))
			since := s.now
			s.runUntil(10*time.Second, func() error { return s.findDegradedCamera(since) })
			require.NoError(t, s.err, "with the partition as the only fault")
			heal()
			s.runFor(s.drawDuration(0, 2*time.Second))
			heal = cutRandomNodes()
			s.runFor(s.scheduleFaults() + s.drawDuration(0, 3*time.Second))
			heal()
			requireRecovery(t, s)
		})
	}
}
