package recording

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

var storageSeedCount = flag.Uint64("storage-seeds", 6, "number of seeds of the storage fault model")

const (
	storageRoundCount = 4
	// retentionTolerance covers the margins that retention and repair add to a period or a hold.
	retentionTolerance = store.MaxFrameInterval + time.Second
)

// storageFault is the fault of one node during one round.
type storageFault string

const (
	faultNone        storageFault = "none"
	faultFailedDisk  storageFault = "failed disk"
	faultFullDisk    storageFault = "full disk"
	faultReadErrors  storageFault = "read errors"
	faultStopped     storageFault = "stopped node"
	faultStalledDisk storageFault = "stalled disk"
)

// stallErrno is the value of storageModel.writeErrors that blocks reads and writes until it is reset.
const stallErrno = syscall.ETIMEDOUT

// modelHold is a hold whose Start is the time of its keyframe.
type modelHold struct {
	retention.Hold
	// lookback is how much earlier footage it may keep. If its keyframe has expired, it starts at the last stored one.
	lookback time.Duration
}

// storageModel records camera 1 on pairs of nodes, and changes holds and retention while one node has a fault and
// the same or another node drains. The seed fixes the actions. Repair and retention run concurrently with them.
type storageModel struct {
	t       *testing.T
	random  *rand.Rand
	clock   *virtualClock
	cluster *testCluster
	// members has the indexes of the nodes that have not been removed.
	members []int
	// faultyIndex and drainingIndex are -1 if there is no such node.
	faultyIndex, drainingIndex int
	fault                      storageFault
	faults                     []storageFault
	stallCount                 int
	// writeErrors has, by node index, the syscall.Errno of each write, or 0.
	writeErrors []*atomic.Uintptr

	now    media.Timestamp
	period time.Duration
	holds  []modelHold
	frames []media.Frame
	// required has the frames that have never been expired and outside all holds.
	required []media.Frame
}

func TestStorageFaultsAndDrainsLoseNoRetainedFrame(t *testing.T) {
	t.Parallel()
	runStorageModel(t, faultNone, faultFailedDisk, faultFailedDisk, faultFullDisk, faultFullDisk, faultReadErrors, faultReadErrors, faultStopped)
}

func TestStalledDisksAndDrainsLoseNoRetainedFrame(t *testing.T) {
	t.Parallel()
	runStorageModel(t, faultStalledDisk)
}

func runStorageModel(t *testing.T, faults ...storageFault) {
	t.Helper()
	for seed := range *storageSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newStorageModel(t, seed)
			m.faults = faults
			defer m.logStatusOnFailure()
			m.setRetention()
			for range storageRoundCount {
				m.runRound()
			}
		})
	}
}

func newStorageModel(t *testing.T, seed uint64) *storageModel {
	m := &storageModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: storetest.NewStream(1).Start, faultyIndex: -1, drainingIndex: -1}
	m.clock = newVirtualClock(m.now)
	config := Config{ReadClocks: m.clock.readClocks, RepairDelay: 100 * time.Millisecond}
	m.cluster = startCluster(t, 3+int(seed%3), config, func(config *store.Config) {
		m.members, m.writeErrors = append(m.members, len(m.members)), append(m.writeErrors, new(atomic.Uintptr))
		config.FS, config.StallTimeout = m.newDisk(len(m.members)-1), time.Hour
	})
	m.clock.cluster = m.cluster
	t.Cleanup(func() {
		for _, writeError := range m.writeErrors {
			writeError.Store(0)
		}
	})
	return m
}

func (m *storageModel) logStatusOnFailure() {
	for index, node := range m.cluster.nodes {
		if m.t.Failed() && node.stop != nil {
			m.t.Logf("node index %d has status %+v and catalog %+v", index, node.Status(), node.GetView().Catalog)
		}
	}
}

