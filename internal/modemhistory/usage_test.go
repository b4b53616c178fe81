package modemhistory

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
)

const (
	waitTimeout  = 30 * time.Second
	waitInterval = time.Millisecond
)

func setCutNodes(node *History, cutNodes ...mesh.NodeID) {
	node.config.Mesh.(*indextest.CutMesh).SetCutNodes(cutNodes...)
}

func listMonth(t testing.TB, node *History, month Month, cameraCount media.CameraID) (counts []ModemCounts) {
	appendCounts, err := node.OpenMonth(t.Context(), month)
	require.NoError(t, err)
	for camera := range cameraCount {
		counts = appendCounts(counts, camera)
	}
	return counts
}

func (f *fixture) sendBytes(ownerIndex int, sentBytes uint64) {
	f.advanceClock(time.Second)
	f.sendReport(ownerIndex, 1, ModemReport{Name: "wwan0", Bytes: ByteCounts{Sent: sentBytes}})
}

func (f *fixture) waitForBytes(nodeIndex int, expected uint64) {
	require.Eventually(f.t, func() bool {
		history, _ := f.nodes[nodeIndex].ReadCamera(f.t.Context(), 7)
		return history.Usage[NewMonth(f.now().Time())]["wwan0"].Sent == expected
	}, waitTimeout, waitInterval)
}

func (f *fixture) countUsageRows(nodeIndex int) (count int) {
	require.NoError(f.t, f.nodes[nodeIndex].usage.saveChanges())
	require.NoError(f.t, f.nodes[nodeIndex].database.scanRows([][]byte{{keyUsage}}, func(row) error {
		count++
		return nil
	}))
	return count
}

func TestIndexNodeReceivesTheBytesThatItMissed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.sendBytes(0, 100)
	f.waitForBytes(1, 100)
	setCutNodes(f.nodes[0], 2)
	require.Eventually(t, f.nodes[0].config.Index.IsIsolated, waitTimeout, waitInterval)
	f.sendBytes(0, 200)
	setCutNodes(f.nodes[0])
	f.waitForBytes(1, 200)
}

func TestEmptiedDatabaseIsWrittenAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.sendBytes(0, 100)
	database := f.nodes[0].database
	database.close()
	database.config.FS, database.monitor = vfs.NewMem(), nil
	database.ensureOpen()
	require.NoError(t, f.nodes[0].usage.ensureLoaded())
	require.Equal(t, 1, f.countUsageRows(0))
}

func TestOwnerKeepsItsBytesUntilThreeIndexNodesHaveThemOnDisk(t *testing.T) {
	t.Parallel()
	f, ownerDisk, indexDisk := newFixture(t, 4), vfs.NewMem(), vfs.NewCrashableMem()
	f.openNode(3, ownerDisk, "/history")
	f.openNode(2, indexDisk, "/history")
	f.nodes[2].database.close()
	const cameraCount = 1000
	f.nodes[3].collector.addReports(func(yield func(Report) bool) {
		for camera := range media.CameraID(cameraCount) {
			yield(Report{Camera: camera + 1, Run: 1, Time: f.now(), Modems: []ModemReport{{Name: "wwan0", Bytes: ByteCounts{Sent: 100}}}})
		}
	})
	f.nodes[3].collector.addReports(slices.Values([]Report{}))
	f.nodes[3].flushRows(t.Context())
	f.waitForBytes(3, 100)
	require.Never(t, func() bool { return len(f.nodes[3].usage.getCamera(7)) == 0 }, time.Second, waitInterval)

	f.openNode(3, ownerDisk, "/history")
	require.Equal(t, cameraCount, f.countUsageRows(3))
	f.openNode(2, indexDisk, "/history")
	require.Eventually(t, func() bool { return f.countUsageRows(3) == 0 }, waitTimeout, waitInterval)

	alone := newFixture(t, 1)
	alone.openNode(0, indexDisk.CrashClone(vfs.CrashCloneCfg{}), "/history")
	alone.waitForBytes(0, 100)
}

func TestNodeWithoutIndexNodesNamesThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.sendBytes(3, 100)
	setCutNodes(f.nodes[3], 1, 2, 3)
	history := f.readCamera(3)
	require.Equal(t, []mesh.NodeID{1, 2, 3}, history.UnreachableNodes)
	require.Len(t, history.Minutes["wwan0"], 1)
	_, err := f.nodes[3].OpenMonth(t.Context(), NewMonth(f.now().Time()))
	require.ErrorIs(t, err, index.ErrNoIndexNode)
}

func TestMonthlyBytesAreExactAcrossFailoversRestartsAndReplacedDisks(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, 3), rand.New(rand.NewPCG(1, 2))
	disks := []vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}
	for nodeIndex, disk := range disks {
		f.openNode(nodeIndex, disk, "/history")
	}
	var expected countList
	run, counts := random.Uint64(), ByteCounts{}
	for step := range 600 {
		f.advanceClock(time.Duration(1+random.IntN(8*3600)) * time.Second)
		if random.IntN(4) == 0 {
			run, counts = random.Uint64(), ByteCounts{}
		}
		added := ByteCounts{Sent: random.Uint64N(1e9), Received: random.Uint64N(1e6)}
		counts = ByteCounts{Sent: counts.Sent + added.Sent, Received: counts.Received + added.Received}
		expected.addCounts(ModemCounts{Month: NewMonth(f.now().Time()), Name: "wwan0", ByteCounts: added})
		f.sendReport(random.IntN(3), run, ModemReport{Name: "wwan0", Bytes: counts})
		if step%5 != 0 {
			continue
		}
		nodeIndex := random.IntN(3)
		require.Eventually(t, func() bool { return f.nodes[nodeIndex].maintainRows(t.Context()) == nil }, waitTimeout, waitInterval)
		if step%100 == 50 {
			if step%200 == 150 {
				disks[nodeIndex] = vfs.NewMem()
				require.NoError(t, f.nodes[(nodeIndex+1)%3].usage.waitUntilCaughtUp(t.Context()))
			}
			f.openNode(nodeIndex, disks[nodeIndex], "/history")
		}
	}

	require.Len(t, expected, 4)
	for nodeIndex, node := range f.nodes {
		require.Equal(t, expected.groupByMonth(), f.readCamera(nodeIndex).Usage)
		require.NoError(t, node.maintainRows(t.Context()))
		for _, modem := range expected {
			require.Equal(t, []ModemCounts{modem}, listMonth(t, node, modem.Month, 8))
		}
		require.Less(t, f.countUsageRows(nodeIndex), 20)
	}
}

func TestModemsBeyondTheLimitAreAddedUp(t *testing.T) {
	var counts countList
	for month := range Month(2) {
		for modem := range maxModemCount + 3 {
			counts.addCounts(ModemCounts{Month: month, Name: fmt.Sprint(modem), ByteCounts: ByteCounts{Sent: 1}})
		}
	}
	for _, modems := range counts.groupByMonth() {
		require.Len(t, modems, maxModemCount+1)
		require.EqualValues(t, 3, modems[otherModems].Sent)
	}
}

// BenchmarkMonth lists one month of 100,000 cameras that have three modems, a year of settled usage and two runs.
func BenchmarkMonth(b *testing.B) {
	const cameraCount = 100_000
	f := newFixture(b, 1)
	month := NewMonth(f.now().Time())
	modems := []ModemReport{{Name: "wwan0", Bytes: ByteCounts{Sent: 1}}, {Name: "wwan1"}, {Name: "wwan2"}}
	for camera := range media.CameraID(cameraCount) {
		settled := usageEntry{Key: usageKey{Camera: camera}, Value: usageValue{ByteCount: 1, Counts: make(countList, 0, 3*MonthCount)}}
		for age := range Month(MonthCount) {
			for _, modem := range modems {
				settled.Value.Counts = append(settled.Value.Counts, ModemCounts{Month: month - age, Name: modem.Name})
			}
		}
		f.nodes[0].usage.putEntries([]usageEntry{
			settled,
			newReading(Report{Camera: camera, Run: 1, Time: f.now(), Modems: modems}),
			newReading(Report{Camera: camera, Run: 2, Time: f.now(), Modems: modems}),
		})
	}
	for b.Loop() {
		require.Len(b, listMonth(b, f.nodes[0], month, cameraCount), 3*cameraCount)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	runtime.KeepAlive(f)
}
