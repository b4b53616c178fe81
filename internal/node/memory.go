package node

import (
	"runtime"
	"runtime/debug"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/hugepage"
)

const (
	mebibyte = 1 << 20
	// unmanagedBytes is resident memory that the Go runtime does not count: the executable and etcd's
	// memory-mapped database.
	unmanagedBytes = 72 * mebibyte
	// minHeapBytes applies to a memory_mib under 150.
	minHeapBytes = 40 * mebibyte
	// exportBytes is the most memory that one export takes.
	exportBytes = 25 * mebibyte
	// replayBytes is the memory of one replay at ordinary frame sizes.
	replayBytes = 512 << 10
	// smallPageBytes of the heap keep small pages, which the runtime can return to stay within its limit.
	smallPageBytes   = 160 * mebibyte
	maxHugePageBytes = 1536 * mebibyte
	// Shards take under half of a node's CPU time, and fewer shards make larger batches. minShardBytes of replication
	// memory serve about 250 cameras, a quarter of what one shard can handle.
	coresPerShard = 2
	minShardBytes = 108 * mebibyte
	// sleepingThreadCount is the part of GOMAXPROCS that eventloop.SleepOnThread occupies.
	sleepingThreadCount = 1
)

// memoryBudget is the share of memory_mib of each queue and cache, in bytes. Replication, the store
// and fan-out refer to the same payloads, so their shares overlap.
type memoryBudget struct {
	heap, mesh, inbox, reorder, replication, store, fanout, viewers, replays, exports, archive, tunnels int64
}

func divideMemory(settings config.Node) memoryBudget {
	heap := max(int64(settings.MemoryMiB)*mebibyte*3/4-unmanagedBytes, minHeapBytes)
	// The buffers are in the heap, so their shares shrink with it.
	total := heap * 4 / 3
	budget := memoryBudget{
		heap: heap, mesh: total / 16, inbox: total / 12, reorder: total / 12,
		replication: total / 4, store: total / 4, fanout: total / 5, viewers: total / 5, exports: total / 8, archive: total / 8,
		replays: total / 8, tunnels: total / 8,
	}
	if settings.Ingest.ReorderBudgetMiB > 0 {
		budget.reorder = int64(settings.Ingest.ReorderBudgetMiB * mebibyte)
	}
	return budget
}

// chooseShardCount returns enough shards for the load that the cores and the memory allow.
func (b memoryBudget) chooseShardCount() int {
	coreCount := runtime.GOMAXPROCS(0) - sleepingThreadCount
	return max(1, min((coreCount+coresPerShard-1)/coresPerShard, int(b.replication/minShardBytes)))
}

func (b memoryBudget) configureRuntime() {
	hugepage.AdviseHeap(int(min(max(b.heap-smallPageBytes, 0), maxHugePageBytes)))
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + sleepingThreadCount)
	debug.SetMemoryLimit(b.heap)
	debug.SetGCPercent(maxGCPercent)
}
