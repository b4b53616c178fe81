package directory

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

var depot = media.Position{Latitude: 39.1, Longitude: -94.6, Speed: 12.5, Heading: 90}

func TestStatusReachesEveryNodeAndIsHeldOnlyByTheIndexNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	f.addCameras("patrol", "214")
	f.connectCamera(f.nodes[3], 1, depot)
	for _, node := range f.nodes {
		assert.Equal(t, depot, *f.waitForState(node, client.CameraLive).Position)
		require.Eventually(t, func() bool {
			totals := node.GetOverview().Totals
			return totals != nil && totals.CountByState[0] == 1
		}, testTimeout, pollInterval)
	}
	assert.False(t, f.nodes[4].ObserveLocally(1).Exists)

	f.nodes[3].dropStatus(1)
	assert.True(t, f.waitForState(f.nodes[4], client.CameraOffline).PositionLastKnown)
}

func TestCameraIsUnknownWhileItsOwnerRunsAndSendsNoStatuses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	f.addCameras("patrol", "214")
	f.connectCamera(f.nodes[3], 1, depot)
	f.waitForState(f.nodes[0], client.CameraLive)
	f.nodes[3].stop()
	require.Eventually(t, func() bool {
		state := f.nodes[0].DescribeLocally(f.fleet.GetCamera(1)).State
		assert.NotEqual(t, client.CameraOffline, state)
		return state == client.CameraUnknown
	}, testTimeout, pollInterval)
	f.meshes.Stop(3)
	assert.WithinDuration(t, time.Now(), f.waitForState(f.nodes[0], client.CameraOffline).LastContact.Time(), 2*testTimeout)
	summary, err := f.nodes[0].SummarizeFleet(t.Context(), allGroups.Groups)
	require.NoError(t, err)
	assert.Equal(t, 1, summary.Totals.CountByState[findStateIndex(client.CameraOffline)])
}

func TestRestartedIndexNodeNeverCallsAStreamingCameraOffline(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	f.addCameras("patrol", "214")
	f.connectCamera(f.nodes[3], 1, depot)
	f.waitForState(f.nodes[1], client.CameraLive)
	restarted := f.restartNode(0, t.TempDir())
	require.Eventually(t, func() bool { return restarted.WaitUntilMerged(t.Context()) == nil }, testTimeout, pollInterval)
	assert.Equal(t, client.CameraLive, restarted.DescribeLocally(f.fleet.GetCamera(1)).State)
}

func TestIndexNodeThatIsCutOffMarksItsAnswers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	f.addCameras("patrol", "214")
	f.connectCamera(f.nodes[3], 1, depot)
	f.waitForState(f.nodes[0], client.CameraLive)
	f.store.SetQuorum(false)
	cutLinks(f.nodes[0], f.nodes[1:]...)
	f.waitForState(f.nodes[0], client.CameraUnknown)
	assert.True(t, f.nodes[0].Observe(t.Context(), 1).IsPartial)
}

func TestNewIndexNodeLearnsWhatFormerOwnersReported(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	f.addCameras("patrol", "214")
	f.connectCamera(f.nodes[3], 1, depot)
	f.waitForState(f.nodes[1], client.CameraLive)
	f.waitForState(f.nodes[2], client.CameraLive)
	f.restartNode(3, t.TempDir())
	f.editRecord(1, func(edited *record.Record) { edited.Owner = f.nodes[4].mesh.Self() })
	f.nodes[4].putStatus(Status{Camera: 1, Connected: true, Spool: 7})

	replaced := f.restartNode(0, t.TempDir())
	require.Eventually(t, func() bool {
		status := replaced.ObserveLocally(1).Status
		return status.Connected && status.Spool == 7 && status.Position == depot
	}, testTimeout, pollInterval)
}

// The file has the encoding of every release so far.
func TestSavedStatusesOfANodeThatIsNoIndexNodeOpen(t *testing.T) {
	t.Parallel()
	f, stateDirectory := startFixture(t, 4), t.TempDir()
	saved := Status{
		Camera: 9, Connected: true, LastContact: 30, LastVideo: 25, Position: depot, PositionTime: 20, Run: 3, Spool: 7, Provisional: true,
		AgentReportedAt: 28, Agent: wire.AgentStatus{
			BacklogBytes: 500, Modems: []wire.ModemStatus{{Name: "wwan0", State: "up"}}, Details: &wire.AgentDetails{Run: 3, Version: "0.2.0"},
		},
	}
	data, err := cbor.Marshal(map[media.CameraID]Status{9: saved})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, statusFileName), data, 0o600))
	f.restartNode(3, stateDirectory)
	saved.Connected = false
	require.EventuallyWithT(t, func(c *assert.CollectT) { assert.Equal(c, saved, f.nodes[0].ObserveLocally(9).Status) }, testTimeout, pollInterval)
}

