package sim

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/store"
)

const (
	drainPollInterval  = 20 * time.Millisecond
	repairPollInterval = time.Second
)

// countUnacknowledgedFrames returns the number of frames for which the drain waits.
func (r *run) countUnacknowledgedFrames() (count int64) {
	for _, recorder := range r.recorders {
		if recorder.revokeTime == media.Never {
			count += recorder.unacknowledgedCount.Load()
		}
	}
	return count
}

// isDrained reports whether every event has ended and every frame has been captured and
// acknowledged. An event loop that runs late is still capturing after the scheduled end.
func (r *run) isDrained() bool {
	isCapturing := func(recorder *deviceRecorder) bool { return !recorder.emulated.HasCaptureEnded() }
	return !slices.ContainsFunc(r.recorders, isCapturing) && r.countUnacknowledgedFrames() == 0 && r.pendingActionCount.Load() == 0
}

// waitForRepair counts the copies of every frame, and repeats that while an acknowledged frame has
// fewer than two and the drain has time left. The cluster's status only says when to count again.
func (r *localRun) waitForRepair(ctx context.Context) error {
	indexes := map[media.CameraID]*history.FrameIndex{}
	for _, camera := range r.history.Cameras {
		indexes[camera.ID] = history.NewFrameIndex(camera)
	}
	if r.archive != nil {
		r.waitForEviction(ctx)
	}
	for {
		r.history.End = r.clock.now()
		underReplicatedCount, err := r.countCopies(ctx, indexes)
		if err != nil || underReplicatedCount == 0 || r.history.End >= r.plan.DrainEnd {
			return err
		}
		r.printProgress("repair: waiting for a second copy of %d frames", underReplicatedCount)
		r.clock.waitUntil(ctx, min(r.history.End.Add(repairPollInterval), r.plan.DrainEnd))
		r.clock.pollUntil(ctx, r.plan.DrainEnd, repairPollInterval, func() bool { return r.isRepairComplete(ctx) })
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

func (r *localRun) isRepairComplete(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := r.api.GetStatus(ctx)
	return err == nil && status.Storage.RepairComplete
}

// countCopies sets each frame's CopyCount from the segment files of the running nodes, and IsArchived from the bucket.
func (r *localRun) countCopies(ctx context.Context, indexes map[media.CameraID]*history.FrameIndex) (underReplicatedCount int, err error) {
	var nodes []*localNode
	for _, index := range r.listRunningNodes(ctx) {
		nodes = append(nodes, r.processes[index])
	}
	holdings, err := scanNodes(nodes, indexes)
	if err != nil {
		return 0, err
	}
	var archived map[media.CameraID]media.SequenceSet
	if r.archive != nil { // The bucket is read last, since frames move to it.
		if archived, err = scanIntactFrames(indexes, func(visit func(media.Frame)) error { return r.archive.scanFrames(ctx, visit) }); err != nil {
			return 0, err
		}
	}
	sets := make([]media.SequenceSet, len(nodes))
	for _, camera := range r.history.Cameras {
		for i, holding := range holdings {
			sets[i] = holding[camera.ID]
		}
		for _, device := range camera.Devices {
			for _, frames := range device.Series {
				underReplicatedCount += setCopyCounts(frames, sets, archived[camera.ID])
			}
		}
	}
	return underReplicatedCount, nil
}

// recordHoldings reads, on all nodes, the cameras for which a timeline denied footage.
func (r *localRun) recordHoldings() error {
	indexes := map[media.CameraID]*history.FrameIndex{}
	for _, camera := range r.history.Cameras {
		if camera.HasDeniedFootage() {
			indexes[camera.ID] = history.NewFrameIndex(camera)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	started := slices.DeleteFunc(slices.Clone(r.processes), func(n *localNode) bool { return !n.hasStarted() })
	holdings, err := scanNodes(started, indexes)
	for i, holding := range holdings {
		for _, camera := range r.history.Cameras {
			if sequences := holding[camera.ID]; len(sequences) > 0 {
				camera.Holdings = append(camera.Holdings, history.Holding{Node: started[i].index, Sequences: sequences})
			}
		}
	}
	return err
}

// scanNodes returns, for each of nodes, the intact frames in its segment files.
func scanNodes(nodes []*localNode, indexes map[media.CameraID]*history.FrameIndex) ([]map[media.CameraID]media.SequenceSet, error) {
	holdings := make([]map[media.CameraID]media.SequenceSet, len(nodes))
	var group errgroup.Group
	for i, n := range nodes {
		group.Go(func() (err error) {
			holdings[i], err = scanIntactFrames(indexes, func(visit func(media.Frame)) error {
				return store.ScanFrames(vfs.Default, n.DataDirectories, visit)
			})
			return err
		})
	}
	return holdings, group.Wait()
}

// scanIntactFrames returns the sequences under which scan finds the bytes that were captured.
func scanIntactFrames(
	indexes map[media.CameraID]*history.FrameIndex, scan func(visit func(media.Frame)) error,
) (map[media.CameraID]media.SequenceSet, error) {
	holding := map[media.CameraID]media.SequenceSet{}
	err := scan(func(stored media.Frame) {
		index := indexes[stored.Camera]
		if index == nil {
			return
		}
		if frame, _ := index.Find(stored.Sequence, history.HashPayload(stored.Payload), stored.IsKeyframe()); frame != nil {
			set := holding[stored.Camera]
			set.AddSequence(stored.Sequence)
			holding[stored.Camera] = set
		}
	})
	return holding, err
}

func setCopyCounts(frames []history.Frame, setsByNode []media.SequenceSet, archived media.SequenceSet) (underReplicatedCount int) {
	for i := range frames {
		frame := &frames[i]
		frame.CopyCount, frame.IsArchived = 0, archived.Contains(frame.Sequence)
		for _, set := range setsByNode {
			if set.Contains(frame.Sequence) {
				frame.CopyCount++
			}
		}
		if frame.IsUnderReplicated() {
			underReplicatedCount++
		}
	}
	return underReplicatedCount
}
