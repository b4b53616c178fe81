package modemhistory

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

// fixture drives the nodes step by step on a clock of its own.
type fixture struct {
	t       testing.TB
	cluster *meshtest.Cluster
	nodes   []*History
	stops   []func()
	clock   atomic.Int64
}

func newFixture(t testing.TB, nodeCount int) *fixture {
	f := &fixture{t: t, cluster: meshtest.New(t, nodeCount), nodes: make([]*History, nodeCount), stops: make([]func(), nodeCount)}
	f.clock.Store(int64(media.NewTimestamp(time.Date(2027, time.January, 20, 0, 0, 0, 0, time.UTC))))
	for index := range nodeCount {
		f.openNode(index, vfs.NewMem(), "/history")
	}
	return f
}

func (f *fixture) now() media.Timestamp { return media.Timestamp(f.clock.Load()) }

func (f *fixture) advanceClock(step time.Duration) { f.clock.Store(int64(f.now().Add(step))) }

func (f *fixture) openNode(index int, disk vfs.FS, directory string) {
	if stop := f.stops[index]; stop != nil {
		stop()
		f.nodes[index].database.close()
		f.cluster.Restart(index)
	}
	transport := &indextest.CutMesh{Mesh: f.cluster.Meshes[index]}
	service := indextest.NewService(f.t, transport)
	f.nodes[index] = Open(Config{
		Directory: directory, FS: disk, Mesh: transport, Index: service, Now: f.now,
		ListCameraNodes: func(media.CameraID) (nodes []mesh.NodeID) {
			for node := range f.nodes {
				nodes = append(nodes, mesh.NodeID(node+1))
			}
			return nodes
		},
		LatestReports: slices.Values([]Report{}), Logger: slog.New(slog.DiscardHandler),
	})
	f.t.Cleanup(f.nodes[index].database.close)
	require.NoError(f.t, f.nodes[index].usage.ensureLoaded())
	f.stops[index] = indextest.RunService(f.t, service)
}

func (f *fixture) sendReport(ownerIndex int, run uint64, modems ...ModemReport) {
	f.nodes[ownerIndex].collector.addReports(slices.Values([]Report{{Camera: 7, Run: run, Time: f.now(), Modems: modems}}))
	f.nodes[ownerIndex].flushRows(f.t.Context())
}

func (f *fixture) readCamera(index int) CameraHistory {
	history, err := f.nodes[index].ReadCamera(f.t.Context(), 7)
	require.NoError(f.t, err)
	return history
}

func TestMinuteCombinesItsOwnersAndSurvivesTheLossOfOne(t *testing.T) {
	f := newFixture(t, 3)
	start := f.now()
	f.sendReport(0, 1, ModemReport{Name: "wwan0", IsUp: true, RateKbps: 100, CapacityKbps: 3000, RTTMs: 40, Loss: 0.25})
	f.sendReport(0, 1, ModemReport{Name: "a repeated report is ignored"})
	f.advanceClock(time.Second)
	f.sendReport(1, 1, ModemReport{Name: "wwan0", RTTMs: 9000})
	f.advanceClock(time.Second)
	f.sendReport(1, 1, ModemReport{Name: "wwan0", IsUp: true, RateKbps: 300, CapacityKbps: 1000, RTTMs: 80})
	f.cluster.Stop(0)

	history := f.readCamera(2)
	require.Len(t, history.UnreachableNodes, 1)
	require.Equal(t, map[string][]Minute{"wwan0": {
		{Start: start, UpShare: 2.0 / 3, Loss: 0.125, RateKbps: 200, CapacityKbps: 2000, MinCapacityKbps: 1000, RTTMs: 60, MaxRTTMs: 80},
	}}, history.Minutes)
	f.advanceClock(Window)
	require.Empty(t, f.readCamera(2).Minutes)
}

