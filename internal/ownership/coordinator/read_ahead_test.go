package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/replication"
)

// observeOwner gives node 1 a state of node 2. Node 3 still reaches node 2, and finds latePeers late.
func (c *Coordinator) observeOwner(now media.Instant, owner mesh.PeerState, latePeers ...mesh.NodeID) []*Request {
	owner.Member, owner.Reaches = newMember(2), []mesh.NodeID{1, 3}
	c.ApplyObservation(now, placement.Observation{
		Nodes: []control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3}},
		Peers: []mesh.PeerState{owner, {Member: newMember(3), Reachable: true, Reaches: []mesh.NodeID{1, 2}, LatePeers: latePeers}},
	})
	c.Tick(now)
	return c.TakeEffects().Requests
}

func TestTakeoverOfAWatchedCameraUsesARecentReadOfALateOwner(t *testing.T) {
	for name, test := range map[string]struct {
		suspicionDelay               time.Duration
		latePeers                    []mesh.NodeID
		expectsRequest, expectsWrite bool
	}{
		"recent read":                  {150 * time.Millisecond, []mesh.NodeID{2}, true, true},
		"old read":                     {readAheadLifetime, []mesh.NodeID{2}, true, false},
		"a third node hears the owner": {150 * time.Millisecond, nil, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, lateAt := newTestCoordinator(3, 3, ""), newInstant(5)
			c.addCamera(1, 2, 1, true)
			c.addCamera(2, 2, 1, true)
			c.HandleReport(0, Report{Record: c.Lookup(2), Status: replication.Status{Demand: media.DemandWatched}})
			requests := c.observeOwner(lateAt, mesh.PeerState{Reachable: true, IsLate: true})
			require.Len(t, requests, 1)
			require.Equal(t, []media.CameraID{2}, requests[0].Cameras)
			require.Empty(t, c.answerRequest(lateAt, requests[0]))
			require.Zero(t, c.cameras[2].sealedEpoch, "a late owner keeps its epoch")
			require.Empty(t, c.observeOwner(lateAt.Add(time.Millisecond), mesh.PeerState{Reachable: true, IsLate: true}))

			requests = c.observeOwner(lateAt.Add(test.suspicionDelay), mesh.PeerState{IsLate: true}, test.latePeers...)
			if require.Equal(t, test.expectsRequest, len(requests) > 0); test.expectsRequest {
				require.Len(t, requests, 1)
				assert.Equal(t, []media.CameraID{2}, requests[0].Cameras)
				assert.Equal(t, test.expectsWrite, requests[0].Proposals != nil)
				assert.Equal(t, test.expectsWrite, c.cameras[2].sealedEpoch == 1)
			}
		})
	}
}
