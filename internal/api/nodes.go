package api

import (
	"fmt"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/recording"
)

// describeNodes joins the node table, the failure detector and the storage status.
func (s *Server) describeNodes(storage recording.Status) []client.NodeStatus {
	peers := map[int]mesh.PeerState{int(s.Mesh.Self().Node): {Reachable: true, Health: s.Health()}}
	for _, peer := range s.Mesh.Peers() {
		peers[int(peer.Member.Node)] = peer
	}
	clockOffsets := s.Mesh.ClockOffsets()
	stores := map[int]recording.NodeStatus{}
	for _, store := range storage.Nodes {
		stores[int(store.Node)] = store
	}
	return convertSlice(s.Nodes.List(), func(info control.NodeInfo) client.NodeStatus {
		peer, store := peers[int(info.ID)], stores[int(info.ID)]
		node := client.NodeStatus{
			ID: int(info.ID), Name: info.Name, Address: info.APIURL, FailureDomain: info.FailureDomain,
			Voter: info.Voter, VoterOnly: info.VoterOnly, Draining: info.Draining, Evacuated: store.Evacuated,
			Reachable: peer.Reachable, DiskFull: peer.Health.DiskFull, DiskStalled: peer.Health.DiskStalled,
			Degraded: peer.Health.Degraded, ClockOffsetMs: clockOffsets[info.ID].Milliseconds(),
		}
		for _, disk := range store.Disks {
			node.UsedBytes += disk.RecordedBytes
			node.FreeBytes += disk.FreeBytes
			if disk.Failed {
				node.FailedDiskCount++
			}
		}
		return node
	})
}

func (s *Server) drainNode(c *call, request client.DrainRequest) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	name := c.request.PathValue("node")
	return c.auditSuccess(s.Nodes.SetDraining(c.ctx, name, request.Draining), "node.drain", nil, fmt.Sprintf("%s, draining: %t",
		name, request.Draining))
}

func (s *Server) removeNode(c *call) (noContent, error) {
	name, isForced := c.request.PathValue("node"), c.query.readBool("force")
	if c.query.err != nil {
		return noContent{}, c.query.err
	}
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	nodes := s.describeNodes(s.Recording.Status())
	index := slices.IndexFunc(nodes, func(node client.NodeStatus) bool { return node.Name == name })
	var suffix string
	switch {
	case index < 0:
		return noContent{}, fmt.Errorf("node %q: %w", name, control.ErrUnknownNode)
	case isForced:
		var err error
		if !nodes[index].VoterOnly {
			suffix, err = c.applyPolicyChange(func(isConfirmed bool) (recording.Deletion, error) {
				return s.Recording.CheckNodeRemoval(c.ctx, mesh.NodeID(nodes[index].ID), isConfirmed)
			})
		}
		if err != nil {
			return noContent{}, err
		}
		if err := s.Nodes.SetDraining(c.ctx, name, true); err != nil {
			return noContent{}, err
		}
	case !nodes[index].VoterOnly && !nodes[index].Evacuated:
		return noContent{}, apierror.Errorf(apierror.Conflict, "node %q holds footage that lacks two copies on other nodes; drain it first",
			name)
	}
	return c.auditSuccess(s.Nodes.Remove(c.ctx, name), "node.remove", nil, fmt.Sprintf("%s, forced: %t", name, isForced)+suffix)
}

// listNodeNames leaves out the nodes that were removed.
func (s *Server) listNodeNames(ids []mesh.NodeID) (names []string) {
	for _, id := range ids {
		if node, isMember := s.Nodes.Get(id); isMember {
			names = append(names, node.Name)
		}
	}
	return names
}