func TestSavedStatusesHoldNoExpiredPositionAndNoDeletedCamera(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	node := f.nodes[0]
	f.addCameras("patrol", "expired", "current")
	node.putStatus(Status{Camera: 3, LastContact: 5e6})
	node.putStatus(Status{Camera: 1, LastContact: 5e6, Position: depot, PositionTime: 10, AgentReportedAt: 11, Agent: wire.AgentStatus{Fix: &wire.Fix{Time: 10}}})
	node.putStatus(Status{Camera: 2, LastContact: 5e6, Position: depot, PositionTime: 30})
	node.runTick()
	require.NoError(t, node.saveStatuses())
	node.expiredBefore = 20
	require.NoError(t, node.saveStatuses())

	f.meshes.Restart(1)
	for _, holder := range []*testNode{node, f.buildNode(1, node.stateDirectory)} {
		assert.Equal(t, Status{Camera: 1, LastContact: 5e6, AgentReportedAt: 11}, holder.ObserveLocally(1).Status)
		assert.False(t, holder.ObserveLocally(3).Exists)
		assert.Equal(t, Status{Camera: 2, LastContact: 5e6, Position: depot, PositionTime: 30}, holder.ObserveLocally(2).Status)
	}
}

func TestOfflineCameraReportsThatItsProvisionalDeviceIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.addCameras("patrol", "sealed", "unsealed")
	for camera, expected := range map[media.CameraID]bool{1: false, 2: true} {
		f.editRecord(camera, func(edited *record.Record) {
			edited.EnrolledSpool, edited.ProvisionalSpools, edited.Unsealed = 1, []media.SpoolID{2}, make([]record.Configuration, camera-1)
		})
		assert.Equal(t, expected, f.nodes[0].DescribeLocally(f.fleet.GetCamera(camera)).AwaitingApproval)
	}
}

func TestOverviewHasTheShortestSpoolTimeAndTheCamerasPastTheirBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.addCameras("patrol", formatNames("Unit", 4)...)
	exhausted := &wire.UploadStatus{Deferral: wire.DeferralBudget, Budgets: []wire.ModemBudget{{UsedBytes: 2, LimitBytes: 1}}}
	for position, agent := range []wire.AgentStatus{
		{CaptureKbps: 1500, SpoolFreeMiB: 10},
		{CaptureKbps: 1500, SpoolFreeMiB: 2048, RateLimitKbps: 32},
		{CaptureKbps: 1500, RateLimitKbps: 32, BacklogBytes: 5},
		{Modems: []wire.ModemStatus{{Name: "wwan0"}}, Upload: exhausted, BacklogBytes: 70},
	} {
		f.nodes[0].putStatus(Status{Camera: media.CameraID(position + 1), Connected: true, Agent: agent, AgentReportedAt: 1})
	}
	f.nodes[0].runTick()
	overview := f.nodes[0].answerFollow(followRequest{NeedsOverview: true}).Overview
	assert.InDelta(t, 191, overview.SpoolMinutes, 1)
	assert.Equal(t, map[string]CameraSample{"patrol": {Count: 1, IDs: []media.CameraID{4}}}, overview.OverBudget)
	assert.Equal(t, Totals{CountByState: [10]int{4}, BacklogBytes: 75, DeferringCount: 1, DeferredBytes: 70}, *overview.Totals)
}

func TestConnectedCameraWithoutVideoIsClassifiedByItsCause(t *testing.T) {
	details, deferring := &wire.AgentDetails{}, &wire.UploadStatus{Deferral: wire.DeferralPolicy}
	for expected, agent := range map[client.CameraState]wire.AgentStatus{
		client.CameraWeakLink:    {Details: details},
		client.CameraRateLimited: {Details: details, RateLimitKbps: 32},
		client.CameraStandby:     {Details: details, Upload: deferring, RateLimitKbps: 32},
		client.CameraNoVideo:     {Details: details, Upload: deferring, CaptureAgeSeconds: 9},
	} {
		assert.Equal(t, expected, classifyConnected(&Status{LastContact: 60e6, Agent: agent}))
	}
	assert.Equal(t, client.CameraLive, classifyConnected(&Status{LastContact: 60e6, LastVideo: 59e6, Agent: wire.AgentStatus{Upload: deferring}}))
}
