package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// The nodes of a subcluster have the same measurements, so each computes the same plan and carries out its own part of it.
// See journal/measured-load.md.
const (
	// PlanInterval is the time between two calls of View.PlanCameraFlows, and of View.PlanViewerFlows.
	PlanInterval = time.Second
	// A node's load is its CPU time, plus trafficCores times its traffic over the mean traffic. The CPU time includes the work of
	// voters and index nodes. The traffic decides among nodes that are nearly idle, and spreads both cameras and viewers.
	trafficCores = 0.5
	// Loads are relative to the mean. Balancing starts when that of one node has been outside this range for imbalanceDuration, and
	// ends when it has reached the mean, or differs from no other by over loadTolerance.
	minLoad, maxLoad  = 0.8, 1.15
	loadTolerance     = 0.08
	imbalanceDuration = time.Minute
	// Each plan moves a part of a node's surplus, because the traffic shows a move only after a second, and the CPU time after several.
	trafficGain, cpuGain = 0.35, 0.06
	// It moves at most maxShare of the node's traffic, or minItemCount typical cameras or viewers.
	maxShare     = 0.03
	minItemCount = 6
)

// Flow is the traffic that this node should give to another.
type Flow struct {
	To *Node
	// Amount is for this plan. MaxItem is the largest camera or viewer whose move would still improve the balance.
	Amount, MaxItem float64
}

// nodeLoad is one node's part in a plan.
type nodeLoad struct {
	*Node
	traffic, load float64
	// gain is the part of a surplus that one plan moves.
	gain float64
}

// planner balances one kind of traffic.
type planner struct {
	// imbalances has an entry for each node of the previous plan, which was made at plannedAt.
	imbalances map[mesh.NodeID]imbalance
	plannedAt  media.Instant
	// trafficSince is the time of the plan after the last one that found no traffic.
	trafficSince media.Instant
}

// imbalance is the history of one node's load.
type imbalance struct {
	// inRangeAt is when the load was last in its range, and balancesUntil when the balancing for this node ends at the latest.
	inRangeAt, balancesUntil media.Instant
	// isSurplus says that this balancing lowers the load.
	isSurplus bool
}

// isBalanced reports whether the node gives and takes traffic for the sake of balance.
func (n *Node) isBalanced(now media.Instant) bool {
	return n.isCandidate() && n.getArrivalPenalty() == 0 && now >= n.TrustedAt()
}

// rateNodes returns those of all that may give and take traffic, with their loads, and their mean traffic.
func (p *planner) rateNodes(now media.Instant, all []*Node, getTraffic func(*Node) float64) (nodes []nodeLoad, meanTraffic float64) {
	if !slices.ContainsFunc(all, func(node *Node) bool { return getTraffic(node) > 0 }) {
		p.trafficSince = now.Add(PlanInterval)
	}
	var meanCores, meanUtilization float64
	for _, node := range all {
		if node.isBalanced(now) {
			nodes = append(nodes, nodeLoad{Node: node, traffic: getTraffic(node)})
		}
	}
	for _, node := range nodes {
		meanTraffic += node.traffic / float64(len(nodes))
		meanCores += float64(node.Load.Millicores) / 1000 / float64(len(nodes))
		meanUtilization += node.Load.GetUtilization() / float64(len(nodes))
	}
	if meanTraffic == 0 {
		return nil, 0
	}
	meanUsedCores := meanUtilization * meanCores
	for index, node := range nodes {
		nodes[index].load = (node.Load.GetUtilization()*meanCores + trafficCores*node.traffic/meanTraffic) / (meanUsedCores + trafficCores)
		nodes[index].gain = (cpuGain*meanUsedCores + trafficGain*trafficCores) / (meanUsedCores + trafficCores)
	}
	return nodes, meanTraffic
}

// getArrivalTime returns when the node last became able to take traffic.
func (n *Node) getArrivalTime() media.Instant { return max(n.TrustedAt(), n.fitSince) }

