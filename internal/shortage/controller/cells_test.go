package controller

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	captureKbps = 1500
	cameraCount = 22
)

type modelCamera struct {
	cellReport
	modemKbps float64
	isInCell  bool
}

// cellModel is a fluid model of one max-min fair cell, with cameras that always have a backlog.
type cellModel struct {
	now        media.Instant
	controller *cells
	cellKbps   float64
	cameras    []*modelCamera
	limits     map[media.CameraID]wire.RateLimit
}

// newCellModel returns cameraCount cameras in a cell of 10 Mbit/s. The first two are watched.
func newCellModel() *cellModel {
	m := &cellModel{controller: newCells(), cellKbps: 10_000}
	for index := range cameraCount {
		report := cellReport{Camera: media.CameraID(index), IsWatched: index < 2, HasBacklog: true, CaptureKbps: captureKbps}
		m.cameras = append(m.cameras, &modelCamera{cellReport: report, modemKbps: 4000, isInCell: true})
	}
	return m
}

// computeCapacity returns the rate that camera gets while it sends as fast as it can.
func (m *cellModel) computeCapacity(camera *modelCamera) float64 {
	if !camera.isInCell {
		return camera.modemKbps
	}
	var demands []float64
	for _, other := range m.cameras {
		switch {
		case other == camera || !other.isInCell:
		case other.IsWatched:
			demands = append(demands, min(captureKbps, other.modemKbps))
		case m.limits[other.Camera].Kbps > 0:
			demands = append(demands, float64(m.limits[other.Camera].Kbps))
		default:
			demands = append(demands, other.modemKbps)
		}
	}
	slices.Sort(demands)
	remaining := m.cellKbps
	for index, demand := range demands {
		remaining -= min(demand, remaining/float64(len(demands)-index+1))
	}
	return min(remaining, camera.modemKbps)
}

// run returns the share of duration for which each camera was limited.
func (m *cellModel) run(duration time.Duration) (limitedShares []float64) {
	limitedShares = make([]float64, len(m.cameras))
	for range duration / cellInterval {
		m.now = m.now.Add(cellInterval)
		m.controller.updateLimits(m.now, nil)
		limits := m.controller.limits
		for index, camera := range m.cameras {
			camera.CapacityKbps = uint32(m.computeCapacity(camera))
			m.controller.addReports(m.now, []cellReport{camera.cellReport})
			if limits[camera.Camera].Kbps > 0 {
				limitedShares[index] += float64(cellInterval) / float64(duration)
			}
		}
		m.limits = limits
	}
	return limitedShares
}

func TestLimitSettlesNearWhatTheWatchedCamerasLeave(t *testing.T) {
	m := newCellModel()
	m.run(30 * time.Second)
	for range 300 {
		m.run(cellInterval)
		require.Greater(t, m.cameras[0].CapacityKbps, uint32(captureKbps*2/3))
		require.Greater(t, m.limits[2].Kbps, uint32(100))
		require.Zero(t, m.limits[0])
	}
}

func TestOnlyNeighborsThatHelpAreLimited(t *testing.T) {
	for name, test := range map[string]struct {
		change          func(*modelCamera)
		maxLimitedShare float64
	}{
		"two kilometers away":         {func(c *modelCamera) { c.Longitude = 0.018 }, 0},
		"on a carrier with capacity":  {func(c *modelCamera) { c.isInCell = false }, 0},
		"on a weak link of their own": {func(c *modelCamera) { *c = modelCamera{cellReport: c.cellReport, modemKbps: 800} }, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			m := newCellModel()
			test.change(m.cameras[2])
			shares := m.run(100 * time.Second)
			assert.LessOrEqual(t, shares[2], test.maxLimitedShare)
			assert.Greater(t, shares[3], 0.95)
		})
	}
}

// A limited camera sends too little to find a higher capacity soon.
func TestNeighborsWhoseEstimatesRiseLateAreLimitedAgain(t *testing.T) {
	m := newCellModel()
	setModems := func(kbps float64) {
		for _, camera := range m.cameras[2:8] {
			camera.modemKbps = kbps
		}
	}
	setModems(500)
	m.run(10 * time.Second)
	setModems(4000)
	assert.Greater(t, m.run(20 * time.Second)[2], 0.85)
	assert.Greater(t, m.cameras[0].CapacityKbps, uint32(captureKbps))
}

