package recording

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

var modelSeedCount = flag.Uint64("model-seeds", 6, "number of seeds of the evidence model")

const (
	modelActionCount = 30
	gpsRollover      = 1024 * 7 * 24 * time.Hour
	// modelTolerance covers the error of a measured capture time and the borders of a gap.
	modelTolerance = 300 * time.Millisecond
)

var modelGroups = []string{"patrol", "traffic", "archive"}

// modelFrame is the truth about one captured frame.
type modelFrame struct {
	// groups has every group that the camera has been in since the capture.
	groups []string
	// hasClusterTime is set if its run had reached the cluster when it ended.
	hasClusterTime bool
	// stored is nil until the frame arrives.
	stored  *media.Frame
	arrival media.Timestamp
	// MayBeDeleted is set once the frame has been expired and in no hold.
	mayBeDeleted bool
}

// model applies random actions to a device and a cluster, and keeps its own account of what they allow.
type model struct {
	t       *testing.T
	random  *rand.Rand
	device  *modelDevice
	cluster *testCluster
	camera  atomic.Pointer[footage.Camera]
	frames  []modelFrame
	periods map[string]time.Duration
	holds   []retention.Hold
	// isInDoubt is set from a restore or a clock step until its confirmation.
	isInDoubt bool
}

func TestEvidenceIsNeitherDeletedEarlyNorMisstated(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newModel(t, seed)
			actions := []func(){
				m.recordOnline, m.recordOnline, m.recordOffline, m.recordOffline, m.skipTime, m.skipTime, m.setRetention,
				m.moveCamera, m.addHold, m.releaseHold, m.restoreOldBackup, m.stepClusterTime, m.restartNodes,
			}
			m.setRetention()
			for range modelActionCount {
				selectRandom(m, actions)()
				m.checkOracle()
			}
			m.checkLossesAfterUpload()
		})
	}
}

func selectRandom[T any](m *model, choices []T) T { return choices[m.random.IntN(len(choices))] }

func newModel(t *testing.T, seed uint64) *model {
	origin := media.NewTimestamp(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC))
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), device: newModelDevice(t, seed, origin), periods: map[string]time.Duration{}}
	owner := m.device.owner
	owner.OnFrame = m.storeFrame
	m.camera.Store(&footage.Camera{Group: modelGroups[0], CreatedAt: origin, FormerGroups: map[string]media.Timestamp{}})
	m.cluster = startCluster(t, 2, Config{
		ReadClocks: m.device.clock.readClocks,
		FindCamera: func(media.CameraID) (footage.Camera, bool) { return *m.camera.Load(), true },
		GetBacklog: func(context.Context, media.CameraID) footage.Backlog {
			return footage.Backlog{ReportedAt: owner.ToClusterTime(owner.Status.Agent.SentAt), Pending: owner.Status.Agent.Pending}
		},
	}, disableCommitTimer)
	m.device.clock.cluster = m.cluster
	m.device.advanceTime(time.Minute)
	return m
}

// addCapturedFrames extends m.frames to all frames that the device has captured.
func (m *model) addCapturedFrames() {
	for len(m.frames) < len(m.device.captureTimes) {
		m.frames = append(m.frames, modelFrame{groups: []string{m.camera.Load().Group}})
	}
}

func (m *model) storeFrame(_ media.Instant, delivery media.Delivery) {
	delivery.Payload = slices.Clone(delivery.Payload)
	for _, node := range m.cluster.nodes {
		require.NoError(m.t, node.config.Store.Append(delivery.Frame, 1))
	}
	if m.addCapturedFrames(); delivery.Track == media.TrackVideo {
		if frame := &m.frames[binary.BigEndian.Uint32(delivery.Payload)]; frame.stored == nil {
			frame.stored, frame.arrival = &delivery.Frame, m.device.trueTime()
		}
	}
}

func (m *model) drawSeconds(limit int) time.Duration {
	return time.Duration(1+m.random.IntN(limit)) * time.Second
}

