package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// newOnDemandFixture returns a fixture whose unwatched camera has three modems and the on_demand policy. It has not started.
func newOnDemandFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.delays = append(f.delays, 40*time.Millisecond)
	f.owner.Demand, f.owner.Addresses = 0, []string{"a:1", "b:1", "c:1"}
	f.owner.Directive.Policy = wire.UploadPolicy{IsOnDemand: true, UploadWithin: 24 * time.Hour}
	return f
}

func (f *fixture) startIdleRun() {
	f.t.Helper()
	f.startRun()
	f.advanceTime(5 * time.Second)
	require.True(f.t, f.getUpload().IsIdle)
}

func (f *fixture) setModems(configs ...bond.ModemConfig) {
	f.config.Modems = nil
	for _, config := range configs {
		f.config.Modems = append(f.config.Modems, bond.NewModem(config))
	}
}

// getUpload returns what the owner knows.
func (f *fixture) getUpload() *wire.UploadStatus {
	f.t.Helper()
	require.NotNil(f.t, f.owner.Status.Agent.Upload)
	return f.owner.Status.Agent.Upload
}

func (f *fixture) setDemand(demand media.Demand) {
	f.owner.Demand = demand
	f.owner.ReviewCamera()
}

// requestFrames adds a request for the capture times of the frames [first, end).
func (f *fixture) requestFrames(id uint32, first, end int) {
	f.owner.Directive.Requests = append(slices.Clone(f.owner.Directive.Requests), wire.FootageRequest{
		ID: id, Start: f.owner.ToClusterTime(f.frames[first].capturedAt), End: f.owner.ToClusterTime(f.frames[end].capturedAt),
	})
	f.owner.ReviewCamera()
}

// advanceUntil returns how long it took for isMet to return true.
func (f *fixture) advanceUntil(timeout time.Duration, isMet func() bool) time.Duration {
	f.t.Helper()
	start := f.now
	for !isMet() {
		require.Less(f.t, f.now.Sub(start), timeout, "the condition is still not met")
		f.advanceTime(stepInterval)
	}
	return f.now.Sub(start)
}

// countReceived returns how many of the frames [first, end) the owner has.
func (f *fixture) countReceived(first, end int) (count int) {
	for _, frame := range f.frames[first:end] {
		if frame.received != nil {
			count++
		}
	}
	return count
}

func (f *fixture) isLive() bool {
	return slices.ContainsFunc(f.frames[max(len(f.frames)-5, 0):], func(frame capturedFrame) bool { return frame.liveAt != 0 })
}

// measurePathBytes returns each path's bytes during run, in both directions and with headers.
func (f *fixture) measurePathBytes(run func()) []int {
	before := f.core.report.usage
	run()
	totals := make([]int, len(f.delays))
	for path := range totals {
		after := f.core.report.usage[path]
		totals[path] = int(after.SentBytes + after.ReceivedBytes - before[path].SentBytes - before[path].ReceivedBytes)
	}
	return totals
}

func (f *fixture) captureAlert() {
	marker := media.Marker{Kind: media.MarkerAlert}
	_, err := f.core.Capture(f.now, Sample{Track: media.TrackEvent, Keyframe: true, Captured: f.now, Payload: marker.Encode()})
	require.NoError(f.t, err)
}

// driveFor advances the time with a GPS fix each second, and returns the highest age of the owner's position.
func (f *fixture) driveFor(seconds int) (maxAge time.Duration) {
	for range seconds {
		_, err := f.core.Capture(f.now, Sample{Track: media.TrackPosition, Captured: f.now, Payload: media.Position{Latitude: 39}.Append(nil)})
		require.NoError(f.t, err)
		f.pollCore(make([]byte, MaxDatagramSize))
		for range 10 {
			f.advanceTime(100 * time.Millisecond)
			maxAge = max(maxAge, f.owner.ToClusterTime(f.now).Sub(f.owner.Status.PositionTime))
		}
	}
	return maxAge
}
