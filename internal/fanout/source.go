package fanout

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// sourceCheckInterval is the time between checks of the nodes' states. It equals the mesh's heartbeat interval.
	sourceCheckInterval = 50 * time.Millisecond
	// sourceRecoveryDuration is how long a node that was late, unreachable, degraded or stalling is avoided as a source.
	sourceRecoveryDuration = time.Second
)

// sourceHealth tracks which nodes are unfit as a source.
type sourceHealth struct {
	// unfitUntil is only used by CheckSources. unfitNodes is an immutable copy of its keys.
	unfitUntil map[mesh.NodeID]media.Instant
	unfitNodes atomic.Pointer[map[mesh.NodeID]bool]
}

func (h *sourceHealth) isFit(node mesh.NodeID) bool {
	unfit := h.unfitNodes.Load()
	return unfit == nil || !(*unfit)[node]
}

// observeNodes reports whether the set of unfit nodes has changed.
func (h *sourceHealth) observeNodes(now media.Instant, nodes []mesh.PeerState) (hasChanged bool) {
	for index := range nodes {
		if state := &nodes[index]; !state.Reachable || state.IsLate || state.Health.Degraded || state.Health.Stalling {
			hasChanged = hasChanged || h.isFit(state.Member.Node)
			h.unfitUntil[state.Member.Node] = now.Add(sourceRecoveryDuration)
		}
	}
	for node, until := range h.unfitUntil {
		if now >= until {
			delete(h.unfitUntil, node)
			hasChanged = true
		}
	}
	if hasChanged {
		unfit := map[mesh.NodeID]bool{}
		for node := range h.unfitUntil {
			unfit[node] = true
		}
		h.unfitNodes.Store(&unfit)
	}
	return hasChanged
}

// CheckSources moves the subscriptions whose source has become late. Run calls it every 50 ms. Tick includes it.
func (h *Hub) CheckSources(now media.Instant) {
	if !h.sources.observeNodes(now, h.config.Mesh.ListNodeStates()) {
		return
	}
	for _, s := range h.listStreams() {
		s.mutex.Lock()
		if s.upstream != nil {
			s.updateSource(now)
		}
		s.mutex.Unlock()
	}
}

// chooseSource returns the member to subscribe to, or zero for none.
func (s *stream) chooseSource() mesh.NodeID {
	switch {
	case s.isOwned():
		return 0
	case s.isMember():
		return s.chooseSourceOfMember()
	default:
		return s.chooseSourceOfOutsider()
	}
}

// chooseSourceOfMember returns the owner, unless only the third member hears it, or only the third has a fast link to it. The
// owner must learn the demand, so the two other members never prefer each other.
func (s *stream) chooseSourceOfMember() mesh.NodeID {
	links, other := s.hub.config.Mesh.Links(), s.replica
	if other == s.hub.self {
		other = s.standby
	}
	owner, _ := mesh.FindState(links, s.owner)
	relay, _ := mesh.FindState(links, other)
	isRelayFaster := owner.IsSlow && !relay.IsSlow && !relay.IsLate && !slices.Contains(relay.SlowPeers, s.owner)
	if (!owner.Reachable || owner.IsLate || isRelayFaster) && relay.Hears(s.owner) && s.hasReaderOtherThan(other) {
		return other
	}
	return s.owner
}

// chooseSourceOfOutsider prefers a member that frames can reach, and then one whose link to this node is not slow. Among those it
// prefers the one in this node's failure domain, so that a frame crosses no link between sites a second time, and then the owner.
// If no member is fit, this node is probably the slow one, and keeps its source.
// Only the source needs an open link: the voters report the others.
func (s *stream) chooseSourceOfOutsider() mesh.NodeID {
	chosen, highestRank := s.owner, 0
	if s.upstream != nil && s.hasMember(s.upstream.node) {
		chosen = s.upstream.node
	}
	for _, member := range s.listMembers() {
		if member == 0 || !s.hub.sources.isFit(member) {
			continue
		}
		rank := 1
		if s.hub.config.Mesh.IsInSameDomain(member) {
			rank++
		}
		if link, _ := mesh.FindState(s.hub.config.Mesh.Links(), member); !link.IsSlow {
			rank += 2
		}
		if !s.isCutOffFromMembers(member) {
			rank += 4
		}
		if rank > highestRank {
			chosen, highestRank = member, rank
		}
	}
	return chosen
}

// isCutOffFromMembers reports whether member is known to hear neither the owner nor the third member, through which it could fetch.
func (s *stream) isCutOffFromMembers(member mesh.NodeID) bool {
	link, _ := mesh.FindState(s.hub.config.Mesh.Links(), member)
	return member != s.owner && link.Reachable && !link.Hears(s.owner) && !link.Hears(s.replica) && !link.Hears(s.standby)
}

// isServedOnlyByPeers reports whether no frame can come from the owner, directly or through members, while a peer hears it.
func (s *stream) isServedOnlyByPeers() bool {
	links := s.hub.config.Mesh.Links()
	owner, exists := mesh.FindState(links, s.owner)
	if s.upstream == nil || !exists || owner.Reachable || owner.IsConnecting {
		return false
	}
	source, _ := mesh.FindState(links, s.upstream.node)
	for _, member := range s.listMembers() {
		// Without a link to the third member, it is assumed to reach the owner. Otherwise it would take over.
		relay, hasLink := mesh.FindState(links, member)
		reachesOwner := !hasLink || relay.Reachable && slices.Contains(relay.Reaches, s.owner)
		if source.Reachable && reachesOwner && (member == s.upstream.node || slices.Contains(source.Reaches, member) && member != s.hub.self) {
			return false
		}
	}
	return mesh.IsHeardByPeer(links, s.owner)
}

// updateSource starts, moves or ends the upstream subscription, and reports whether it did.
func (s *stream) updateSource(now media.Instant) (hasChanged bool) {
	var current, chosen mesh.NodeID
	if s.upstream != nil {
		current = s.upstream.node
	}
	if s.hasReaderOtherThan(0) || s.upstream != nil && now < s.viewedUntil {
		chosen = s.chooseSource()
	}
	if chosen == current {
		return false
	}
	if s.upstream != nil && chosen != 0 {
		s.hub.metrics.sourceChanges.Inc()
		s.silenceUpstream()
	}
	if chosen == 0 {
		s.upstream = nil
	} else {
		s.subscribeUpstream(now, chosen)
	}
	return true
}

// hasReaderOtherThan reports whether a viewer, or another node than excluded, reads this stream.
func (s *stream) hasReaderOtherThan(excluded mesh.NodeID) bool {
	return len(s.cursors) > 0 || slices.ContainsFunc(s.downstreams, func(d downstream) bool { return d.node != excluded && d.epoch <= s.epoch })
}
