package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

// newCoordinatorWithDeadPartner returns the replica of cameraCount cameras whose owner is unreachable. The last is watched.
func newCoordinatorWithDeadPartner(cameraCount media.CameraID) *Coordinator {
	c := newTestCoordinator(4, 3, "")
	for id := range cameraCount {
		c.addCamera(id+1, 4, 1, true)
	}
	c.HandleReport(0, Report{Record: c.Lookup(cameraCount), Status: replication.Status{Demand: media.DemandWatched}})
	return c
}

// answerRequest applies request, and returns the requests that follow.
func (c *Coordinator) answerRequest(now media.Instant, request *Request) []*Request {
	var results []Result
	for index, id := range request.Cameras {
		result := Result{Record: c.Lookup(id), IsApplied: request.Proposals != nil}
		if result.IsApplied {
			result.Record = request.Proposals[index].Clone()
			result.Record.Revision += 1 << 20
		}
		results = append(results, result)
	}
	c.HandleResponse(now, request, results, nil)
	return c.TakeEffects().Requests
}

func TestWatchedCamerasAreCommittedBeforeTheOthersAreRead(t *testing.T) {
	const cameraCount = 2000
	c, now := newCoordinatorWithDeadPartner(cameraCount), newInstant(1)
	c.Tick(now)
	open := c.TakeEffects().Requests
	require.Len(t, open, 1)
	require.Equal(t, []media.CameraID{cameraCount}, open[0].Cameras)
	require.NotNil(t, open[0].Proposals, "a watched camera needs no read")
	open = c.answerRequest(now, open[0])
	for len(open) > 0 {
		require.LessOrEqual(t, len(open), 2)
		open = append(open[1:], c.answerRequest(now, open[0])...)
	}
	assert.EqualValues(t, cameraCount, c.Statistics().Changes[ReasonTakeover])
}

func TestEditOvertakesQueuedTakeovers(t *testing.T) {
	c, now := newCoordinatorWithDeadPartner(2000), newInstant(1)
	c.Tick(now)
	c.TakeEffects()
	c.SubmitEdit(now, 1500, record.Revoke(1), func(*record.Record, error) {})
	c.Tick(now)
	requests := c.TakeEffects().Requests
	require.Len(t, requests, 1)
	assert.Equal(t, []media.CameraID{1500}, requests[0].Cameras)
}

func TestBackgroundReadsBackOffWhileTheControlStoreFails(t *testing.T) {
	c := newTestCoordinator(4, 3, "")
	for id := range media.CameraID(2000) {
		c.addCamera(id+1, 4, 1, true)
	}
	for now := newInstant(1); now < newInstant(11); now = now.Add(retryInterval / 10) {
		c.Tick(now)
		for requests := c.TakeEffects().Requests; len(requests) > 0; requests = append(requests[1:], c.TakeEffects().Requests...) {
			c.HandleResponse(now, requests[0], nil, control.ErrUnavailable)
		}
	}
	assert.InDelta(t, 2*10/maxRetryInterval.Seconds(), c.Statistics().FailedRequests, 6)
}

func TestOtherNodesLeaveATakeoverToASurvivorThatMakesProgress(t *testing.T) {
	c := newTestCoordinator(4, 3, "")
	for id := range media.CameraID(20) {
		c.addCamera(id+1, 4, 2, true)
	}
	for id := range media.CameraID(10) {
		now, next := newInstant(1)*media.Instant(id+1), c.Lookup(id+1).Clone()
		next.Revision, next.Configuration = control.Revision(100+id), record.Configuration{Epoch: 2, Owner: newMember(2), Replica: newMember(3)}
		c.ApplyUpdate(now, next.Revision, []*record.Record{next}, nil)
		c.Tick(now)
		require.Empty(t, c.TakeEffects().Requests)
	}
	c.Tick(newInstant(12))
	requests := c.TakeEffects().Requests
	require.Len(t, requests, 1)
	assert.ElementsMatch(t, []media.CameraID{12, 15, 18}, requests[0].Cameras, "this node is responsible for a third of the remaining cameras")
}
