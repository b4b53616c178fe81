package deterministic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSingleFaultOfAnyDurationCausesNoGap(t *testing.T) {
	names := []string{"kill", "pause", "isolate", "degrade", "graceful restart", "drain"}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		name := names[seed%uint64(len(names))]
		t.Run(fmt.Sprint(seed, " ", name), func(t *testing.T) {
			t.Parallel()
			s := startLiveCluster(t, Config{Seed: seed, NodeCount: 3 + int(seed/6%3), CameraCount: 6, IsLoadBalanced: seed/18%2 == 0})
			index := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
			end := faults[index].start(s, s.drawNode())
			s.runFor(s.drawDuration(100*time.Millisecond, []time.Duration{time.Second, 5 * time.Second}[seed/36%2]))
			end()
			s.runFor(6 * time.Second)
			assert.Zero(t, s.summary.Gaps, "peak picture age %v", s.takePeakPictureAge())
		})
	}
}

func TestSlowNodeCausesNoGap(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startLiveCluster(t, Config{Seed: seed, NodeCount: 3 + int(seed%3), CameraCount: 6, IsLoadBalanced: seed/3%2 == 0})
			delay, rampDuration := s.drawDuration(50*time.Millisecond, 800*time.Millisecond), s.drawDuration(time.Millisecond, time.Second)
			slowNode := s.drawNode()
			s.writeTrace("node %d slows down", slowNode.info.ID)
			end := s.delayNode(slowNode, delay, rampDuration)
			duration := s.drawDuration(200*time.Millisecond, 4*time.Second)
			s.runFor(duration)
			end()
			s.runFor(3 * time.Second)
			require.NoError(t, s.err)
			assert.Zero(t, s.summary.Gaps, "delay %v, rampDuration %v, duration %v, peak picture age %v",
				delay, rampDuration, duration, s.takePeakPictureAge())
		})
	}
}
