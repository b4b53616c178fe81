package cluster

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
)

// childConfigVariable makes the test binary run a node, which a test can then pause.
const childConfigVariable = "FIELDCAM_TEST_CHILD_CONFIG"

// runChildNode runs a node until the parent closes its standard input.
func runChildNode(configText string) {
	node, err := config.Parse("node.yaml", configText, nil)
	if err == nil {
		_, err = Open(context.Background(), Config{Node: node, Logger: config.Log{Level: "warn"}.NewLogger(os.Stderr)})
	}
	if err != nil {
		panic(err)
	}
	_, _ = os.Stdin.Read(make([]byte, 1))
	os.Exit(0)
}

// processCluster has three voters in child processes, and one client node in the test's process.
type processCluster struct {
	*testCluster
	voters []*exec.Cmd
	client *testNode
}

func startProcessCluster(t testing.TB) *processCluster {
	c := &processCluster{testCluster: newTestCluster(t, "voter_only: true"), voters: make([]*exec.Cmd, 3)}
	for index := range c.voters {
		if index > 0 {
			c.joinNode("voter_only: true")
		}
		c.startVoter(index)
	}
	c.client = c.joinNode("")
	c.client.start()
	return c
}

func (c *processCluster) startVoter(index int) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), childConfigVariable+"="+c.nodes[index].configText)
	command.Stderr = struct{ io.Writer }{os.Stderr} // This makes it a pipe, which setWritesFailing does not affect.
	_, err := command.StdinPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { killProcess(command) })
	c.voters[index] = command
}

func killProcess(command *exec.Cmd) {
	if command.Process.Kill() == nil {
		_ = command.Wait() // It reports the signal.
	}
}

// waitForLeader returns the leader's index once all three voters take part.
func (c *processCluster) waitForLeader() int {
	var leader int
	require.Eventually(c.t, func() bool {
		leaderCount := 0
		for index, node := range c.client.Nodes().List()[:len(c.voters)] {
			status, _ := c.client.supervisor.prober.probeNode(c.t.Context(), node, false)
			if own, listed := status.View.FindMember(status.MemberName); !listed || own.Learner || !status.View.HasLeader || !node.Voter {
				return false
			}
			if status.View.IsLeader {
				leader = index
				leaderCount++
			}
		}
		return leaderCount == 1
	}, testTimeout, testPollInterval)
	return leader
}

func TestCommitsAndWatchesGoOnWhileAnyVoterIsPaused(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t)
	for index, voter := range c.voters {
		c.waitForLeader()
		require.NoError(t, voter.Process.Signal(syscall.SIGSTOP))
		c.client.putValue("key", fmt.Sprint(index))
		require.Equal(t, fmt.Sprint(index), c.client.getCachedValue("key"))
		require.NoError(t, voter.Process.Signal(syscall.SIGCONT))
	}
}

func reportPercentiles(b *testing.B, name string, samples []time.Duration) {
	slices.Sort(samples)
	for _, percentile := range []int{50, 90, 100} {
		b.ReportMetric(float64(samples[(len(samples)-1)*percentile/100].Microseconds())/1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

// BenchmarkLeaderFailure measures the time from the signal to a commit that the watchers have seen.
func BenchmarkLeaderFailure(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			c := startProcessCluster(b)
			var stalls, returns []time.Duration
			for b.Loop() {
				time.Sleep(rand.N(100 * time.Millisecond)) // This varies the phase of the heartbeat.
				leader := c.waitForLeader()
				start := time.Now()
				require.NoError(b, c.voters[leader].Process.Signal(signal))
				time.Sleep(2 * time.Millisecond) // Signals are asynchronous.
				_, err := c.client.Store().Commit(b.Context(), control.Put("key", nil))
				require.NoError(b, err)
				stalls, start = append(stalls, time.Since(start)), time.Now()
				if signal == syscall.SIGKILL {
					killProcess(c.voters[leader])
					c.startVoter(leader)
				} else {
					require.NoError(b, c.voters[leader].Process.Signal(syscall.SIGCONT))
				}
				c.waitForLeader()
				returns = append(returns, time.Since(start))
			}
			reportPercentiles(b, "stall", stalls)
			reportPercentiles(b, "return", returns)
		})
	}
}

// BenchmarkCommitEach measures a batch of compare-and-swaps of 500-byte records from a client node.
func BenchmarkCommitEach(b *testing.B) {
	c := startProcessCluster(b)
	c.waitForLeader()
	for _, opCount := range []int{1, 800, 4000, 40000} {
		b.Run(fmt.Sprint(opCount), func(b *testing.B) {
			ops := make([]control.Op, opCount)
			for index := range ops {
				ops[index] = control.Put(fmt.Sprintf("%d/%d", opCount, index), make([]byte, 500)).IfRevision(0)
			}
			for b.Loop() {
				results, err := c.client.Store().CommitEach(b.Context(), ops)
				require.NoError(b, err)
				for index, result := range results {
					require.True(b, result.Applied)
					ops[index].ExpectedRevision = result.Entry.Revision
				}
			}
		})
	}
}

// BenchmarkIdleVoters measures the mean CPU time and memory of three idle voters.
func BenchmarkIdleVoters(b *testing.B) {
	c := startProcessCluster(b)
	time.Sleep(startTimeout)
	measure := func() (cpuSeconds, residentMiB float64) {
		for _, voter := range c.voters {
			process, err := procfs.NewProc(voter.Process.Pid)
			require.NoError(b, err)
			stat, err := process.Stat()
			require.NoError(b, err)
			cpuSeconds += stat.CPUTime() / float64(len(c.voters))
			residentMiB += float64(stat.ResidentMemory()>>20) / float64(len(c.voters))
		}
		return cpuSeconds, residentMiB
	}
	before, _ := measure()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	after, residentMiB := measure()
	b.ReportMetric((after-before)/b.Elapsed().Seconds(), "cores/voter")
	b.ReportMetric(residentMiB, "MiB/voter")
}