// newDisk returns an empty disk that applies writeErrors[index] outside the index directory. ENOSPC permits removals.
func (m *storageModel) newDisk(index int) vfs.FS {
	writeError := m.writeErrors[index]
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		errno := syscall.Errno(writeError.Load())
		for ; errno == stallErrno; errno = syscall.Errno(writeError.Load()) {
			time.Sleep(10 * time.Millisecond)
		}
		if errno == 0 || op.Kind.ReadOrWrite() != errorfs.OpIsWrite || strings.Contains(op.Path, "/index") ||
			errno == syscall.ENOSPC && op.Kind != errorfs.OpFileWrite && op.Kind != errorfs.OpFileWriteAt {
			return nil
		}
		return errno
	}))
}

func (m *storageModel) runRound() {
	m.recordFrames()
	m.addHold()
	m.recordFrames()
	m.cluster.waitForRepair()
	changes := []func(){m.recordFrames, m.addHold, m.releaseHold, m.setRetention, m.skipTime}
	actions := []func(){m.startFault, m.startDrain, m.skipTime, changes[m.random.IntN(len(changes))], changes[m.random.IntN(len(changes))]}
	m.random.Shuffle(len(actions), func(i, j int) { actions[i], actions[j] = actions[j], actions[i] })
	for _, action := range actions {
		action()
		m.checkReplay()
	}
	if m.drainingIndex >= 0 {
		m.finishDrain()
	}
	m.cluster.waitForRepair()
	m.checkCopies(m.required)
	m.endFault()
	m.cluster.waitForRepair()
	m.checkCopies(m.required)
	m.checkDeletion()
	m.checkReplay()
}

func (m *storageModel) isAffected(index int) bool {
	return index == m.faultyIndex || index == m.drainingIndex
}

// drawHealthyIndexes returns, in random order, the members that neither have a fault nor drain.
func (m *storageModel) drawHealthyIndexes() []int {
	indexes := slices.DeleteFunc(slices.Clone(m.members), m.isAffected)
	m.random.Shuffle(len(indexes), func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })
	return indexes
}

func (m *storageModel) drawHealthyNode() *testNode { return m.cluster.nodes[m.drawHealthyIndexes()[0]] }

// drawTarget returns a node for a fault or a drain, so that two nodes stay healthy. affectedIndex is the other target, or -1.
func (m *storageModel) drawTarget(affectedIndex int) int {
	healthy := m.drawHealthyIndexes()
	if affectedIndex >= 0 && (len(healthy) == 2 || m.random.IntN(2) == 0) {
		return affectedIndex
	}
	return healthy[0]
}

func (m *storageModel) advanceTime(duration time.Duration) {
	m.now = m.now.Add(duration)
	m.clock.advanceTime(duration, 0)
	m.updateRequired()
}

func (m *storageModel) skipTime() {
	duration := time.Duration(1+m.random.IntN(90)) * time.Minute
	m.t.Logf("skip %v", duration)
	m.advanceTime(duration)
}

func (m *storageModel) recordFrames() {
	start, count, indexes := len(m.frames), storetest.GOPLength*(1+m.random.IntN(12)), m.drawHealthyIndexes()[:2]
	m.t.Logf("record frames [%d, %d) on node indexes %v", start, start+count, indexes)
	stream := storetest.NewStream(1)
	stream.Start = m.now.Add(-time.Duration(start) * storetest.FrameInterval)
	frames := stream.Frames(start, start+count)
	m.advanceTime(time.Duration(count) * storetest.FrameInterval)
	m.cluster.storeFrames(frames, indexes...)
	m.frames, m.required = append(m.frames, frames...), append(m.required, frames...)
}

func (m *storageModel) setRetention() {
	m.period = time.Duration(1+m.random.IntN(4)) * 20 * time.Minute
	m.t.Logf("set the period to %v", m.period)
	require.NoError(m.t, m.drawHealthyNode().SetRetention(m.t.Context(), retention.Rule{Group: "odd", Period: m.period}))
	m.updateRequired()
}

