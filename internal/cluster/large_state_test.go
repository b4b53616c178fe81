package cluster

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	largeFleetCameraCount = 100_000
	// cameraValueBytes is the size of a camera's registry record, and about that of its ownership record.
	cameraValueBytes = 200
)

// startLargeFleet returns three voters and one other node with six data directories. It has two records for each camera.
func startLargeFleet(b *testing.B) *testCluster {
	c := newTestCluster(b, "")
	c.nodes[0].start()
	c.joinNode("").start()
	c.joinNode("").start()
	c.waitUntilSettled()
	var dataDirectories []string
	for range 6 {
		dataDirectories = append(dataDirectories, b.TempDir())
	}
	c.joinNode(fmt.Sprintf("storage: {data_directories: [%s]}", strings.Join(dataDirectories, ", "))).start()
	c.waitUntilSettled()
	var ops []control.Op
	for index := range largeFleetCameraCount {
		for _, prefix := range []string{"fleet/cameras/", "ownership/"} {
			ops = append(ops, control.Put(fmt.Sprint(prefix, index), []byte(strings.Repeat("x", cameraValueBytes))))
		}
	}
	_, err := c.nodes[0].Store().CommitEach(b.Context(), ops)
	require.NoError(b, err)
	for _, n := range c.nodes {
		require.NoError(b, n.WaitUntilCopied(b.Context()))
		require.NoError(b, n.saveState())
	}
	return c
}

// reportProcessCost reports the CPU time and the written bytes of all nodes in each iteration of run.
func reportProcessCost(b *testing.B, run func()) {
	measure := func() (cpuTime time.Duration, writtenBytes float64) {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		counters, err := os.ReadFile("/proc/self/io")
		require.NoError(b, err)
		writtenBytes, err = strconv.ParseFloat(string(regexp.MustCompile(`wchar: (\d+)`).FindSubmatch(counters)[1]), 64)
		require.NoError(b, err)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), writtenBytes
	}
	runtime.GC()
	startTime, startBytes := measure()
	for b.Loop() {
		run()
	}
	endTime, endBytes := measure()
	b.ReportMetric((endTime-startTime).Seconds()*1000/float64(b.N), "cpu-ms/op")
	b.ReportMetric((endBytes-startBytes)/1e6/float64(b.N), "written-MB/op")
}

// BenchmarkLargeFleet counts the bytes written to disks and to sockets.
func BenchmarkLargeFleet(b *testing.B) {
	c := startLargeFleet(b)
	n := c.nodes[3]
	b.Run("commit and copy", func(b *testing.B) {
		reportProcessCost(b, func() {
			n.putValue("key", "value")
			for _, other := range c.nodes {
				require.NoError(b, other.WaitUntilCopied(b.Context()))
			}
		})
	})
	b.Run("regained quorum", func(b *testing.B) {
		reportProcessCost(b, func() {
			n.store.endpoints.quorumPeriod.Add(1)
			c.nodes[0].putValue("key", "value")
			require.Eventually(b, n.store.isVerified, testTimeout, time.Millisecond)
		})
	})
	b.Run("restart", func(b *testing.B) {
		reportProcessCost(b, func() {
			n.stop()
			c.nodes[0].putValue("key", "value")
			n.start()
			require.NoError(b, n.WaitUntilCaughtUp(b.Context()))
		})
	})
}
