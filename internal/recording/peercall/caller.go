// Package peercall carries the requests about recordings between nodes: to one node, to each of several, or to any node that can
// answer for a subcluster. A request ends as soon as the failure detector suspects its node.
//
// It imports media, mesh, control, rpc and footage. Everything in it is safe for concurrent use, and no goroutine outlives a call.
package peercall

import (
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
)

// Caller is one node's view of the nodes that it can call.
type Caller struct {
	*outageTracker
	self  mesh.NodeID
	nodes *control.NodeTable
}

// NewCaller returns a Caller for the node of m.
func NewCaller(m *mesh.Mesh, nodes *control.NodeTable) *Caller {
	return &Caller{newOutageTracker(m), m.Self().Node, nodes}
}

// GetSelf returns the ID of this node.
func (c *Caller) GetSelf() mesh.NodeID { return c.self }