// addHold prefers recent frames, which have not expired.
func (m *storageModel) addHold() {
	index, duration := len(m.frames)-1-m.random.IntN(min(len(m.frames), 150)), time.Duration(1+m.random.IntN(4000))*time.Millisecond
	m.t.Logf("hold %v from frame %d", duration, index)
	start := m.frames[index].CaptureTime
	hold, err := m.drawHealthyNode().AddHold(m.t.Context(),
		retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: media.TimeRange{Start: start, End: start.Add(duration)}})
	require.NoError(m.t, err)
	added := modelHold{Hold: hold}
	added.Start = m.frames[index-index%storetest.GOPLength].CaptureTime
	for _, neededTime := range []media.Timestamp{added.Start, start} {
		if !slices.ContainsFunc(m.required, func(frame media.Frame) bool { return frame.CaptureTime == neededTime }) {
			added.lookback = store.MaxGOPDuration
		}
	}
	m.holds = append(m.holds, added)
}

func (m *storageModel) releaseHold() {
	if len(m.holds) > 1 {
		m.t.Log("release the oldest hold")
		require.NoError(m.t, m.drawHealthyNode().ReleaseHold(m.t.Context(), m.holds[0].ID))
		m.holds = m.holds[1:]
		m.updateRequired()
	}
}

func (m *storageModel) updateRequired() {
	m.required = slices.DeleteFunc(m.required, func(frame media.Frame) bool {
		isHeldBy := func(hold modelHold) bool { return hold.Contains(frame.CaptureTime) }
		return m.now.Sub(frame.CaptureTime) >= m.period-retentionTolerance && !slices.ContainsFunc(m.holds, isHeldBy)
	})
}

// isOverdue reports whether frame must have been deleted.
func (m *storageModel) isOverdue(frame media.Frame) bool {
	isNear := func(hold modelHold) bool {
		return media.TimeRange{Start: hold.Start.Add(-hold.lookback - retentionTolerance), End: hold.End.Add(retentionTolerance)}.Contains(frame.CaptureTime)
	}
	return m.now.Sub(frame.CaptureTime) > m.period+store.DefaultSegmentDuration+retentionTolerance && !slices.ContainsFunc(m.holds, isNear)
}

func (m *storageModel) startFault() {
	if m.fault = m.faults[m.random.IntN(len(m.faults))]; m.fault == faultNone {
		return
	}
	m.faultyIndex = m.drawTarget(m.drainingIndex)
	m.t.Logf("fault %q on node index %d", m.fault, m.faultyIndex)
	switch m.fault {
	case faultFailedDisk:
		m.failWrites(m.faultyIndex, syscall.EROFS)
	case faultFullDisk:
		m.failWrites(m.faultyIndex, syscall.ENOSPC)
	case faultReadErrors:
		m.failSegmentReads()
	case faultStalledDisk:
		m.restartWithStallTimeout(m.faultyIndex, time.Second)
		m.writeErrors[m.faultyIndex].Store(uintptr(stallErrno))
		local := m.cluster.nodes[m.faultyIndex].config.Store
		m.cluster.waitUntil("the disk is stalled", func() bool {
			_ = local.Append(storetest.NewStream(9).Frame(len(m.frames)+m.stallCount), 1) // Its commit blocks.
			return local.Disks()[0].Stalled
		})
		m.stallCount++
	default:
		m.cluster.stopNode(m.faultyIndex)
	}
}

// restartWithStallTimeout lets only the faulty node have a timeout that a busy machine could reach.
func (m *storageModel) restartWithStallTimeout(index int, timeout time.Duration) {
	node := m.cluster.nodes[index]
	m.cluster.stopNode(index)
	node.storeConfig.StallTimeout = timeout
	m.cluster.restartNode(index, node.storeConfig.FS)
}

func (m *storageModel) failWrites(index int, errno syscall.Errno) {
	m.writeErrors[index].Store(uintptr(errno))
	local := m.cluster.nodes[index].config.Store
	m.cluster.waitUntil("the disk is unwritable", func() bool {
		_ = local.Append(storetest.NewStream(9).Frame(0), 1) // The store detects the fault at a commit.
		local.Commit()
		return local.Health() != store.Health{}
	})
}

