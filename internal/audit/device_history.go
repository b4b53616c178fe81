package audit

import (
	"cmp"
	"context"
	"errors"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// The actions after which a camera may have another device.
const (
	ActionApproveDevice = "device.approve"
	// ActionRotateKey has no Detail only if its release kept no trace of the former device.
	ActionRotateKey = "camera.rotate"
)

const (
	deviceHistoryInterval         = time.Minute
	minDeviceHistoryRetryInterval = 50 * time.Millisecond
	maxDeviceHistoryRetryInterval = 2 * time.Second
)

func (e Event) changesDevice() bool {
	return e.Action == ActionApproveDevice || e.Action == ActionRotateKey
}

// deviceHistory is what the log shows about the replaced devices of one camera.
type deviceHistory struct {
	_                        struct{} `cbor:",toarray"`
	ApprovedAt, SharedKeyEnd media.Timestamp
}

// deviceHistorySet has the cameras that have a history. ByCamera is nil in the answer to a caller that has Digest.
type deviceHistorySet struct {
	Digest   uint64
	ByCamera map[media.CameraID]deviceHistory
}

// DeviceHistories caches the replacements of devices in the log, which the ownership records of earlier releases lack.
// The zero value is not loaded. It is safe for concurrent use.
type DeviceHistories struct {
	loaded atomic.Pointer[deviceHistorySet]
}

// GetSharedKeyEnd returns the time before which a replaced device of camera may have captured with a valid key, or zero.
// rotatedAt is the time of the camera's last key rotation, or zero if it is unknown. Until an index node has
// answered, no replacement is ruled out.
func (h *DeviceHistories) GetSharedKeyEnd(camera media.CameraID, rotatedAt media.Timestamp) media.Timestamp {
	loaded := h.loaded.Load()
	if loaded == nil {
		return math.MaxInt64
	}
	history := loaded.ByCamera[camera]
	if rotatedAt > history.ApprovedAt {
		return min(history.SharedKeyEnd, rotatedAt)
	}
	return history.SharedKeyEnd
}

// Run follows the histories until ctx ends. The index node sends them only when they have changed.
func (h *DeviceHistories) Run(ctx context.Context, log *Log) error {
	for retryInterval := minDeviceHistoryRetryInterval; ctx.Err() == nil; {
		if h.fetchHistories(ctx, log) == nil {
			retryInterval = minDeviceHistoryRetryInterval
			_ = wait.Sleep(ctx, deviceHistoryInterval)
		} else {
			_ = wait.Sleep(ctx, retryInterval)
			retryInterval = min(2*retryInterval, maxDeviceHistoryRetryInterval)
		}
	}
	return nil
}

// fetchHistories also fails, after storing the answer, if the index node could not compare its copy with another.
func (h *DeviceHistories) fetchHistories(ctx context.Context, log *Log) error {
	var digest uint64
	if loaded := h.loaded.Load(); loaded != nil {
		digest = loaded.Digest
	}
	histories, coverage, err := log.reads.deviceHistories(ctx, Confirmed, digest)
	if err != nil || coverage.IsLocal {
		return cmp.Or(err, index.ErrNoIndexNode)
	}
	if histories.Digest != digest {
		h.loaded.Store(&histories)
	}
	compared := slices.DeleteFunc(slices.Clone(log.config.Index.ListIndexNodes()), func(node mesh.NodeID) bool {
		return slices.Contains(coverage.Unreachable, node)
	})
	if len(compared) < min(2, len(log.config.Index.ListIndexNodes())) {
		return errUncomparedCopy
	}
	return nil
}

var errUncomparedCopy = errors.New("the index node reaches no other index node")

// deviceHistoryCache holds an index node's result until the events change.
type deviceHistoryCache struct {
	mutex sync.Mutex
	// version has the database's openCount and deviceWriteCount.
	version   [2]uint64
	histories deviceHistorySet
}

func (l *Log) readDeviceHistories(ctx context.Context, knownDigest uint64) (deviceHistorySet, error) {
	cache := &l.devices
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if version := [2]uint64{l.database.openCount.Load(), l.database.deviceWriteCount.Load()}; version != cache.version {
		// The result serves every node, so one caller's timeout must not discard it.
		histories, err := l.computeDeviceHistories(context.WithoutCancel(ctx))
		if err != nil {
			return deviceHistorySet{}, err
		}
		cache.version, cache.histories = version, histories
	}
	if cache.histories.Digest == knownDigest {
		return deviceHistorySet{Digest: knownDigest}, nil
	}
	return cache.histories, nil
}

func (l *Log) computeDeviceHistories(ctx context.Context) (deviceHistorySet, error) {
	var events []Event
	for _, action := range []string{ActionApproveDevice, ActionRotateKey} {
		for event, err := range l.Search(ctx, Query{Action: action}) {
			if err != nil {
				return deviceHistorySet{}, err
			}
			events = append(events, event)
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	histories := map[media.CameraID]deviceHistory{}
	for _, event := range events {
		switch history := histories[event.Camera]; {
		case event.Action == ActionApproveDevice:
			histories[event.Camera] = deviceHistory{ApprovedAt: event.Time, SharedKeyEnd: math.MaxInt64}
		case event.Detail == "" || history.SharedKeyEnd > event.Time:
			histories[event.Camera] = deviceHistory{ApprovedAt: history.ApprovedAt, SharedKeyEnd: event.Time}
		}
	}
	hash := fnv.New64a()
	for _, camera := range slices.Sorted(maps.Keys(histories)) {
		_, _ = hash.Write(encodeIntegers(nil, uint64(camera), uint64(histories[camera].ApprovedAt), uint64(histories[camera].SharedKeyEnd)))
	}
	return deviceHistorySet{Digest: hash.Sum64() | 1, ByCamera: histories}, nil
}
