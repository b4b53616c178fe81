package sim

import (
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

// recordBottleneck keeps the highest utilization among the links and ports whose rate was limited.
func (r *run) recordBottleneck(usage link.Usage) {
	if highest := r.history.BottleneckUtilization; usage.CapacityBytes > 0 && (highest == nil || usage.Utilization() > *highest) {
		// A port's count includes what its queue holds when the limit ends.
		r.history.BottleneckUtilization = new(min(usage.Utilization(), 1))
	}
}

func (r *localRun) recordPortUsage(n *localNode) {
	port := r.cluster.Port(n.index)
	r.recordBottleneck(link.Usage{ServedBytes: float64(port.CountLimitedBytes()), CapacityBytes: n.sumPortCapacity(r.history.End)})
	if packets := port.GetPacketUsage(); packets.OfferedCount > 0 {
		r.printProgress("node %d: %d packets under the packet limit, of which %d were dropped", n.index, packets.OfferedCount, packets.DroppedCount)
		r.recordBottleneck(link.Usage{ServedBytes: packets.BusyTime.Seconds(), CapacityBytes: packets.LimitedTime.Seconds()})
	}
}

// sumPortCapacity returns the bytes that the node's port could carry, each way, under its rate limits before runEnd.
func (n *localNode) sumPortCapacity(runEnd media.Instant) (totalBytes float64) {
	var changes []media.Instant
	for _, fault := range n.record.Faults {
		changes = append(changes, fault.Start, min(fault.End, runEnd))
	}
	slices.Sort(changes)
	for index := 1; index < len(changes); index++ {
		start, rate := changes[index-1], math.Inf(1)
		for _, fault := range n.record.Faults {
			if fault.BytesPerSecond > 0 && fault.Start <= start && start < fault.End {
				rate = min(rate, fault.BytesPerSecond)
			}
		}
		if !math.IsInf(rate, 1) {
			totalBytes += rate * changes[index].Sub(start).Seconds()
		}
	}
	return totalBytes
}