// failSegmentReads makes the present segments of the faulty node give EIO, and reads each frame as scrubbing would.
func (m *storageModel) failSegmentReads() {
	var isFailing atomic.Bool
	node := m.cluster.nodes[m.faultyIndex]
	m.cluster.stopNode(m.faultyIndex)
	paths := storetest.ListFiles(m.t, node.storeConfig.FS, "/data", ".segment")
	m.cluster.restartNode(m.faultyIndex, errorfs.Wrap(node.storeConfig.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileReadAt && slices.Contains(paths, op.Path) {
			return syscall.EIO
		}
		return nil
	})))
	isFailing.Store(true)
	for _, frame := range m.frames {
		sequences := media.SequenceRange{Start: frame.Sequence, End: frame.Sequence + 1}
		_ = node.config.Store.ReadFrames(m.t.Context(), 1, sequences, store.PriorityReplay, func(media.Frame) error { return nil })
	}
}

// endFault lets the faulty node return with its footage or with an empty disk.
func (m *storageModel) endFault() {
	index := m.faultyIndex
	if m.faultyIndex = -1; !slices.Contains(m.members, index) {
		return
	}
	node, isReplaced := m.cluster.nodes[index], m.fault == faultReadErrors || m.random.IntN(3) == 0
	m.t.Logf("end the fault, with an empty disk: %t", isReplaced)
	m.resetDisk(index)
	switch {
	case isReplaced:
		if node.stop != nil {
			m.cluster.stopNode(index)
		}
		m.cluster.restartNode(index, m.newDisk(index))
	case node.stop == nil:
		m.cluster.restartNode(index, node.storeConfig.FS)
	}
	m.waitUntilWritable(index)
}

func (m *storageModel) resetDisk(index int) {
	if syscall.Errno(m.writeErrors[index].Swap(0)) == stallErrno {
		m.waitUntilWritable(index)
		m.checkReplay()
		m.restartWithStallTimeout(index, time.Hour)
	}
}

func (m *storageModel) waitUntilWritable(index int) {
	m.cluster.waitUntil("the disk is writable", func() bool { return m.cluster.nodes[index].config.Store.Health() == store.Health{} })
}

// startDrain begins each drain while the disks of all healthy nodes are full, so that a premature report of the
// evacuation does not depend on the speed of repair.
func (m *storageModel) startDrain() {
	if m.random.IntN(4) == 0 {
		return
	}
	m.drainingIndex = m.drawTarget(m.faultyIndex)
	m.t.Logf("drain node index %d", m.drainingIndex)
	healthy := slices.DeleteFunc(slices.Clone(m.members), m.isAffected)
	for _, index := range healthy {
		m.failWrites(index, syscall.ENOSPC)
	}
	m.cluster.drainNode(m.drainingIndex)
	isEvacuated := false
	m.cluster.waitForStatus(func(status repair.Status) bool {
		node := getNodeStatus(status, m.drainingIndex)
		isEvacuated = isEvacuated || node.Evacuated
		return node.EvacuationBlocker != repair.BlockerComparison
	})
	if isEvacuated && m.cluster.nodes[m.drainingIndex].stop != nil {
		m.checkCopies(m.listRequiredFramesOn(m.drainingIndex))
	}
	for _, index := range healthy {
		m.writeErrors[index].Store(0)
		m.waitUntilWritable(index)
	}
}

func (m *storageModel) listRequiredFramesOn(index int) []media.Frame {
	stored := m.cluster.nodes[index].config.Store.Sequences(1)
	return slices.DeleteFunc(slices.Clone(m.required), func(frame media.Frame) bool { return !stored.Contains(frame.Sequence) })
}

// retainsFormerlyExpiredFrame reports whether a later hold or period covers a frame that had expired. Such a frame can
// have one copy, so a single fault can block an evacuation.
func (m *storageModel) retainsFormerlyExpiredFrame() bool {
	return slices.ContainsFunc(m.frames, func(frame media.Frame) bool {
		isHeldBy := func(hold modelHold) bool {
			return media.TimeRange{Start: hold.Start.Add(-hold.lookback), End: hold.End}.Contains(frame.CaptureTime)
		}
		return (m.now.Sub(frame.CaptureTime) < m.period || slices.ContainsFunc(m.holds, isHeldBy)) &&
			!slices.ContainsFunc(m.required, func(required media.Frame) bool { return required.Sequence == frame.Sequence })
	})
}

