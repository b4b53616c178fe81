package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// MaxSubclusterSize is the number of serving nodes above which a cluster is divided.
	MaxSubclusterSize = 12
	// MinSubclusterSize leaves a target for repair after the loss of one node.
	MinSubclusterSize = 3
	// MaxSiteRoundTrip is the longest round trip between two domains that the timeouts follow.
	MaxSiteRoundTrip = 100 * time.Millisecond
)

// ErrOtherSubcluster reports that a node was moved to another subcluster before it could be bound.
var ErrOtherSubcluster = errors.New("the node belongs to another subcluster")

// Domain identifies a failure domain. It is comparable.
type Domain struct {
	// Name is empty for a node that declares no domain. Node is set only then, so each such node is its own domain.
	Name string
	Node NodeID
}

// GetDomain returns the node's failure domain.
func (n NodeInfo) GetDomain() Domain {
	if n.FailureDomain == "" {
		return Domain{Node: n.ID}
	}
	return Domain{Name: n.FailureDomain}
}

// ListDomains returns the distinct domains of nodes, in the order of their first nodes.
func ListDomains(nodes []NodeInfo) (domains []Domain) {
	for _, node := range nodes {
		if domain := node.GetDomain(); !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains
}

// FilterNodes returns a new slice with the nodes for which isIncluded is true, such as NodeInfo.IsServing.
func FilterNodes(nodes []NodeInfo, isIncluded func(NodeInfo) bool) (included []NodeInfo) {
	for _, node := range nodes {
		if isIncluded(node) {
			included = append(included, node)
		}
	}
	return included
}

// FilterSubcluster returns the nodes of one subcluster, including those that are draining or voters only.
func FilterSubcluster(nodes []NodeInfo, subcluster SubclusterID) []NodeInfo {
	return FilterNodes(nodes, func(node NodeInfo) bool { return node.Subcluster == subcluster })
}

// ListSubclusters returns the subclusters of nodes in ascending order.
func ListSubclusters(nodes []NodeInfo) []SubclusterID {
	subclusters := make([]SubclusterID, len(nodes))
	for index, node := range nodes {
		subclusters[index] = node.Subcluster
	}
	slices.Sort(subclusters)
	return slices.Compact(subclusters)
}

// ListOpenSubclusters returns, in ascending order, the subclusters that accept new cameras: those with three serving nodes in
// two domains. If there is none, the requirement falls to three serving nodes, then to two, then to one.
func ListOpenSubclusters(nodes []NodeInfo) (open []SubclusterID) {
	serving := FilterNodes(nodes, NodeInfo.IsServing)
	bestRank := 0
	for _, subcluster := range ListSubclusters(serving) {
		members := FilterSubcluster(serving, subcluster)
		rank := min(len(members), MinSubclusterSize)
		if rank == MinSubclusterSize && len(ListDomains(members)) > 1 {
			rank++
		}
		if rank > bestRank {
			bestRank, open = rank, nil
		}
		if rank == bestRank {
			open = append(open, subcluster)
		}
	}
	return open
}

// GetSubcluster returns the subcluster of the node with the given ID, or 0 if it is not listed.
func (t *NodeTable) GetSubcluster(id NodeID) SubclusterID {
	node, _ := t.Get(id)
	return node.Subcluster
}

// ListSubclusterOf returns the nodes of the subcluster of id, itself included, sorted by ID.
func (t *NodeTable) ListSubclusterOf(id NodeID) []NodeInfo {
	return FilterSubcluster(t.List(), t.GetSubcluster(id))
}

// Bind fixes the nodes with the given IDs in subcluster until they are removed. It must succeed before a record names a node as
// a camera's member, and before a node stores a copy. It fails with ErrOtherSubcluster or ErrUnknownNode, and then binds none.
//
// A bound row never becomes movable again, so for bound nodes Bind reads only the cache and needs no quorum.
func (t *NodeTable) Bind(ctx context.Context, subcluster SubclusterID, ids ...NodeID) error {
	for isSynced := false; ; isSynced = true {
		ops, err := t.buildBindOps(subcluster, ids)
		if err == nil && len(ops) > 0 {
			_, err = t.store.Commit(ctx, ops...)
		}
		isOutdated := errors.Is(err, ErrConflict) || !isSynced && (errors.Is(err, ErrOtherSubcluster) || errors.Is(err, ErrUnknownNode))
		if !isOutdated {
			return err
		}
		if err := t.store.Sync(ctx); err != nil {
			return err
		}
	}
}

func (t *NodeTable) buildBindOps(subcluster SubclusterID, ids []NodeID) (ops []Op, err error) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		switch row, exists := t.table.Get(id.String()); {
		case !exists:
			return nil, fmt.Errorf("bind node %d to subcluster %d: %w", id, subcluster, ErrUnknownNode)
		case row.Value.Subcluster != subcluster:
			return nil, fmt.Errorf("bind node %d to subcluster %d: %w", id, subcluster, ErrOtherSubcluster)
		case row.Value.Movable:
			row.Value.Movable = false
			ops = append(ops, NodeSchema.PutOp(row.Name, row.Value).IfRevision(row.Revision))
		}
	}
	return ops, nil
}