func (m *model) startAgent(isOnline bool) {
	wallClockError := selectRandom(m, []time.Duration{0, 0, -3 * time.Hour, 48 * time.Hour, -gpsRollover})
	m.t.Logf("%v: start the agent, online %t, wall clock error %v", m.device.trueTime(), isOnline, wallClockError)
	m.device.isOnline = isOnline
	m.device.startAgent(wallClockError)
}

func (m *model) stopAgent() {
	m.device.stopAgent()
	m.addCapturedFrames()
	m.cluster.storeFrames(nil, 0, 1)
	m.device.advanceTime(m.drawSeconds(600))
}

// recordOnline runs the agent through pauses of its source and outages that may overflow its spool.
func (m *model) recordOnline() {
	firstIndex := len(m.frames)
	m.startAgent(true)
	m.device.runAgent(10*time.Second, true)
	for range m.random.IntN(4) {
		m.device.isOnline = m.random.IntN(2) == 0
		m.device.runAgent(m.drawSeconds(45), m.random.IntN(4) != 0)
	}
	m.stopAgent()
	for i := firstIndex; i < len(m.frames); i++ {
		m.frames[i].hasClusterTime = true
	}
}

func (m *model) recordOffline() {
	m.startAgent(false)
	d := m.device
	for _, gpsError := range selectRandom(m, [][]time.Duration{nil, nil, {0}, {-gpsRollover}, {-gpsRollover, 0}, {-5 * time.Hour}}) {
		d.agent.SetGPSTime(d.now, d.trueTime().Add(gpsError))
		d.runAgent(time.Second, true)
	}
	if m.random.IntN(3) == 0 {
		d.agent.SetWallClock(d.now, d.trueTime())
	}
	d.runAgent(m.drawSeconds(25), true)
	m.stopAgent()
}

func (m *model) skipTime() { m.device.advanceTime(m.drawSeconds(3 * 3600)) }

func (m *model) restartNodes() { m.cluster.restartAll() }

func (m *model) setRetention() {
	for _, group := range modelGroups {
		m.periods[group] = time.Duration(m.random.IntN(4)) * time.Hour
		require.NoError(m.t, m.cluster.nodes[0].SetRetention(m.t.Context(), retention.Rule{Group: group, Period: m.periods[group]}))
		m.markDeletable()
	}
}

func (m *model) moveCamera() {
	camera := *m.camera.Load()
	camera.FormerGroups = maps.Clone(camera.FormerGroups)
	camera.FormerGroups[camera.Group] = m.device.trueTime()
	camera.Group = selectRandom(m, modelGroups)
	m.camera.Store(&camera)
	for i := range m.frames {
		m.frames[i].groups = append(m.frames[i].groups, camera.Group)
	}
}

func (m *model) addHold() {
	start := selectRandom(m, append(slices.Clone(m.device.captureTimes), m.device.trueTime()))
	hold, err := m.cluster.nodes[0].AddHold(m.t.Context(), retention.Hold{
		CaseNumber: "1",
		Cameras:    []media.CameraID{m.device.owner.Key.Camera},
		TimeRange:  media.TimeRange{Start: start, End: start.Add(m.drawSeconds(20))},
	})
	require.NoError(m.t, err)
	m.holds = append(m.holds, hold)
}

func (m *model) releaseHold() {
	if len(m.holds) > 1 {
		require.NoError(m.t, m.cluster.nodes[0].ReleaseHold(m.t.Context(), m.holds[0].ID))
		m.holds = m.holds[1:]
	}
}

// restoreOldBackup loses every hold. The administrator enters them again before the confirmation.
func (m *model) restoreOldBackup() {
	restore, reentry := []control.Op{control.RestoreSchema.PutOp("", control.Restore{})}, []control.Op{control.Check("none", 0)}
	for _, hold := range m.holds {
		restore, reentry = append(restore, retention.HoldSchema.DeleteOp(hold.ID)), append(reentry, retention.HoldSchema.PutOp(hold.ID, hold))
	}
	m.isInDoubt = true
	for _, ops := range [][]control.Op{restore, reentry} {
		for index := range m.cluster.nodes {
			m.cluster.stopNode(index)
		}
		_, err := m.cluster.control.Commit(m.t.Context(), ops...)
		require.NoError(m.t, err)
		for index, node := range m.cluster.nodes {
			m.cluster.restartNode(index, node.storeConfig.FS)
		}
		m.checkOracle()
	}
	m.confirmDeletion()
}