// finishDrain waits for the evacuation, and then removes the node or returns it to service.
func (m *storageModel) finishDrain() {
	index, id := m.drainingIndex, control.NodeID(m.drainingIndex+1)
	mayHoldLastCopy := index == m.faultyIndex && m.fault != faultFullDisk && m.retainsFormerlyExpiredFrame()
	m.cluster.waitForStatus(func(status repair.Status) bool {
		node := getNodeStatus(status, index)
		return node.Evacuated || mayHoldLastCopy && node.IsEvacuationStuck && status.RepairComplete
	})
	m.checkCopies(m.required)
	if len(m.members) > 3 && m.random.IntN(2) == 0 {
		m.t.Logf("remove node index %d", index)
		node := m.drawHealthyNode()
		deletion, err := node.CheckNodeRemoval(m.t.Context(), id, mayHoldLastCopy && !getNodeStatus(node.Status(), index).Evacuated)
		require.NoError(m.t, err, "removal of an evacuated node: %+v", deletion)
		m.cluster.commitOps(control.NodeSchema.DeleteOp(id.String()))
		m.members = slices.DeleteFunc(m.members, func(member int) bool { return member == index })
		if m.resetDisk(index); m.cluster.nodes[index].stop != nil {
			m.cluster.stopNode(index)
		}
	} else {
		m.cluster.control.PutNode(control.NodeInfo{ID: id})
	}
	m.drainingIndex = -1
}

// checkCopies requires two copies of each of frames on readable disks of nodes that do not drain.
func (m *storageModel) checkCopies(frames []media.Frame) {
	m.t.Helper()
	stored := map[int]media.SequenceSet{}
	for _, index := range m.members {
		if index == m.drainingIndex || index == m.faultyIndex && (m.fault == faultFailedDisk || m.fault == faultStopped) {
			continue
		}
		var sequences media.SequenceSet
		local := m.cluster.nodes[index].config.Store
		for _, listed := range local.Sequences(1) {
			// A frame that fails its read is not added.
			_ = local.ReadFrames(m.t.Context(), 1, listed, store.PriorityReplay, func(frame media.Frame) error {
				sequences.AddSequence(frame.Sequence)
				return nil
			})
		}
		stored[index] = sequences
	}
	for _, frame := range frames {
		copyCount := 0
		for _, sequences := range stored {
			if sequences.Contains(frame.Sequence) {
				copyCount++
			}
		}
		require.GreaterOrEqual(m.t, copyCount, 2, "copies of sequence %d in %v", frame.Sequence, stored)
	}
}

// checkReplay requires that a replay without an error has each required frame. An error is retryable.
func (m *storageModel) checkReplay() {
	m.t.Helper()
	node, replayed := m.drawHealthyNode(), map[media.Sequence]media.Frame{}
	m.cluster.waitUntil("a replay succeeds", func() bool {
		clear(replayed)
		for item, err := range node.Replay(m.t.Context(), 1, media.TimeRange{Start: m.frames[0].CaptureTime, End: m.now}) {
			if err != nil {
				m.t.Logf("replay: %v", err)
				return false
			}
			if item.Gap == nil {
				replayed[item.Frame.Sequence] = item.Frame
			}
		}
		return true
	})
	for _, frame := range m.required {
		require.Equal(m.t, frame, replayed[frame.Sequence], "replay through node %d", node.self)
	}
}

// checkDeletion requires that every member deletes the frames that nothing retains.
func (m *storageModel) checkDeletion() {
	m.t.Helper()
	for _, index := range m.members {
		m.cluster.waitUntil(fmt.Sprintf("node index %d has deleted its expired frames", index), func() bool {
			stored := m.cluster.nodes[index].config.Store.Sequences(1)
			return !slices.ContainsFunc(m.frames, func(frame media.Frame) bool {
				return stored.Contains(frame.Sequence) && m.isOverdue(frame)
			})
		})
	}
}
