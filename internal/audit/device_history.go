package audit

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// The actions after which a camera may have another device.
const (
	ActionApproveDevice = "device.approve"
	// ActionRotateKey has no Detail only if its release kept no trace of the former device.
	ActionRotateKey = "camera.rotate"
)

const deviceHistoryInterval = time.Minute

// deviceHistory is what the log shows about the replaced devices of one camera.
type deviceHistory struct{ approvedAt, sharedKeyEnd media.Timestamp }

// DeviceHistories caches the replacements of devices in a Log, which the ownership records of earlier releases lack.
// The zero value is empty. It is safe for concurrent use.
type DeviceHistories struct{ byCamera sync.Map }

// GetSharedKeyEnd returns the time before which a replaced device of camera may have captured with a valid key, or zero.
// rotatedAt is the time of the camera's last key rotation, or zero if it is unknown.
func (h *DeviceHistories) GetSharedKeyEnd(camera media.CameraID, rotatedAt media.Timestamp) media.Timestamp {
	value, _ := h.byCamera.Load(camera)
	history, _ := value.(deviceHistory)
	if rotatedAt > history.approvedAt {
		return min(history.sharedKeyEnd, rotatedAt)
	}
	return history.sharedKeyEnd
}

// Run reloads h from log until ctx ends. Events arrive later during a refill, and from nodes of an earlier release.
func (h *DeviceHistories) Run(ctx context.Context, log *Log) error {
	for isCaughtUp := false; ; {
		interval := deviceHistoryInterval
		if h.loadEvents(ctx, log) != nil || !isCaughtUp {
			interval = catchUpTimeout
		}
		if wait.Sleep(ctx, interval) != nil {
			return nil
		}
		_, err := log.WaitUntilCaughtUp(ctx)
		isCaughtUp = err == nil
	}
}

func (h *DeviceHistories) loadEvents(ctx context.Context, log *Log) error {
	var events []Event
	for _, action := range []string{ActionApproveDevice, ActionRotateKey} {
		for event, err := range log.Search(ctx, Query{Action: action}) {
			if err != nil {
				return err
			}
			events = append(events, event)
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	histories := map[media.CameraID]deviceHistory{}
	for _, event := range events {
		switch history := histories[event.Camera]; {
		case event.Action == ActionApproveDevice:
			histories[event.Camera] = deviceHistory{event.Time, math.MaxInt64}
		case event.Detail == "" || history.sharedKeyEnd > event.Time:
			histories[event.Camera] = deviceHistory{history.approvedAt, event.Time}
		}
	}
	for camera, history := range histories {
		h.byCamera.Store(camera, history)
	}
	return nil
}
