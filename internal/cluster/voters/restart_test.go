package voters

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the restart model")
	seedCount = flag.Uint64("seeds", 100, "number of seeds for each test of the restart model; 1,800 covers every order of 5 voters")
)

// runSeeds reports each panic of run, with its seed and the nodes' statuses.
func runSeeds(t *testing.T, nodeCounts []int, run func(c *modelCluster, seed uint64)) {
	var layouts [][]string
	for _, nodeCount := range nodeCounts {
		layouts = append(layouts, make([]string, nodeCount))
	}
	runSeedsInDomains(t, layouts, run)
}

func runSeedsInDomains(t *testing.T, layouts [][]string, run func(c *modelCluster, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		c := newModelCluster(seed, layouts[seed%uint64(len(layouts))])
		func() {
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("seed %d: %v", seed, cause)
					for _, n := range c.nodes {
						t.Logf("up %t: %+v", n.isUp, n.getStatus())
					}
				}
			}()
			run(c, seed)
		}()
	}
}

// The seed enumerates the fault, the faulty node's index in the order of stops, and the order of returns.
func TestEveryOrderOfStopsAndReturnsRecoversAllCommits(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			t.Parallel()
			runSeeds(t, []int{voterCount}, func(c *modelCluster, seed uint64) {
				takeDigit := func(base int) (digit int) {
					digit, seed = int(seed%uint64(base)), seed/uint64(base)
					return digit
				}
				order := c.random.Perm(voterCount)
				fault, faulty := []string{"old", "empty", "lost"}[takeDigit(3)], c.nodes[order[takeDigit(voterCount)]]
				image := faulty.disk
				for _, index := range order {
					c.stopNode(c.nodes[index])
					c.proposeWrite()
					c.runRounds(c.random.IntN(20))
				}
				faulty.disk = map[string]modelDisk{"old": image, "empty": {}, "lost": faulty.disk}[fault]
				for len(order) > 0 {
					index := takeDigit(len(order))
					if n := c.nodes[order[index]]; n != faulty || fault != "lost" || voterCount < largeVoterCount {
						c.startNode(n)
					}
					order = slices.Delete(order, index, index+1)
					c.runRounds(c.random.IntN(30))
				}
				c.silence = ReplacementDelay
				c.requireSettled()
			})
		})
	}
}

func TestClusterWithIntactDisksRecoversFromAnyFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, []int{2, 3, 4, 5, 6}, func(c *modelCluster, _ uint64) {
		c.injectFaults(30)
		c.endFaults()
		c.requireSettled()
	})
}

func TestOneOldOrEmptyDiskAmongTwoVotersNeedsNoOperator(t *testing.T) {
	t.Parallel()
	runSeeds(t, []int{2, 3, 5}, func(c *modelCluster, _ uint64) {
		image := []modelDisk{c.nodes[0].disk, {}}[c.random.IntN(2)]
		c.injectFaults(c.random.IntN(8))
		c.endFaults()
		c.silence = ReplacementDelay
		c.requireSettled()
		for _, n := range c.nodes[minVoterCount:] {
			c.stopNode(n)
			c.requireSettled()
		}
		c.proposeWrite()
		c.requireSettled()
		c.stopNode(c.nodes[0])
		c.stopNode(c.nodes[c.random.IntN(2)])
		c.nodes[0].disk = image
		for _, index := range c.random.Perm(len(c.nodes)) {
			c.startNode(c.nodes[index])
			c.runRounds(c.random.IntN(30))
		}
		c.requireSettled()
	})
}

// The cluster may need an operator here, if the fault interrupts a membership change.
func TestOneOldOrEmptyDiskLosesNoCommitDuringMembershipChanges(t *testing.T) {
	t.Parallel()
	runSeeds(t, []int{3, 4, 5, 6}, rollBackDiskDuringFaults)
}

func rollBackDiskDuringFaults(c *modelCluster, _ uint64) {
	c.injectFaults(c.random.IntN(8))
	faulty := c.nodes[c.random.IntN(len(c.nodes))]
	image := []modelDisk{faulty.disk, faulty.disk, faulty.disk, {}}[c.random.IntN(4)]
	c.injectFaults(c.random.IntN(12))
	for _, n := range c.nodes {
		if n == faulty || c.random.IntN(4) > 0 {
			c.stopNode(n)
		}
	}
	faulty.disk = image
	for _, index := range c.random.Perm(len(c.nodes)) {
		c.startNode(c.nodes[index])
		c.injectFaults(c.random.IntN(3))
	}
	c.endFaults()
	c.runRounds(40)
}

func (c *modelCluster) injectFaults(count int) {
	for range count {
		n := c.nodes[c.random.IntN(len(c.nodes))]
		switch c.random.IntN(12) {
		case 0, 1:
			c.stopNode(n)
		case 2, 3:
			c.stopNode(n)
			c.startNode(n)
		case 4:
			n.isIsolated = true
		case 5:
			n.isPaused = n.isUp
		case 6:
			for index := range c.table {
				c.table[index].Draining = c.table[index].ID == n.id && !c.table[index].Draining && len(c.table) > minVoterCount
			}
		default:
			n.isPaused, n.isIsolated = false, false
			c.startNode(n)
		}
		c.silence, c.lossPercent = ReplacementDelay*time.Duration(c.random.IntN(2)), []int{0, 0, 20}[c.random.IntN(3)]
		for range c.random.IntN([]int{4, 12, 40}[c.random.IntN(3)]) {
			if c.random.IntN(4) == 0 {
				c.proposeWrite()
			}
			c.runRounds(1)
		}
	}
}

func (c *modelCluster) endFaults() {
	c.lossPercent = 0
	for index, n := range c.nodes {
		n.isPaused, n.isIsolated, c.table[index].Draining = false, false, false
		c.startNode(n)
	}
}
