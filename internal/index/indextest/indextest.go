// Package indextest runs index services on the meshes of a test.
package indextest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/wait"
)

// NewService returns a service that is not running, and whose node table has the node of transport and its peers. The
// index nodes are the three with the lowest IDs.
func NewService(t testing.TB, transport index.Mesh) *index.Service {
	store := controltest.NewStore(control.NodeInfo{ID: transport.Self().Node})
	for _, peer := range transport.Peers() {
		store.PutNode(control.NodeInfo{ID: peer.Member.Node})
	}
	return NewServiceWithConfig(t, index.Config{Mesh: transport, Store: store})
}

// NewServiceWithConfig returns a service that is not running. By default it is no leader and discards its log.
func NewServiceWithConfig(t testing.TB, config index.Config) *index.Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.IsLeader == nil {
		config.IsLeader = func() bool { return false }
	}
	service := index.New(config)
	t.Cleanup(service.Close)
	return service
}

// RunService runs service until stop is called or the test ends.
func RunService(t testing.TB, service *index.Service) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() { assert.NoError(t, service.Run(ctx)) })
	stop = func() {
		cancel()
		runner.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// StartService is NewService and RunService.
func StartService(t testing.TB, transport index.Mesh) *index.Service {
	service := NewService(t, transport)
	RunService(t, service)
	return service
}

// CutMesh is a mesh that suspects the nodes of SetCutNodes, and fails new requests to them.
type CutMesh struct {
	*mesh.Mesh
	cutNodes sync.Map
}

// SetCutNodes replaces the nodes that count as unreachable.
func (m *CutMesh) SetCutNodes(nodes ...mesh.NodeID) *CutMesh {
	m.cutNodes.Range(func(node, _ any) bool {
		if !slices.Contains(nodes, node.(mesh.NodeID)) {
			m.cutNodes.Delete(node)
		}
		return true
	})
	for _, node := range nodes {
		m.cutNodes.Store(node, nil)
	}
	return m
}

// IsReachable implements index.Mesh.
func (m *CutMesh) IsReachable(node mesh.NodeID) bool {
	_, isCut := m.cutNodes.Load(node)
	return !isCut && m.Mesh.IsReachable(node)
}

// AfterUnreachable implements index.Mesh.
func (m *CutMesh) AfterUnreachable(node mesh.NodeID, notify func()) (stop func()) {
	return PollUntilUnreachable(m, node, notify)
}

// PollUntilUnreachable is Mesh.AfterUnreachable for a test's own IsReachable.
func PollUntilUnreachable(m index.Mesh, node mesh.NodeID, notify func()) (stop func()) {
	const pollInterval = 20 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	var poller sync.WaitGroup
	poller.Go(func() {
		for m.IsReachable(node) {
			if wait.Sleep(ctx, pollInterval) != nil {
				return
			}
		}
		notify()
	})
	return func() { cancel(); poller.Wait() }
}

// Peers implements index.Mesh.
func (m *CutMesh) Peers() []mesh.PeerState { return m.applyCuts(m.Mesh.Peers()) }

// Links implements index.Mesh.
func (m *CutMesh) Links() []mesh.PeerState { return m.applyCuts(m.Mesh.Links()) }

func (m *CutMesh) applyCuts(peers []mesh.PeerState) []mesh.PeerState {
	peers = slices.Clone(peers)
	for position := range peers {
		peers[position].Reachable = m.IsReachable(peers[position].Member.Node)
	}
	return peers
}

// SendRequest implements index.Mesh.
func (m *CutMesh) SendRequest(ctx context.Context, node mesh.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	if _, isCut := m.cutNodes.Load(node); isCut {
		return fmt.Errorf("request %s from node %d: the link is cut", path, node)
	}
	return m.Mesh.SendRequest(ctx, node, method, path, body, readBody)
}
