package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

func newMember(node mesh.NodeID) mesh.Member { return mesh.Member{Node: node, Process: 1} }

func newInstant(seconds time.Duration) media.Instant {
	return media.Instant(0).Add(seconds * time.Second)
}

// newTestCoordinator runs on node 1. The nodes up to reachableCount reach each other.
func newTestCoordinator(nodeCount, reachableCount mesh.NodeID, failureDomain string) *Coordinator {
	var observation placement.Observation
	var reachable []mesh.NodeID
	for id := range nodeCount {
		observation.Nodes = append(observation.Nodes, control.NodeInfo{ID: id + 1, FailureDomain: failureDomain})
		reachable = append(reachable, id+1)
	}
	for index, id := range reachable[1:reachableCount] {
		others := slices.Delete(slices.Clone(reachable[:reachableCount]), index+1, index+2)
		observation.Peers = append(observation.Peers, mesh.PeerState{Member: newMember(id), Reachable: true, Reaches: others})
	}
	c := New(0, newMember(1))
	c.ApplyObservation(0, observation)
	return c
}

func (c *Coordinator) addCamera(id media.CameraID, owner, replica mesh.NodeID, isActive bool) {
	pair := record.Configuration{Epoch: 1, Owner: newMember(owner), Replica: newMember(replica)}
	added := &record.Record{Camera: id, Revision: control.Revision(id), Configuration: pair}
	c.ApplyUpdate(0, added.Revision, []*record.Record{added}, nil)
	c.HandleReport(0, Report{Record: added, Status: replication.Status{IsSynchronized: true, IsActive: isActive}})
}

// answerRead answers, at the given time, the read that a Tick at startedAt begins. It returns the resulting proposals.
func (c *Coordinator) answerRead(t *testing.T, startedAt, answeredAt media.Instant) (proposals []*record.Record) {
	c.Tick(startedAt)
	requests := c.TakeEffects().Requests
	require.NotEmpty(t, requests)
	for _, request := range requests {
		var results []Result
		for _, id := range request.Cameras {
			results = append(results, Result{Record: c.cameras[id].record})
		}
		c.HandleResponse(answeredAt, request, results, nil)
	}
	c.Tick(answeredAt)
	for _, request := range c.TakeEffects().Requests {
		proposals = append(proposals, request.Proposals...)
	}
	return proposals
}

func TestLoadIsBalancedWithinOneFailureDomain(t *testing.T) {
	c := newTestCoordinator(3, 3, "courthouse")
	for id := range media.CameraID(24) {
		c.addCamera(id+1, 1, 2, true)
	}
	assert.NotEmpty(t, c.answerRead(t, newInstant(10), newInstant(10)))
}

func TestRebalancingMovesAFewPercentOfStreamingAndOfflineCamerasInProportion(t *testing.T) {
	c := newTestCoordinator(2, 2, "")
	for id := range media.CameraID(1000) {
		c.addCamera(id+1, 1, 2, id >= 500)
	}
	moved := c.answerRead(t, newInstant(10), newInstant(10))
	require.Len(t, moved, 30)
	assert.InDelta(t, 15, len(slices.DeleteFunc(moved, func(r *record.Record) bool { return r.Camera <= 500 })), 1)
}
