package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	testURL     = "rtsp://user:password@10.0.0.1/stream"
	cameraCount = 900
)

type presences = map[record.GatewayID]presence

func newPresences() presences {
	known := presences{}
	for id := range record.GatewayID(3) {
		known[id+1] = presence{Gateway: id + 1, Uptime: time.Hour, Report: client.GatewayReport{PullNetworks: []string{"10.0.0.0/8"}}}
	}
	return known
}

func listPullers(known presences, camera media.CameraID, holder record.GatewayID) (pullers []record.GatewayID) {
	for id := range record.GatewayID(3) {
		if shouldPull, _ := newPullPlan(known).decidePull(camera, testURL, holder, id+1); shouldPull && known[id+1].Silence < offlineTimeout {
			pullers = append(pullers, id+1)
		}
	}
	return pullers
}

func TestGatewaysShareCamerasEvenlyAndALossMovesOnlyItsOwn(t *testing.T) {
	healthy, degraded := newPresences(), newPresences()
	degraded[1] = presence{Gateway: 1, Silence: offlineTimeout}
	before, after := map[record.GatewayID]int{}, map[record.GatewayID]int{}
	for camera := range media.CameraID(cameraCount) {
		pullers := listPullers(healthy, camera, 0)
		require.Len(t, pullers, 1)
		successors := listPullers(degraded, camera, pullers[0])
		require.Len(t, successors, 1)
		require.Equal(t, pullers[0] == 1, successors[0] != pullers[0])
		before[pullers[0]]++
		after[successors[0]]++
	}
	require.InEpsilon(t, cameraCount/3, before[1], 0.15)
	require.InEpsilon(t, cameraCount/2, after[2], 0.15)
}

func TestWhoPullsACamera(t *testing.T) {
	camera := media.CameraID(1)
	for computeRank(camera, 1) < computeRank(camera, 2) || computeRank(camera, 2) < computeRank(camera, 3) {
		camera++
	}
	refuse := func(p *presence) { p.Report.RefusedCameras = []media.CameraID{camera} }
	silence := func(p *presence) { p.Silence = offlineTimeout }
	restart := func(p *presence) { p.Uptime = time.Second }
	type changes = map[record.GatewayID]func(*presence)
	for name, test := range map[string]struct {
		changes  changes
		holder   record.GatewayID
		expected []record.GatewayID
	}{
		"the holder pulls until the preferred gateway has the camera": {nil, 2, []record.GatewayID{1, 2}},
		"a gateway that has just started takes no working camera":     {changes{1: restart}, 2, []record.GatewayID{2}},
		"a gateway that has just started takes a failing camera":      {changes{1: restart, 2: refuse}, 2, []record.GatewayID{1, 2}},
		"the next gateway tries a camera that fails":                  {changes{1: refuse}, 1, []record.GatewayID{1, 2}},
		"a camera that fails everywhere stays with its holder":        {changes{1: refuse, 2: refuse, 3: refuse}, 3, []record.GatewayID{3}},
		"a camera that fails everywhere gets a holder":                {changes{1: refuse, 2: refuse, 3: refuse}, 0, []record.GatewayID{1}},
		"the first gateway to report after an outage takes nothing":   {changes{1: restart, 2: silence, 3: silence}, 2, nil},
		"a gateway that stops pulls until it is replaced":             {changes{1: func(p *presence) { p.Report.IsStopping = true }, 2: restart}, 1, []record.GatewayID{1, 2}},
		"a gateway with other networks is passed over":                {changes{1: func(p *presence) { p.Report.PullNetworks = []string{"10.1.0.0/16"} }}, 0, []record.GatewayID{2}},
	} {
		known := newPresences()
		for id, change := range test.changes {
			changed := known[id]
			change(&changed)
			known[id] = changed
		}
		require.Equal(t, test.expected, listPullers(known, camera, test.holder), name)
	}
}

func TestUptimeRestartsAfterASilenceAndSurvivesANewIndexNode(t *testing.T) {
	var established, fresh presenceTable
	now, gateways, reported := time.Now(), []record.GatewayID{1}, presence{Gateway: 1}
	for range 10 {
		now = now.Add(time.Second)
		established.exchangeReport(now, reported, gateways)
	}
	now = now.Add(time.Second)
	merged := mergePresence(established.exchangeReport(now, presence{}, gateways)[0], fresh.exchangeReport(now, reported, gateways)[0])
	require.Equal(t, presence{Gateway: 1, Uptime: 9 * time.Second}, merged)

	now = now.Add(offlineTimeout)
	require.False(t, established.exchangeReport(now, presence{}, gateways)[0].isOnline())
	require.Zero(t, established.exchangeReport(now, reported, gateways)[0].Uptime)
	require.Empty(t, established.exchangeReport(now, reported, nil), "a revoked gateway is forgotten")
}
