package controller

import "example.com/fieldcam/internal/media"

// maxCaptureKbps bounds the weight of a camera that reports a false capture rate.
const maxCaptureKbps = 20_000

// GetCaptureKbps returns the rate that the camera reports, within plausible limits.
func (c *Camera) GetCaptureKbps() uint32 { return min(c.Status.CaptureKbps, maxCaptureKbps) }

// load is the traffic of one scope during one Interval.
type load struct {
	TotalKbps uint32 `cbor:"11,keyasint,omitempty"`
	// LimitedKbps is the part that wire.RateLimit.Kbps governs, and UrgentKbps the part that its UrgentKbps does.
	LimitedKbps uint32 `cbor:"12,keyasint,omitempty"`
	UrgentKbps  uint32 `cbor:"13,keyasint,omitempty"`
	// LimitedCount and UrgentCount are the cameras whose main video is sent under each.
	LimitedCount uint32 `cbor:"14,keyasint,omitempty"`
	UrgentCount  uint32 `cbor:"15,keyasint,omitempty"`
	// ReducibleKbps is what watched cameras would save at their low rate, and ReducedKbps what they do save.
	ReducibleKbps uint32 `cbor:"16,keyasint,omitempty"`
	ReducedKbps   uint32 `cbor:"17,keyasint,omitempty"`
	CameraCount   uint32 `cbor:"18,keyasint,omitempty"`
	// WatchedKbps is what the watched cameras with no path outside the scope capture.
	WatchedKbps uint32 `cbor:"20,keyasint,omitempty"`
	// CaptureKbps is what all cameras capture.
	CaptureKbps uint32 `cbor:"25,keyasint,omitempty"`
	// ShortCount is the number of cameras whose paths carry less than their live video, or that have none outside the scope.
	ShortCount uint32 `cbor:"19,keyasint,omitempty"`
}

func (l *load) addCamera(scope Scope, owner viewpoint, camera *Camera) {
	status, isWatched := &camera.Status, camera.Demand.Has(media.DemandWatched)
	var totalBytes, governedBytes, pathCount int
	for index := range camera.Paths {
		if path := &camera.Paths[index]; owner.carries(scope, camera, path) {
			pathCount++
			totalBytes += path.LinkBytes
			if governedBytes += path.BackfillBytes; !isWatched {
				governedBytes += path.LiveMainBytes
			}
		}
	}
	if pathCount == 0 && !owner.includes(scope, camera) {
		return
	}
	toKbps := func(byteCount int) uint32 {
		return uint32(8 * float64(byteCount) / 1000 / max(camera.Duration, Interval/2).Seconds())
	}
	governedKbps, governedCount := &l.LimitedKbps, &l.LimitedCount
	if status.BacklogUrgent {
		governedKbps, governedCount = &l.UrgentKbps, &l.UrgentCount
	}
	l.CameraCount++
	l.CaptureKbps += camera.GetCaptureKbps()
	l.TotalKbps += toKbps(totalBytes)
	*governedKbps += toKbps(governedBytes)
	if !isWatched || status.LowRate {
		*governedCount++
	}
	if isWatched && pathCount == len(camera.Paths) {
		l.WatchedKbps += camera.GetCaptureKbps()
	}
	if status.ShortOfCapacity || pathCount == len(camera.Paths) {
		l.ShortCount++
	}
	if status.LowRate {
		l.ReducedKbps += camera.computeLowRateSaving()
	} else {
		l.ReducibleKbps += camera.computeLowRateSaving()
	}
}

// computeLowRateSaving returns zero unless the camera has low-rate video, and all of its viewers can take it.
func (c *Camera) computeLowRateSaving() (kbps uint32) {
	if c.Status.LowKbps == 0 || !c.Demand.Has(media.DemandEitherRate) || c.Demand.Has(media.DemandMainOnly) {
		return 0
	}
	captureKbps := c.GetCaptureKbps()
	return captureKbps - min(c.Status.LowKbps, captureKbps)
}

func (l *load) addLoad(other *load) {
	l.TotalKbps += other.TotalKbps
	l.LimitedKbps += other.LimitedKbps
	l.UrgentKbps += other.UrgentKbps
	l.LimitedCount += other.LimitedCount
	l.UrgentCount += other.UrgentCount
	l.ReducibleKbps += other.ReducibleKbps
	l.ReducedKbps += other.ReducedKbps
	l.CameraCount += other.CameraCount
	l.WatchedKbps += other.WatchedKbps
	l.CaptureKbps += other.CaptureKbps
	l.ShortCount += other.ShortCount
}
