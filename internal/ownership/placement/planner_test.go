package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// observeNodes gives view nodes that all reach each other. The node with index i has the ID i+1 and healths[i].
func observeNodes(view *View, now media.Instant, domains []string, healths []mesh.Health) {
	var observation Observation
	for index, domain := range domains {
		id := mesh.NodeID(index + 1)
		observation.Nodes = append(observation.Nodes, control.NodeInfo{ID: id, FailureDomain: domain})
		state := mesh.PeerState{Member: mesh.Member{Node: id, Process: 1}, Reachable: true, Health: healths[index]}
		for other := range mesh.NodeID(len(domains)) {
			if other+1 != id {
				state.Reaches = append(state.Reaches, other+1)
			}
		}
		if id == view.self.Node {
			observation.Health = state.Health
		} else {
			observation.Peers = append(observation.Peers, state)
		}
	}
	view.ApplyObservation(now, observation)
}

// modelNode uses a millicore for each of its items, which are viewers' feeds or cameras, and extraMillicores.
type modelNode struct {
	view *View
	// cameras holds the bitrates.
	cameras                    []float64
	feedCount, extraMillicores int
	health                     mesh.Health
	meanMillicores             float64
}

func (n *modelNode) getMillicores() float64 {
	return float64(len(n.cameras) + n.feedCount + n.extraMillicores)
}

// loadModel runs the planners of one subcluster in a closed loop.
type loadModel struct {
	nodes     []*modelNode
	now       media.Instant
	moveCount int
}

// newLoadModel returns a balanced subcluster whose nodes have all run for minutes.
func newLoadModel(nodeCount, cameraCount, feedCount int) *loadModel {
	m := &loadModel{}
	for index := range nodeCount {
		view := NewView(mesh.Member{Node: mesh.NodeID(index + 1), Process: 1})
		m.nodes = append(m.nodes, &modelNode{view: view, cameras: slices.Repeat([]float64{1500}, cameraCount), feedCount: feedCount})
	}
	m.runFor(3 * time.Minute)
	return m
}

func (m *loadModel) runFor(duration time.Duration) {
	for range duration / PlanInterval {
		m.now = m.now.Add(PlanInterval)
		loads, counts := map[mesh.NodeID]mesh.Load{}, map[mesh.NodeID]Load{}
		var healths []mesh.Health
		for _, node := range m.nodes {
			node.meanMillicores += (node.getMillicores() - node.meanMillicores) / 5
			load := mesh.Load{UsedMillicores: uint32(node.meanMillicores), Millicores: 8000, FeedCount: uint32(node.feedCount)}
			for _, kbps := range node.cameras {
				load.IngestKbps += uint32(kbps)
			}
			loads[node.view.self.Node], counts[node.view.self.Node] = load, Load{Owned: len(node.cameras)}
			healths = append(healths, node.health)
		}
		for index, node := range m.nodes {
			now := m.now.Add(time.Duration(index) * time.Millisecond)
			observeNodes(node.view, now, make([]string, len(m.nodes)), healths)
			node.view.loads = counts
			node.view.ApplyLoads(loads)
			m.moveViewers(node, node.view.PlanViewerFlows(now))
			flows, _ := node.view.PlanCameraFlows(now)
			m.moveCameras(node, flows)
		}
	}
}

func (m *loadModel) moveViewers(from *modelNode, flows []Flow) {
	for _, flow := range flows {
		count := min(int(flow.Amount), from.feedCount)
		from.feedCount -= count
		m.nodes[flow.To.Info.ID-1].feedCount += count
		m.moveCount += count
	}
}

func (m *loadModel) moveCameras(from *modelNode, flows []Flow) {
	for _, flow := range flows {
		from.cameras = slices.DeleteFunc(from.cameras, func(kbps float64) bool {
			if flow.Amount <= 0 || CameraKbps+kbps > flow.MaxItem {
				return false
			}
			to := m.nodes[flow.To.Info.ID-1]
			to.cameras, flow.Amount = append(to.cameras, kbps), flow.Amount-CameraKbps-kbps
			m.moveCount++
			return true
		})
	}
}

