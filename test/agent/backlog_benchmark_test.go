package agent_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
)

// BenchmarkDrainBacklog spools a time offline at 1.5 Mbit/s, and measures an agent process that
// uploads it to a real cluster while it streams live.
func BenchmarkDrainBacklog(b *testing.B) {
	for _, offline := range []time.Duration{0, 6 * time.Minute, time.Hour} {
		b.Run(offline.String(), func(b *testing.B) {
			for b.Loop() {
				c := addCamera(b, startCluster(b))
				c.period.Start = c.period.Start.Add(-offline)
				frameCount := c.fillSpool(offline)
				clip, start := generateClip(b, "baseline"), time.Now()
				agent := c.startAgent("--source", clip, "--loop")
				for remaining := frameCount; remaining >= 0; remaining -= 5400 {
					c.waitForStatus("the backlog shrinks", func(status control.Status) bool {
						return status.Connected && int(status.BacklogFrames) < remaining+clipFrameCount && time.Since(start) > 5*time.Second
					})
				}
				b.ReportMetric(time.Since(start).Seconds(), "drain-s")
				b.ReportMetric(agent.readMemoryMiB("VmHWM"), "peak-RSS-MiB")
				b.ReportMetric(agent.readMemoryMiB("RssFile"), "binary-RSS-MiB")
				agent.stopAgent()
				require.NoError(b, c.startAgent("--upload-only").waitForExit())
				require.Equal(b, frameCount, c.countEstimatedFrames())
			}
		})
	}
}

func (d *device) fillSpool(offline time.Duration) (frameCount int) {
	key, err := os.ReadFile(d.joinPath("key"))
	require.NoError(d.t, err)
	run, err := core.New(0, core.Config{Key: string(key), FS: vfs.Default, Directory: d.joinPath("spool"), PathCount: 1, WallClock: media.NewTimestamp(time.Now().Add(-offline))})
	require.NoError(d.t, err)
	payload := make([]byte, 1_500_000/8/30)
	rand.Read(payload)
	for ; frameCount < int(offline.Seconds())*30; frameCount++ {
		now := media.Instant(time.Duration(frameCount) * time.Second / 30)
		_, err := run.Capture(now, core.Sample{Keyframe: frameCount%60 == 0, Captured: now, Payload: payload})
		require.NoError(d.t, err)
	}
	require.NoError(d.t, run.Close())
	return frameCount
}

// countEstimatedFrames counts the recorded frames of runs that never connected.
func (c *camera) countEstimatedFrames() (count int) {
	for item, err := range c.api.Replay(c.t.Context(), c.id, c.period) {
		require.NoError(c.t, err)
		if item.Frame.Flags&media.FlagEstimatedTime != 0 {
			count++
		}
	}
	return count
}

func (p *agentProcess) readMemoryMiB(field string) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.command.Process.Pid))
	require.NoError(p.t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(status)[1]))
	require.NoError(p.t, err)
	return float64(kibibytes) / 1024
}