func TestUpShareCountsTheTimeWithoutContact(t *testing.T) {
	for name, test := range map[string]struct {
		isReported func(second int) bool
		expected   []float32
	}{
		"outage of 100 s":       {func(second int) bool { return second < 45 || second >= 145 }, []float32{0.75, 0, 35.0 / 60, 1}},
		"outage within minute":  {func(second int) bool { return second < 70 || second >= 100 }, []float32{1, 0.5, 1, 1}},
		"outage that continues": {func(second int) bool { return second < 90 }, []float32{1, 0.5, 0, 0}},
		"first connection":      {func(second int) bool { return second >= 40 && second < 55 }, []float32{0.75, 0, 0, 0}},
		"single lost reports":   {func(second int) bool { return second%3 == 0 }, []float32{1, 1, 1, 1}},
		"latest report is late": {func(second int) bool { return second < 208 }, []float32{1, 1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			for second := range 210 {
				if test.isReported(second) {
					report := Report{Camera: 7, Time: f.now(), Modems: []ModemReport{{Name: "wwan0", IsUp: true}}}
					f.nodes[1].collector.addReports(slices.Values([]Report{report}))
				}
				if second%pollsPerFlush == 0 {
					f.nodes[1].flushRows(t.Context())
				}
				f.advanceClock(time.Second)
			}
			var shares []float32
			for _, minute := range f.readCamera(0).Minutes["wwan0"] {
				shares = append(shares, minute.UpShare)
			}
			require.Equal(t, test.expected, shares)
		})
	}
}

func TestFaultOfTheClusterIsNoDowntimeOfAModem(t *testing.T) {
	const crashSecond = 79
	for name, test := range map[string]struct {
		// The owner, node 1, crashes at crashSecond. Node 0 has the camera from takeoverSecond.
		takeoverSecond int
		isWholeCluster bool
		expected       []float32
	}{
		"crash of the owner":       {80, false, []float32{1, 1, 1, 1}},
		"outage of the cluster":    {190, true, []float32{1, 1, 0, 1}},
		"camera leaves at a crash": {240, false, []float32{1, 11.0 / 46, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			for second := range 210 {
				report := Report{Camera: 7, Time: f.now(), Modems: []ModemReport{{Name: "wwan0", IsUp: true}}}
				isOwner := []bool{second >= test.takeoverSecond, second < crashSecond}
				for index, node := range f.nodes {
					if isOwner[index] {
						node.collector.addReports(slices.Values([]Report{report}))
					} else if index == 1 || test.isWholeCluster {
						continue
					}
					node.collector.addService(f.now())
					if second%pollsPerFlush == 0 {
						node.flushRows(t.Context())
					}
				}
				f.advanceClock(time.Second)
			}
			f.nodes[1].collector.takeRows()
			var shares []float32
			for _, minute := range f.readCamera(0).Minutes["wwan0"] {
				require.Equal(t, test.isWholeCluster && minute.UpShare == 0, minute.IsClusterFault)
				shares = append(shares, minute.UpShare)
			}
			require.Equal(t, test.expected, shares)
		})
	}
}

// BenchmarkDay stores a day of 10,000 cameras with three modems each on one node's disk, and reads them.
func BenchmarkDay(b *testing.B) {
	const cameraCount = 10_000
	f, random := newFixture(b, 1), rand.New(rand.NewPCG(1, 2))
	f.openNode(0, vfs.Default, b.TempDir())
	node, start := f.nodes[0], time.Now()
	for minute := range uint64(Window / time.Minute) {
		f.advanceClock(time.Minute)
		node.collector.addReports(func(yield func(Report) bool) {
			for camera := range media.CameraID(cameraCount) {
				modems := make([]ModemReport, 3)
				for index := range modems {
					// These are as large as the sums of 60 reports.
					rate, capacity, rtt := random.Uint32N(90_000), random.Uint32N(180_000), random.Uint32N(9000)
					modems[index] = ModemReport{fmt.Sprint("wwan", index), true, rate, capacity, rtt, random.Float32(),
						ByteCounts{Sent: minute << 22}}
				}
				yield(Report{Camera: camera, Run: 1 + minute/480, Time: f.now(), Modems: modems})
			}
		})
		node.flushRows(b.Context())
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.Logf("%v per flush, %d MB on disk, %d MB of heap",
		time.Since(start)/(Window/time.Minute), node.database.pebble.Metrics().DiskSpaceUsage()/1e6, memory.HeapAlloc/1e6)
	b.Run("camera", func(b *testing.B) {
		for b.Loop() {
			f.readCamera(0)
		}
	})
	b.Run("usage", func(b *testing.B) {
		for b.Loop() {
			listMonth(b, node, NewMonth(f.now().Time()), cameraCount)
		}
	})
}
