package control

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
)

// NodeID identifies a node. IDs start at 1 and are never reused. A node keeps its ID when it joins
// again under the same name with an empty disk.
type NodeID uint16

// String returns the ID in decimal, which is also the node's row name in NodeSchema.
func (id NodeID) String() string { return strconv.Itoa(int(id)) }

// SubclusterID identifies a subcluster. A cluster that has never been divided is subcluster 0.
type SubclusterID uint16

// NodeInfo is one row of the node table.
type NodeInfo struct {
	ID            NodeID `json:"id"`
	Name          string `json:"name"`
	FailureDomain string `json:"failure_domain,omitempty"`
	// Subcluster is the group of nodes with which this node shares cameras and recordings.
	Subcluster SubclusterID `json:"subcluster,omitempty"`
	// Movable is set from a node's first join until NodeTable.Bind. Only then can Subcluster change.
	Movable bool `json:"movable,omitempty"`
	// ControlAddress (TCP: etcd and joining) and MeshAddress (TCP) are the host:port pairs that
	// other nodes dial.
	ControlAddress string `json:"control_address"`
	MeshAddress    string `json:"mesh_address"`
	// IngestAddress is the UDP host:port that cameras send to.
	IngestAddress string `json:"ingest_address"`
	// IngestAlternatives holds the node's further UDP addresses and TLS URLs for cameras, separated by spaces.
	IngestAlternatives string `json:"ingest_alternatives,omitempty"`
	// APIURL is the base URL that browsers and clients use, such as "https://a.example:8443".
	APIURL string `json:"api_url"`
	// PredatesRestore is set from a restore until the node follows it. Meanwhile the node may serve the old cluster.
	PredatesRestore bool `json:"predates_restore,omitempty"`
	// Voter reports whether the node is a voting member of etcd.
	Voter bool `json:"voter,omitempty"`
	// VoterOnly marks a node that takes no cameras, recordings or viewers.
	VoterOnly bool `json:"voter_only,omitempty"`
	// Draining marks a node whose cameras and recordings must move to other nodes.
	Draining bool `json:"draining,omitempty"`
	// JoinRevision is the revision of the state that last admitted the node, or 0 if an earlier release did.
	JoinRevision Revision `json:"join_revision,omitempty"`
}

// IsServing reports whether the node takes cameras and recordings.
func (n NodeInfo) IsServing() bool { return !n.VoterOnly && !n.Draining }

// ClusterRecordKey is the key of the row with the cluster's secrets.
const ClusterRecordKey = "cluster/record"

// NodeSchema is the schema of the node table.
var NodeSchema = Schema[NodeInfo]{Prefix: "cluster/nodes/", Version: 1, Tracking: TrackDeletions}

// NodeTable caches the node table. Reads take no lock.
type NodeTable struct {
	store Store
	table *Table[NodeInfo]
	nodes atomic.Pointer[[]NodeInfo]
	// viewerAddresses follows nodes, since each viewer's connection compares it every second.
	viewerAddresses atomic.Pointer[[]string]
}

// NewNodeTable returns a NodeTable that holds the last known nodes. If onChange is not nil, it
// receives the whole list, sorted by ID, under the rules of TableConfig.OnChange.
func NewNodeTable(store Store, logger *slog.Logger, onChange func([]NodeInfo)) *NodeTable {
	t := &NodeTable{store: store}
	t.nodes.Store(new([]NodeInfo))
	t.viewerAddresses.Store(&[]string{})
	byName := map[string]NodeInfo{}
	t.table = NewTable(TableConfig[NodeInfo]{Store: store, Schema: NodeSchema, Logger: logger, OnChange: func(changes []Change[NodeInfo]) {
		for _, change := range changes {
			if change.New.Exists() {
				byName[change.New.Name] = change.New.Value
			} else {
				delete(byName, change.New.Name)
			}
		}
		nodes := slices.SortedFunc(maps.Values(byName), func(a, b NodeInfo) int { return cmp.Compare(a.ID, b.ID) })
		t.nodes.Store(&nodes)
		t.viewerAddresses.Store(new(ListViewerAddresses(nodes)))
		if onChange != nil {
			onChange(nodes)
		}
	}})
	return t
}

// Close stops the updates.
func (t *NodeTable) Close() { t.table.Close() }

// List returns all nodes, sorted by ID. The slice is shared and must not be modified.
func (t *NodeTable) List() []NodeInfo { return *t.nodes.Load() }

// ListRows returns all nodes with their revisions.
func (t *NodeTable) ListRows() []Row[NodeInfo] { return t.table.Rows() }

// Get returns the node with the given ID.
func (t *NodeTable) Get(id NodeID) (NodeInfo, bool) {
	nodes := t.List()
	index, found := slices.BinarySearchFunc(nodes, id, func(node NodeInfo, id NodeID) int { return cmp.Compare(node.ID, id) })
	if !found {
		return NodeInfo{}, false
	}
	return nodes[index], true
}