// updateBalancing reports whether traffic should move. A node that has under half of meanTraffic at the moment at which it arrives or
// recovers lacks load for a known reason, unless the traffic began after it came. It does not wait for imbalanceDuration.
// item is the traffic of one typical camera or viewer.
func (p *planner) updateBalancing(now media.Instant, nodes []nodeLoad, meanTraffic, item float64) (isBalancing bool) {
	lowest, highest, slack := math.Inf(1), 0.0, item/meanTraffic
	for _, node := range nodes {
		lowest, highest = min(lowest, node.load), max(highest, node.load)
	}
	imbalances := make(map[mesh.NodeID]imbalance, len(nodes))
	for _, node := range nodes {
		state, exists := p.imbalances[node.Info.ID]
		isInRange := node.load+slack >= minLoad && node.load-slack <= maxLoad
		isNewcomer := node.getArrivalTime() > p.plannedAt && max(node.ChangedAt, node.fitSince) >= p.trafficSince
		if isNewcomer && !isInRange { // The time of a probation counts.
			state.inRangeAt = max(node.ChangedAt, node.fitSince)
		} else if isInRange || !exists {
			state.inRangeAt = now
		}
		isEmptyNewcomer := isNewcomer && node.traffic < meanTraffic/2 && node.load+slack < minLoad
		switch tolerance := max(loadTolerance, slack); {
		case isEmptyNewcomer || now.Sub(state.inRangeAt) >= imbalanceDuration:
			state.balancesUntil, state.isSurplus = now.Add(imbalanceDuration), node.load > 1
		case state.isSurplus && node.load <= max(1, lowest+tolerance), !state.isSurplus && node.load >= min(1, highest-tolerance):
			state.balancesUntil = 0
		}
		imbalances[node.Info.ID], isBalancing = state, isBalancing || now < state.balancesUntil
	}
	p.imbalances, p.plannedAt = imbalances, now
	return isBalancing
}

// divideSurplus divides the surplus of own among the nodes below the mean that canTake, in proportion to what each lacks. All
// nodes together therefore send none more than it lacks.
func divideSurplus(own *Node, nodes []nodeLoad, meanTraffic float64, canTake func(*Node) bool) (flows []Flow) {
	ownIndex := slices.IndexFunc(nodes, func(node nodeLoad) bool { return node.Node == own })
	if ownIndex < 0 || nodes[ownIndex].load <= 1 {
		return nil
	}
	ownLoad, totalDeficit := nodes[ownIndex].load, 0.0
	for _, node := range nodes {
		totalDeficit += max(1-node.load, 0)
	}
	for _, node := range nodes {
		if node.load < 1 && ownLoad-node.load > loadTolerance && !node.Health.Overloaded && !node.IsLate && canTake(node.Node) {
			amount := node.gain * (ownLoad - 1) * (1 - node.load) / totalDeficit * meanTraffic
			flows = append(flows, Flow{To: node.Node, Amount: amount, MaxItem: (ownLoad - node.load) * meanTraffic * 2 / 3})
		}
	}
	return flows
}

// roundFlows limits the flows of a node with the given traffic, of which a typical item has item, and rounds them to multiples of
// their steps. It rounds at random, because nodes with equal loads would otherwise all move their last item at once.
func roundFlows(now media.Instant, flows []Flow, traffic, item float64, getStep func(Flow) float64) []Flow {
	var total float64
	for _, flow := range flows {
		total += flow.Amount
	}
	scale := min(max(maxShare*traffic, minItemCount*item)/total, 1)
	for index, flow := range flows {
		step := getStep(flow)
		flows[index].Amount = step * math.Floor(scale*flow.Amount/step+rand.New(rand.NewPCG(uint64(now), uint64(flow.To.Info.ID))).Float64())
	}
	return slices.DeleteFunc(flows, func(flow Flow) bool { return flow.Amount == 0 })
}
