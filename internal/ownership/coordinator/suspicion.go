package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// partialPartitionDelay is how long a member that other nodes still reach must be unreachable
	// before the owner replaces it. Each further role waits that much longer, so that they do not race.
	partialPartitionDelay = 200 * time.Millisecond
	// restartDelay lets this process's view catch up with a record that names a new process.
	restartDelay = 150 * time.Millisecond
)

func (c *Coordinator) isLate(member mesh.Member) bool {
	return c.view.IsAlive(member) && c.view.Node(member.Node).IsLate
}

func (c *Coordinator) isLateWithItsDomain(member mesh.Member) bool {
	return c.isLate(member) && c.view.IsDomainLate(c.view.Node(member.Node))
}

// isReachable reports whether any process of the node id is reachable.
func (c *Coordinator) isReachable(id mesh.NodeID) bool {
	node := c.view.Node(id)
	return node != nil && node.Reachable
}

// listAliveNodes returns the nodes of the members that are alive, in the order of their roles.
func (c *Coordinator) listAliveNodes(current record.Configuration) (nodes []*placement.Node) {
	for _, member := range current.ListMembers() {
		if c.view.IsAlive(member) {
			nodes = append(nodes, c.view.Node(member.Node))
		}
	}
	return nodes
}

func (c *Coordinator) countAliveMembers(current record.Configuration) (count int) {
	for _, member := range current.ListMembers() {
		if c.view.IsAlive(member) {
			count++
		}
	}
	return count
}

// getSuspicionTime returns the time from which this member acts on its own suspicion of member, which is not alive.
func (c *Coordinator) getSuspicionTime(camera *cameraState, member mesh.Member) media.Instant {
	node := c.view.Node(member.Node)
	if node == nil || node.Reachable {
		return camera.epochAppliedAt.Add(restartDelay)
	}
	suspectedAt := max(node.ChangedAt, c.getToleranceEnd(camera, node))
	if !camera.isWatched() {
		suspectedAt = max(suspectedAt, node.ChangedAt.Add(node.SuspicionDelay()))
	}
	// Nodes that were absent together return a few heartbeats apart.
	return max(suspectedAt, c.view.MajorityReachedAt().Add(partialPartitionDelay))
}

// isBehindCutLink reports whether member is unreachable only for some nodes. A watched camera does not wait until the slowest peer
// suspects it too.
func (c *Coordinator) isBehindCutLink(camera *cameraState, member mesh.Member) bool {
	switch node := c.view.Node(member.Node); {
	case node == nil || node.Reachable:
		return false
	case camera.isWatched():
		return c.view.IsHeardByPeer(member.Node)
	default:
		return c.view.IsReachedByPeer(member.Node)
	}
}

// getFailureTime returns the time from which member counts as failed, or media.Never if it is alive
// or may be alive behind a partial partition. appliedAt is when this process learned of its epoch.
func (c *Coordinator) getFailureTime(member mesh.Member, appliedAt media.Instant) media.Instant {
	earliest := appliedAt.Add(restartDelay)
	node := c.view.Node(member.Node)
	switch {
	case node == nil:
		return earliest
	case node.Reachable && node.Member != member:
		return max(earliest, node.ChangedAt)
	case node.Reachable || c.view.IsReachedByPeer(member.Node):
		return media.Never
	default:
		return max(earliest, node.ChangedAt.Add(node.SuspicionDelay()))
	}
}

// getSilenceTime is getFailureTime without the time that the suspicion took, or media.Never if any process of the node is reachable.
func (c *Coordinator) getSilenceTime(member mesh.Member, appliedAt media.Instant) media.Instant {
	switch node, failedAt := c.view.Node(member.Node), c.getFailureTime(member, appliedAt); {
	case node == nil || failedAt == media.Never:
		return failedAt
	case node.Reachable:
		return media.Never
	case node.WentSilent:
		return max(appliedAt, failedAt.Add(-mesh.MinSilence))
	default:
		return failedAt
	}
}

// listFailureTimes returns the getFailureTime of each of members, in rising order.
func (c *Coordinator) listFailureTimes(members []mesh.Member, appliedAt media.Instant) []media.Instant {
	times := make([]media.Instant, 0, 3)
	for _, member := range members {
		times = append(times, c.getFailureTime(member, appliedAt))
	}
	slices.Sort(times)
	return times
}
