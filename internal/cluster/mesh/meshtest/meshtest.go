// Package meshtest starts real meshes on the loopback interface for tests.
package meshtest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/eventloop/eventlooptest"
)

// Cluster is a set of running meshes. The mesh at index i has NodeID i+1.
//
// A mesh is suspected only after Stop, AllowSuspicion or DelayHeartbeats, and not because the test process lacks CPU time.
type Cluster struct {
	Meshes []*mesh.Mesh
	// Loops has the event loop of each, which outlives a restart.
	Loops []*eventloop.Loop
	// Nodes is the node table. ApplyNodes passes a change to the meshes.
	Nodes []control.NodeInfo
	// Addresses are the meshes' listen addresses.
	Addresses map[mesh.NodeID]string

	linkIdleTimeout time.Duration
	t               testing.TB
	tls             *tls.Config
	stops           []func()
	health          []atomic.Pointer[mesh.Health]
	heartbeatDelays []atomic.Int64
	isKnownToRun    []atomic.Bool
}

// New starts nodeCount meshes and waits until all reach each other. They stop when the test ends.
func New(t testing.TB, nodeCount int) *Cluster {
	t.Helper()
	return NewWithNodes(t, make([]control.NodeInfo, nodeCount))
}

// NewWithNodes is New for nodes with subclusters, domains and voters. It sets their IDs, and waits only for the permanent links.
func NewWithNodes(t testing.TB, nodes []control.NodeInfo) *Cluster {
	t.Helper()
	return NewWithIdleTimeout(t, nodes, mesh.DefaultLinkIdleTimeout)
}

// NewWithIdleTimeout is NewWithNodes with another mesh.Config.LinkIdleTimeout.
func NewWithIdleTimeout(t testing.TB, nodes []control.NodeInfo, linkIdleTimeout time.Duration) *Cluster {
	t.Helper()
	nodeCount := len(nodes)
	c := &Cluster{
		Nodes: slices.Clone(nodes), linkIdleTimeout: linkIdleTimeout,
		Meshes: make([]*mesh.Mesh, nodeCount), Addresses: map[mesh.NodeID]string{},
		t: t, tls: newTLSConfig(t), stops: make([]func(), nodeCount), health: make([]atomic.Pointer[mesh.Health], nodeCount),
		heartbeatDelays: make([]atomic.Int64, nodeCount), isKnownToRun: make([]atomic.Bool, nodeCount),
	}
	for index := range nodeCount {
		c.Loops = append(c.Loops, eventlooptest.StartLoop(t))
		c.start(index)
	}
	c.ApplyNodes()
	return c
}

// Stop ends the mesh at index, as if its process had exited.
func (c *Cluster) Stop(index int) {
	if stop := c.stops[index]; stop != nil {
		c.AllowSuspicion(index)
		stop()
		c.stops[index] = nil
	}
}

// Restart replaces the mesh at index with one that has a new ProcessID and no handlers, and waits
// until all running meshes reach each other.
func (c *Cluster) Restart(index int) {
	c.Stop(index)
	c.start(index)
	c.ApplyNodes()
}

// SetHealth sets what the mesh at index reports in its heartbeats.
func (c *Cluster) SetHealth(index int, health mesh.Health) { c.health[index].Store(&health) }

// AllowSuspicion makes the peers of the mesh at index count its silence, until it restarts.
func (c *Cluster) AllowSuspicion(index int) { c.isKnownToRun[index].Store(false) }

// DelayHeartbeats makes the mesh at index wait for delay before each heartbeat.
func (c *Cluster) DelayHeartbeats(index int, delay time.Duration) {
	c.AllowSuspicion(index)
	c.heartbeatDelays[index].Store(int64(delay))
}

func (c *Cluster) getHealth(index int) mesh.Health {
	time.Sleep(time.Duration(c.heartbeatDelays[index].Load()))
	return *c.health[index].Load()
}

func (c *Cluster) start(index int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	self := mesh.Member{Node: mesh.NodeID(index + 1), Process: mesh.NewProcessID()}
	c.SetHealth(index, mesh.Health{})
	c.isKnownToRun[index].Store(true)
	m := mesh.New(mesh.Config{
		Self: self, Loop: c.Loops[index], Listener: listener, ServerTLS: c.tls, ClientTLS: c.tls, QueueBytes: 64 << 20,
		LinkIdleTimeout: c.linkIdleTimeout,
		GetHealth:       func() mesh.Health { return c.getHealth(index) }, Logger: slog.New(slog.DiscardHandler),
		IsKnownToRun: func(node mesh.NodeID) bool { return int(node) <= len(c.isKnownToRun) && c.isKnownToRun[node-1].Load() },
	})
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(c.t, m.Run(ctx)) })
	c.Meshes[index], c.Addresses[self.Node] = m, listener.Addr().String()
	c.stops[index] = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(c.stops[index])
}

// ApplyNodes gives Nodes and Addresses to the running meshes, and waits until each has the right peers and reaches all others that run.
func (c *Cluster) ApplyNodes() {
	for index := range c.Nodes {
		node := &c.Nodes[index]
		node.ID = mesh.NodeID(index + 1)
		node.MeshAddress = c.Addresses[node.ID]
	}
	for index, m := range c.Meshes {
		if c.stops[index] != nil {
			m.SetNodes(c.Nodes)
		}
	}
	require.Eventually(c.t, func() bool {
		for index := range c.Meshes {
			for peerIndex := range c.Meshes {
				if index != peerIndex && c.stops[index] != nil && c.stops[peerIndex] != nil && !c.isConnected(index, peerIndex) {
					return false
				}
			}
		}
		return true
	}, 30*time.Second, 5*time.Millisecond, "meshes did not connect")
}

func (c *Cluster) isConnected(index, peerIndex int) bool {
	m, node, peer := c.Meshes[index], c.Nodes[index], c.Nodes[peerIndex]
	isLocal := node.Subcluster == peer.Subcluster
	if _, isPeer := mesh.FindState(m.Peers(), peer.ID); isPeer != isLocal {
		return false
	}
	state, isPermanent := m.GetNodeState(peer.ID), isLocal || node.Voter || peer.Voter
	if !isPermanent && !slices.ContainsFunc(c.Nodes, func(voter control.NodeInfo) bool { return voter.Voter && c.stops[voter.ID-1] != nil }) {
		return state.Member.Node == peer.ID && len(m.ListNodeStates()) == len(c.Nodes)-1
	}
	return state.Reachable && state.Member == c.Meshes[peerIndex].Self() && (!isPermanent || !state.IsReported)
}

func newTLSConfig(t testing.TB) *tls.Config {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(der)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13,
	}
}
