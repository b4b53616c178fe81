package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// evacuationDelay is how long a subcluster must be unable to serve before its cameras leave.
	evacuationDelay = 2 * time.Second
	// startupEvacuationDelay replaces it for a subcluster that this process has never seen working, because hosts boot at
	// different speeds.
	startupEvacuationDelay = 20 * time.Second
	// A subcluster's room is the number of cameras that raise its nodes to roomFactor times the mean load, plus roomSlack.
	// The margin keeps nodes with slightly different counts in agreement.
	roomFactor = 1.05
	roomSlack  = 2
	// Cameras return to a subcluster that has served for returnDelay, while its nodes have under returnShare of the cameras of theirs.
	returnDelay = time.Minute
	returnShare = 0.9
)

// subcluster is what this process knows about one subcluster, which may be its own.
type subcluster struct {
	id control.SubclusterID
	// nodes is sorted by ID.
	nodes []*Node
	// isOpen is set if control.ListOpenSubclusters lists it.
	isOpen bool
	// fitCount counts the nodes that work and can store new cameras.
	fitCount int
	// changedAt is when the result of canServe last changed.
	changedAt media.Instant
	hasServed bool
}

// canServe reports whether the subcluster has the nodes and the space for a pair.
func (s *subcluster) canServe() bool { return s.fitCount >= 2 }

func (n *Node) isFit() bool { return n.Info.IsServing() && n.Health.IsWritable() && !n.Health.Stopping }

// updateSubclusters requires the nodes' new states.
func (v *View) updateSubclusters(now media.Instant, infos []control.NodeInfo) {
	previous, open := v.subclusters, control.ListOpenSubclusters(infos)
	v.subclusters = nil
	for _, id := range control.ListSubclusters(infos) {
		next := &subcluster{id: id, isOpen: slices.Contains(open, id), changedAt: now}
		for _, info := range infos {
			if node := v.nodesByID[info.ID]; info.Subcluster == id {
				next.nodes = append(next.nodes, node)
				if node.isFit() && (node.Reachable || node.isReachedByLink) {
					next.fitCount++
				}
			}
		}
		next.hasServed = next.canServe()
		if before := findSubcluster(previous, id); before != nil {
			if next.hasServed = next.hasServed || before.hasServed; before.canServe() == next.canServe() {
				next.changedAt = before.changedAt
			}
		}
		v.subclusters = append(v.subclusters, next)
	}
}

func findSubcluster(subclusters []*subcluster, id control.SubclusterID) *subcluster {
	if index := slices.IndexFunc(subclusters, func(s *subcluster) bool { return s.id == id }); index >= 0 {
		return subclusters[index]
	}
	return nil
}

// Subcluster returns this process's own, as of the last observation that listed its node.
func (v *View) Subcluster() control.SubclusterID { return v.subcluster }

// HasServingNode reports whether the node table lists a node of subcluster id that takes cameras.
func (v *View) HasServingNode(id control.SubclusterID) bool {
	s := findSubcluster(v.subclusters, id)
	return s != nil && slices.ContainsFunc(s.nodes, func(node *Node) bool { return node.Info.IsServing() })
}

// GetEvacuationTime returns the time from which cameras leave subcluster id, because it is drained, or lacks space or two
// working nodes. A node works if any voter or linked node reaches it. The result is media.Never while the subcluster can
// serve, and while no other can.
func (v *View) GetEvacuationTime(id control.SubclusterID) media.Instant {
	s := findSubcluster(v.subclusters, id)
	switch {
	case s != nil && s.canServe() || !slices.ContainsFunc(v.subclusters, (*subcluster).canServe):
		return media.Never
	case !v.HasServingNode(id):
		return 0
	case s.hasServed:
		return s.changedAt.Add(evacuationDelay)
	default:
		return s.changedAt.Add(startupEvacuationDelay)
	}
}

