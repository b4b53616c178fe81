package node

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/config"
)

func TestFullBuffersOfLiveVideoFitTheHeapLimit(t *testing.T) {
	for _, memoryMiB := range []int{128, 256, 1024, 4096} {
		budget := divideMemory(config.Node{MemoryMiB: memoryMiB})
		payloadBytes := max(budget.replication, budget.store, budget.fanout)
		assert.Less(t, payloadBytes+budget.mesh+budget.inbox+budget.reorder+budget.viewers, budget.heap, "memory_mib %d", memoryMiB)
	}
}
