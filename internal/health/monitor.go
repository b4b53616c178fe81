// Package health owns one node's reading of the whole cluster: the state of every node, the alarms that follow from it, and their metrics.
//
// It imports the packages whose state it reads, and the types of package client. A Monitor is safe for concurrent use. It starts no
// goroutine and calls no peer.
package health

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/gateway/registry"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/shortage/controller"
)

// FullAccess is the grant that sees every alarm.
var FullAccess = auth.Grant{Role: auth.RoleAdministrator, Groups: []string{auth.AllGroups}}

// Mesh is the part of mesh.Mesh that the package uses.
type Mesh interface {
	Self() mesh.Member
	Peers() []mesh.PeerState
	Links() []mesh.PeerState
	ListNodeStates() []mesh.PeerState
	ClockOffsets() map[mesh.NodeID]time.Duration
}

// Config configures a Monitor.
type Config struct {
	Mesh      Mesh
	Nodes     *control.NodeTable
	HasQuorum func() bool
	// DescribeRecovery returns the sentences that tell an operator how to regain the quorum.
	DescribeRecovery func() string
	// IsQuarantined, GetSplitNode and CountUnappliedChanges may be nil.
	IsQuarantined         func() bool
	GetSplitNode          func() string
	CountUnappliedChanges func() int
	// ListStoppedRollouts returns their IDs. It may be nil.
	ListStoppedRollouts func() []string
	// Health returns what this node reports in its heartbeats.
	Health    func() mesh.Health
	Fleet     *fleet.Registry
	Recording *recording.Service
	Directory *directory.Directory
	Gateways  *registry.Service
	// ListShortages returns the scopes in which uploads are limited.
	ListShortages func() []controller.Shortage
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Monitor reads the state of the cluster.
type Monitor struct {
	config  Config
	reports atomic.Pointer[decodedReports]
}

// New returns a Monitor and registers its metrics.
func New(config Config) *Monitor {
	m := &Monitor{config: config}
	config.Registerer.MustRegister(stateCollector{m})
	return m
}