// ChooseSubcluster returns the subcluster of the camera's next pair: its current one unless that is evacuated, and otherwise one
// that is drawn by the camera's ID in proportion to the room of each. A plain maximum would send a whole burst to one
// subcluster, because the counts follow the commits.
func (v *View) ChooseSubcluster(now media.Instant, current *record.Record) control.SubclusterID {
	if !current.IsUnplaced && now < v.GetEvacuationTime(current.Subcluster) {
		return current.Subcluster
	}
	candidates := v.listBestSubclusters()
	if len(candidates) == 0 {
		return v.subcluster
	}
	cameraCount, nodeCount := 0, 0
	for _, s := range v.subclusters {
		cameraCount += v.countCameras(s)
	}
	for _, s := range candidates {
		nodeCount += max(s.fitCount, 1)
	}
	level := roomFactor*float64(cameraCount)/float64(nodeCount) + roomSlack
	getRoom := func(s *subcluster) float64 {
		return max(level*float64(max(s.fitCount, 1))-float64(v.countCameras(s)), 0)
	}
	var totalRoom float64
	for _, s := range candidates {
		totalRoom += getRoom(s)
	}
	remaining := totalRoom * drawShare(current)
	for _, s := range candidates {
		if remaining -= getRoom(s); remaining < 0 {
			return s.id
		}
	}
	return candidates[len(candidates)-1].id
}

// drawShare returns a value in [0, 1) that all nodes agree on. The cameras of one subcluster have adjacent hashes, so a
// camera that leaves needs an independent draw.
func drawShare(current *record.Record) float64 {
	if current.IsUnplaced {
		return float64(HashCamera(current.Camera)) / (1 << 32)
	}
	return rand.New(rand.NewPCG(uint64(current.Camera), uint64(current.Epoch))).Float64()
}

// listBestSubclusters prefers open subclusters that can serve, then any that can serve, then any with two reachable nodes,
// whose live video works without space.
func (v *View) listBestSubclusters() (best []*subcluster) {
	bestRank := 1
	for _, s := range v.subclusters {
		rank := 0
		switch {
		case s.canServe() && s.isOpen:
			rank = 3
		case s.canServe():
			rank = 2
		case len(filterNodes(s.nodes, (*Node).isCandidate)) >= 2:
			rank = 1
		}
		if rank > bestRank {
			bestRank, best = rank, nil
		}
		if rank == bestRank {
			best = append(best, s)
		}
	}
	return best
}

func (v *View) countCameras(s *subcluster) (count int) {
	for _, node := range s.nodes {
		count += v.loads[node.Info.ID].Owned
	}
	return count
}

// hasRoomFor reports whether cameras of the subcluster source may return to s. A failed node of source does not count as more load.
func (v *View) hasRoomFor(now media.Instant, s *subcluster, source control.SubclusterID) bool {
	from := findSubcluster(v.subclusters, source)
	if s == nil || from == nil || s == from || !s.isOpen || !s.canServe() || now.Sub(s.changedAt) < returnDelay {
		return false
	}
	servingCount := len(filterNodes(from.nodes, func(node *Node) bool { return node.Info.IsServing() }))
	return float64((v.countCameras(s)+1)*servingCount) < returnShare*float64(v.countCameras(from)*s.fitCount)
}

// HasSubclusterWithRoom reports whether ChooseReturn may find a subcluster for a camera of this one.
func (v *View) HasSubclusterWithRoom(now media.Instant) bool {
	return slices.ContainsFunc(v.subclusters, func(s *subcluster) bool { return v.hasRoomFor(now, s, v.subcluster) })
}

// ChooseReturn returns a subcluster that the camera has left, and that now has room for it. Its footage thus spreads no further.
func (v *View) ChooseReturn(now media.Instant, current *record.Record) (control.SubclusterID, bool) {
	for _, id := range current.FormerSubclusters {
		if v.hasRoomFor(now, findSubcluster(v.subclusters, id), current.Subcluster) {
			return id, true
		}
	}
	return 0, false
}

// ChooseAdopter returns the node of subcluster id that should choose the camera's pair there, or nil. Nodes with equal
// views choose the same one, so that their requests cause one commit.
func (v *View) ChooseAdopter(id control.SubclusterID, camera media.CameraID) *Node {
	s := findSubcluster(v.subclusters, id)
	if s == nil {
		return nil
	}
	adopters := filterNodes(s.nodes, func(node *Node) bool { return node.isCandidate() && !node.Health.LacksQuorum })
	if len(adopters) == 0 {
		return nil
	}
	return adopters[uint64(camera)%uint64(len(adopters))]
}

func filterNodes(nodes []*Node, isIncluded func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return !isIncluded(node) })
}
