package controller

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// capacityMargin is the capacity, over its capture rate, that a camera needs to stay live through its keyframes.
	capacityMargin = 1.15
	// minBacklog keeps a brief dip in capacity, or an estimate that has only just started, from counting.
	minBacklog = 750 * time.Millisecond
	// ampleMargin is the capacity, over its capture rate, above which an unwatched camera is not reported.
	ampleMargin = 2
	// maxFixAge covers a camera that has been carried indoors.
	maxFixAge = 10 * time.Minute
)

// cellReport is what the controller knows of one connected camera with a current GPS fix.
type cellReport struct {
	_                   struct{} `cbor:",toarray"`
	Camera              media.CameraID
	Latitude, Longitude float32
	IsWatched           bool
	// HasBacklog says that more than minBacklog of footage has no durable ack.
	HasBacklog                bool
	CaptureKbps, CapacityKbps uint32
	// LacksCapacity is set by the first controller that adds the report, if a shortage is deep, or has lasted for two reports.
	LacksCapacity bool
}

// newCellReport returns false for a camera that has no part in any zone: one with no current GPS fix, with an
// agent that takes no limit, or with ample capacity and neither a viewer nor a limit.
func newCellReport(now media.Timestamp, camera media.CameraID, status *wire.AgentStatus, demand media.Demand) (cellReport, bool) {
	if status.Fix == nil || now.Sub(status.Fix.Time) > maxFixAge || status.CaptureKbps == 0 || status.CapacityKbps == 0 {
		return cellReport{}, false
	}
	position, err := media.ParsePosition(status.Fix.Position)
	report := cellReport{
		Camera:       camera,
		Latitude:     float32(position.Latitude),
		Longitude:    float32(position.Longitude),
		IsWatched:    demand.Has(media.DemandWatched),
		HasBacklog:   8*status.BacklogBytes > uint64(status.CaptureKbps)*uint64(minBacklog.Milliseconds()),
		CaptureKbps:  status.CaptureKbps,
		CapacityKbps: status.CapacityKbps,
	}
	hasAmpleCapacity := status.CapacityKbps/ampleMargin > status.CaptureKbps
	return report, err == nil && (report.IsWatched || status.RateLimitKbps > 0 || !hasAmpleCapacity)
}

func (r *cellReport) position() media.Position {
	return media.Position{Latitude: float64(r.Latitude), Longitude: float64(r.Longitude)}
}

func (r *cellReport) capacity() float64 { return float64(r.CapacityKbps) }

func (r *cellReport) requiredCapacity() float64 { return capacityMargin * float64(r.CaptureKbps) }

func (r *cellReport) isBelowCaptureRate() bool { return r.HasBacklog && r.CapacityKbps < r.CaptureKbps }

// isNear compares latitudes first, which rules out most of a fleet without trigonometry.
func (r *cellReport) isNear(center media.Position) bool {
	position := r.position()
	return math.Abs(position.Latitude-center.Latitude)*media.MetersPerDegree <= zoneRadius && center.DistanceTo(position) <= zoneRadius
}