func (m *model) stepClusterTime() {
	m.isInDoubt = true
	step := selectRandom(m, []time.Duration{retention.MaxClockStep / 2, time.Hour, 1000 * time.Hour, -time.Hour})
	m.device.clock.advanceTime(0, step)
	m.cluster.deleteExpired()
	m.device.clock.advanceTime(0, -step)
	m.checkOracle()
	m.confirmDeletion()
}

func (m *model) confirmDeletion() {
	m.isInDoubt = false
	require.NoError(m.t, m.cluster.nodes[0].ResumeDeletion(m.t.Context()))
}

func (f *modelFrame) isEstimated() bool {
	return f.stored != nil && f.stored.Flags&media.FlagEstimatedTime != 0
}

func (m *model) markDeletable() {
	for i, captured := range m.device.captureTimes {
		frame, age := &m.frames[i], m.device.trueTime().Sub(captured)
		if frame.isEstimated() {
			age = m.device.trueTime().Sub(frame.arrival)
		}
		isKeptBy := func(group string) bool { return m.periods[group] == 0 || age+modelTolerance < m.periods[group] }
		isHeldBy := func(hold retention.Hold) bool { return isWellWithin(hold.TimeRange, captured) }
		if !m.isInDoubt && frame.stored != nil && !slices.ContainsFunc(frame.groups, isKeptBy) && !slices.ContainsFunc(m.holds, isHeldBy) {
			frame.mayBeDeleted = true
		}
	}
}

func isWellWithin(times media.TimeRange, instant media.Timestamp) bool {
	return times.Contains(instant.Add(-modelTolerance)) && times.Contains(instant.Add(modelTolerance))
}

func (m *model) checkOracle() {
	m.markDeletable()
	m.cluster.deleteExpired()
	camera := m.device.owner.Key.Camera
	var present store.SpanSet
	for _, node := range m.cluster.nodes {
		present = present.Add(node.config.Store.SummarizeCamera(camera).Spans...)
	}
	timeline := m.fetchTimeline()
	for i, captured := range m.device.captureTimes {
		frame, isPresent := &m.frames[i], false
		if frame.stored != nil {
			if _, isPresent = present.Find(frame.stored.Sequence); !isPresent && !frame.mayBeDeleted {
				m.t.Fatalf("frame %d, captured at %v and dated %v, was deleted early", i, captured, frame.stored.CaptureTime)
			}
		}
		for _, interval := range timeline {
			isMisstated := interval.State == footage.StateNeverCaptured || isPresent && !frame.isEstimated() && interval.State != footage.StateSaved
			if isMisstated && isWellWithin(interval.TimeRange, captured) {
				m.t.Fatalf("frame %d, captured at %v (present: %t), is in %v", i, captured, isPresent, interval)
			}
		}
	}
}

// checkLossesAfterUpload empties the spool. Every frame with a known time that did not arrive must then be reported.
func (m *model) checkLossesAfterUpload() {
	m.startAgent(true)
	m.device.runAgent(time.Minute, false)
	m.stopAgent()
	m.checkOracle()
	timeline := m.fetchTimeline()
	for i, frame := range m.frames {
		for _, interval := range timeline {
			if frame.stored == nil && frame.hasClusterTime && isWellWithin(interval.TimeRange, m.device.captureTimes[i]) {
				// Another run's estimated times can overlap the loss.
				require.Contains(m.t, []footage.State{footage.StateLost, footage.StateExpired, footage.StateSaved}, interval.State, "frame %d in %v", i, interval)
			}
		}
	}
}

func (m *model) fetchTimeline() []footage.Interval {
	times := media.TimeRange{Start: m.device.owner.Origin, End: m.device.trueTime()}
	timeline, err := m.cluster.nodes[1].Timeline(m.t.Context(), m.device.owner.Key.Camera, times)
	require.NoError(m.t, err)
	return timeline
}
