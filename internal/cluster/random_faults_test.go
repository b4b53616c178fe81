package cluster

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wait"
)

var (
	faultCount = flag.Int("faults", 6, "number of faults in TestCounterStaysExactUnderRandomFaults")
	faultSeed  = flag.Uint64("fault-seed", 1, "seed of TestCounterStaysExactUnderRandomFaults")
)

// Two clients increment a counter by compare-and-swap. A lost commit leaves it too low, and a
// retry that is executed twice or reported as a conflict leaves it too high.
func TestCounterStaysExactUnderRandomFaults(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t)
	store, schema := c.client.Store(), control.Schema[int64]{Prefix: "counter/", Version: 1}
	var confirmedCount, unknownCount atomic.Int64
	running, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	for range 2 {
		group.Go(func() {
			for wait.Sleep(running, testPollInterval) == nil {
				_, err := schema.Modify(t.Context(), store, "total", func(value *int64, _ bool) error { *value++; return nil })
				if errors.Is(err, control.ErrUnavailable) {
					unknownCount.Add(1)
				} else if assert.NoError(t, err) {
					confirmedCount.Add(1)
				}
			}
		})
	}
	random, rollBacks := rand.New(rand.NewPCG(*faultSeed, 0)), map[int]func(){}
	for range *faultCount {
		c.waitForLeader()
		c.injectFault(random, rollBacks)
		before := confirmedCount.Load()
		require.Eventually(t, func() bool { return confirmedCount.Load() > before+10 }, testTimeout, testPollInterval)
	}
	stop()
	group.Wait()
	row, err := schema.Read(t.Context(), store, "total")
	require.NoError(t, err)
	t.Logf("counter %d, confirmed %d, unknown %d", row.Value, confirmedCount.Load(), unknownCount.Load())
	assert.GreaterOrEqual(t, row.Value, confirmedCount.Load())
	assert.LessOrEqual(t, row.Value, confirmedCount.Load()+unknownCount.Load())
}

// injectFault pauses a voter, restarts all, or restarts one with a kept, old or empty disk.
func (c *processCluster) injectFault(random *rand.Rand, rollBacks map[int]func()) {
	index, downtime := random.IntN(len(c.voters)), time.Duration(random.IntN(600))*time.Millisecond
	kind := []string{"pause", "all", "kept", "old", "old", "empty"}[random.IntN(6)]
	c.t.Logf("fault %q on node %d for %v", kind, index+1, downtime)
	switch kind {
	case "pause":
		require.NoError(c.t, c.voters[index].Process.Signal(syscall.SIGSTOP))
		time.Sleep(downtime)
		require.NoError(c.t, c.voters[index].Process.Signal(syscall.SIGCONT))
	case "all":
		for _, voter := range c.voters {
			killProcess(voter)
		}
		for index := range c.voters {
			c.startVoter(index)
			time.Sleep(downtime)
		}
	default:
		killProcess(c.voters[index])
		node, rollBack := c.nodes[index], rollBacks[index]
		rollBacks[index] = node.copyDisk()
		if kind == "old" && rollBack != nil {
			rollBack()
		} else if kind == "empty" {
			node.eraseDisk()
			node.config.Cluster.JoinAddresses = []string{c.client.config.Cluster.Advertise}
			require.NoError(c.t, node.join(c.token))
		}
		time.Sleep(downtime)
		c.startVoter(index)
	}
}