func TestTrialsBecomeRareWhenTheyDoNotHelp(t *testing.T) {
	for name, outsideCount := range map[string]int{"no shared cell": cameraCount, "watched cameras outside the cell": 2} {
		t.Run(name, func(t *testing.T) {
			m := newCellModel()
			for _, camera := range m.cameras[:outsideCount] {
				*camera = modelCamera{cellReport: camera.cellReport, modemKbps: 1000}
			}
			assert.Less(t, slices.Max(m.run(time.Hour)), 0.02)

			for _, camera := range m.cameras {
				*camera = modelCamera{cellReport: camera.cellReport, modemKbps: 4000, isInCell: true}
			}
			assert.Greater(t, m.run(30 * time.Second)[2], 0.9, "a cell that becomes crowded ends the backoff")
		})
	}
}

func TestLimitsEndWithTheirCause(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*cellModel, *modelCamera)
		timeout time.Duration
	}{
		"viewers leave":               {func(_ *cellModel, c *modelCamera) { c.IsWatched = false }, 5 * time.Second},
		"watched cameras drive away":  {func(_ *cellModel, c *modelCamera) { c.Latitude = 1 }, 5 * time.Second},
		"watched cameras lose owner":  {func(m *cellModel, _ *modelCamera) { m.cameras = m.cameras[1:] }, 6 * time.Second},
		"watched cameras lose signal": {func(_ *cellModel, c *modelCamera) { c.modemKbps = 400 }, 20 * time.Second},
		"cell gains capacity":         {func(m *cellModel, _ *modelCamera) { m.cellKbps = math.Inf(1) }, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			m := newCellModel()
			require.Greater(t, m.run(30 * time.Second)[2], 0.9)
			for _, watched := range m.cameras[:2] {
				test.change(m, watched)
			}
			m.run(test.timeout)
			assert.Less(t, slices.Max(m.run(10*time.Minute)), 0.05)
		})
	}
}

func TestZoneOutlastsAChangeOfWatchedCameras(t *testing.T) {
	m := newCellModel()
	m.run(10 * time.Second)
	for index, camera := range m.cameras {
		camera.IsWatched = index == 5
	}
	for range 5 {
		m.run(cellInterval)
		assert.Greater(t, m.cameras[5].CapacityKbps, uint32(captureKbps))
	}
	assert.Zero(t, m.limits[5])
}

func TestCameraOnAnotherCarrierIsNotLimitedAfterItWasWatched(t *testing.T) {
	m := newCellModel()
	m.cameras[5].isInCell = false
	for _, isWatched := range []bool{false, true, false} {
		m.cameras[5].IsWatched = isWatched
		assert.Zero(t, m.run(10 * time.Second)[5])
	}
}

func TestPassingDipOnAnotherCarrierCausesNoLastingLimit(t *testing.T) {
	for dipDuration, timeout := range map[time.Duration]time.Duration{cellInterval: 0, 5 * cellInterval: time.Minute} {
		m := newCellModel()
		m.cameras[5].isInCell = false
		m.run(20 * time.Second)
		m.cameras[5].modemKbps = 1000
		m.run(dipDuration)
		m.cameras[5].modemKbps = 3000
		m.run(timeout)
		assert.Zero(t, m.run(time.Minute)[5], "after a dip of %v", dipDuration)
	}
}

func TestLowFirstEstimateOnAnotherCarrierCausesNoLimit(t *testing.T) {
	m := newCellModel()
	m.cameras[5].isInCell, m.cameras[5].modemKbps = false, 500
	m.run(cellInterval)
	m.cameras[5].modemKbps = 3000
	assert.Zero(t, m.run(20 * time.Second)[5])
}

func TestCamerasThatCannotTakePartAreNotReported(t *testing.T) {
	for name, change := range map[string]func(*wire.AgentStatus){
		"no GPS":                 func(s *wire.AgentStatus) { s.Fix = nil },
		"old fix":                func(s *wire.AgentStatus) { s.Fix.Time = s.Fix.Time.Add(-time.Hour) },
		"malformed fix":          func(s *wire.AgentStatus) { s.Fix.Position = nil },
		"no capture rate":        func(s *wire.AgentStatus) { s.CaptureKbps = 0 },
		"capacity far in excess": func(s *wire.AgentStatus) { s.CapacityKbps = 5000 },
	} {
		status := wire.AgentStatus{CaptureKbps: captureKbps, CapacityKbps: 500, Fix: &wire.Fix{Position: media.Position{}.Append(nil)}}
		_, wasReported := newCellReport(0, 1, &status, 0)
		change(&status)
		_, isReported := newCellReport(0, 1, &status, 0)
		assert.True(t, wasReported && !isReported, name)
	}
}

func TestUrgentLimitIsAnEqualShareOfWhatWatchedLowRateVideoLeaves(t *testing.T) {
	m := newCellModel()
	m.run(10 * time.Second)
	assert.InEpsilon(t, (m.cellKbps-2*300)/(cameraCount-2), float64(m.limits[2].UrgentKbps), 0.02)
}