// getImbalance returns the CPU time of the busiest node over the mean.
func (m *loadModel) getImbalance() float64 {
	var highest, total float64
	for _, node := range m.nodes {
		highest, total = max(highest, node.getMillicores()), total+node.getMillicores()
	}
	return highest * float64(len(m.nodes)) / total
}

func (m *loadModel) assertNothingMoves(t *testing.T) {
	t.Helper()
	m.moveCount = 0
	m.runFor(5 * time.Minute)
	assert.Zero(t, m.moveCount)
}

func TestAddedNodeGetsCamerasAndViewersAtOnceAndAFewPercentASecond(t *testing.T) {
	m := newLoadModel(3, 1000, 1000)
	assert.Zero(t, m.moveCount)
	added := &modelNode{view: NewView(mesh.Member{Node: 4, Process: 1})}
	m.nodes = append(m.nodes, added)
	m.runFor(StableDuration + 3*PlanInterval)
	assert.InDelta(t, 270, len(added.cameras), 10)
	m.runFor(30 * time.Second)
	assert.InEpsilon(t, 750, len(added.cameras), 0.15)
	assert.InEpsilon(t, 750, added.feedCount, 0.15)
	assert.Less(t, m.moveCount, 1700, "the least is 1,500")
	m.assertNothingMoves(t)
}

func TestOnlyExtraWorkThatLastsForAMinuteMovesLoad(t *testing.T) {
	m := newLoadModel(6, 1000, 500)
	for range 3 {
		m.nodes[0].extraMillicores = 1000
		m.runFor(50 * time.Second)
		m.nodes[0].extraMillicores = 0
		m.runFor(20 * time.Second)
	}
	assert.Zero(t, m.moveCount)
	m.nodes[0].extraMillicores = 1000
	assert.Greater(t, m.getImbalance(), 1.45)
	m.runFor(100 * time.Second)
	assert.Less(t, m.getImbalance(), 1.2)
	m.assertNothingMoves(t)
}

func TestCamerasAreBalancedByBitrate(t *testing.T) {
	m := newLoadModel(3, 60, 0)
	m.nodes[0].cameras = slices.Repeat([]float64{6000}, 60)
	m.runFor(100 * time.Second)
	assert.InDelta(t, 32, len(m.nodes[0].cameras), 4)
	m.assertNothingMoves(t)
}

func TestFewOrUnequalCamerasComeToRest(t *testing.T) {
	for name, cameras := range map[string][][]float64{
		"six on four nodes": {{1500, 1500}, {1500, 1500}, {1500, 1500}, {}},
		"one camera":        {{1500}, {}, {}},
		"one large camera":  {{20_000, 500, 500}, {500, 500}, {500, 500}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newLoadModel(len(cameras), 0, 0)
			for index, node := range m.nodes {
				node.cameras, node.extraMillicores = cameras[index], 30+20*index
			}
			m.runFor(4 * time.Minute)
			assert.LessOrEqual(t, m.moveCount, 4)
			m.assertNothingMoves(t)
		})
	}
}

func TestViewersLeaveAStallingNodeAtOnceButNotForBusyNodes(t *testing.T) {
	for extraMillicores, expectedCount := range map[int]int{0: 0, 6000: 200} {
		m := newLoadModel(4, 0, 200)
		for _, node := range m.nodes {
			node.extraMillicores = extraMillicores
		}
		m.runFor(30 * time.Second)
		m.nodes[0].health.Stalling = true
		m.runFor(PlanInterval)
		assert.Equal(t, expectedCount, m.nodes[0].feedCount)
	}
}

