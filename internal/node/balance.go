package node

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/wait"
)

// cpuMemory is the time constant of the mean CPU time. It evens out garbage collections.
const cpuMemory = 5 * time.Second

func (n *node) buildBalancing() error {
	utilization := promauto.With(n.registry).NewGauge(prometheus.GaugeOpts{
		Name: "fieldcam_node_cpu_utilization", Help: "The share of its cores that this process has used in the last seconds, as placement sees it.",
	})
	n.addComponent("load balancing", func(ctx context.Context) error {
		measuredAt, cpuTime, usedCores := time.Now(), eventloop.ReadProcessCPUTime(), 0.0
		for wait.Sleep(ctx, placement.PlanInterval) == nil {
			elapsed, previousCPUTime := time.Since(measuredAt), cpuTime
			measuredAt, cpuTime = time.Now(), eventloop.ReadProcessCPUTime()
			weight := 1 - math.Exp(-float64(elapsed)/float64(cpuMemory))
			usedCores += weight * (float64(cpuTime-previousCPUTime)/float64(elapsed) - usedCores)
			utilization.Set(n.balanceLoad(usedCores).GetUtilization())
		}
		return nil
	})
	return nil
}

// balanceLoad publishes and returns this node's load, and moves the viewers that the planner chooses.
func (n *node) balanceLoad(usedCores float64) mesh.Load {
	bitrates := n.shortage.ListBitrates()
	load := mesh.Load{
		UsedMillicores: uint32(1000 * usedCores), Millicores: uint32(1000 * (runtime.GOMAXPROCS(0) - sleepingThreadCount)),
		FeedCount: uint32(n.live.CountFeeds()),
	}
	for _, kbps := range bitrates {
		load.IngestKbps += kbps
	}
	n.mesh.SetLoad(load)
	for _, move := range n.ownership.ApplyLoads(bitrates) {
		n.live.MoveViewers(move.To, move.FeedCount)
	}
	return load
}