func TestPlanAsksForEnoughFeedsToMoveAVideoWall(t *testing.T) {
	m := newLoadModel(3, 0, 40)
	view := m.nodes[0].view
	view.ApplyLoads(map[mesh.NodeID]mesh.Load{1: {FeedCount: 60}, 2: {FeedCount: 60}, 3: {FeedCount: 3}})
	var largestAmount float64
	for second := range 2 * imbalanceDuration / PlanInterval {
		for _, flow := range view.PlanViewerFlows(m.now.Add(second * PlanInterval)) {
			largestAmount = max(largestAmount, flow.Amount)
		}
	}
	assert.GreaterOrEqual(t, 2*largestAmount, 30.0, "a viewer moves if half of its feeds are asked for")
}

func TestNodesThatStartTogetherIgnoreABriefImbalance(t *testing.T) {
	m := newLoadModel(3, 300, 0)
	for index, node := range m.nodes {
		node.view = NewView(mesh.Member{Node: mesh.NodeID(index + 1), Process: 1})
	}
	m.nodes[0].extraMillicores, m.nodes[1].extraMillicores = 600, 600
	m.runFor(40 * time.Second)
	assert.Zero(t, m.moveCount)
}

func TestNodeThatArrivedBeforeTheCamerasIgnoresABriefImbalance(t *testing.T) {
	m := newLoadModel(2, 0, 0)
	m.nodes = append(m.nodes, &modelNode{view: NewView(mesh.Member{Node: 3, Process: 1})})
	m.runFor(5 * time.Second)
	for _, node := range m.nodes {
		node.cameras = slices.Repeat([]float64{1500}, 300)
	}
	m.nodes[0].extraMillicores, m.nodes[1].extraMillicores = 600, 600
	m.runFor(40 * time.Second)
	assert.Zero(t, m.moveCount)
}

func TestBriefImbalancesOfDifferentNodesMoveNothing(t *testing.T) {
	m := newLoadModel(6, 1000, 500)
	for _, node := range m.nodes {
		node.extraMillicores = 1500
		m.runFor(30 * time.Second)
		node.extraMillicores = 0
	}
	assert.Zero(t, m.moveCount)
}

func TestNodeThatKeptMostCamerasWhileItWasDegradedGetsNoneForAMinute(t *testing.T) {
	m := newLoadModel(4, 600, 0)
	m.nodes[0].health.Degraded = true
	m.runFor(5 * time.Second)
	for index, cameraCount := range []int{360, 680, 680, 680} {
		m.nodes[index].cameras = slices.Repeat([]float64{1500}, cameraCount)
	}
	m.nodes[0].health.Degraded = false
	m.runFor(imbalanceDuration)
	assert.Zero(t, m.moveCount)
	m.runFor(imbalanceDuration)
	assert.InEpsilon(t, 600, len(m.nodes[0].cameras), 0.1)
}

func TestFirstCamerasOfANewClusterDoNotMove(t *testing.T) {
	m := &loadModel{}
	for id := range mesh.NodeID(3) {
		m.nodes = append(m.nodes, &modelNode{view: NewView(mesh.Member{Node: id + 1, Process: 1})})
	}
	m.runFor(StableDuration)
	for index, cameraCount := range []int{60, 50, 10} {
		m.nodes[index].cameras = slices.Repeat([]float64{1500}, cameraCount)
	}
	m.runFor(3 * PlanInterval)
	assert.Zero(t, m.moveCount)
}

func TestNodeThatGaveUpItsCamerasStaysEmptyForAMinute(t *testing.T) {
	for _, health := range []mesh.Health{{DiskStalled: true}, {Degraded: true}, {OverCapacity: true}} {
		m := newLoadModel(4, 800, 0)
		m.nodes[0].health, m.nodes[0].cameras = health, nil
		m.runFor(lastingDegradation + 2*time.Second)
		m.nodes[0].health = mesh.Health{}
		m.runFor(minSheddingProbation)
		assert.Zero(t, m.moveCount, "%+v", health)
		m.runFor(30 * time.Second)
		assert.InEpsilon(t, 600, len(m.nodes[0].cameras), 0.15, "%+v", health)
	}
}
