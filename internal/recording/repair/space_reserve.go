package repair

import (
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	// reserveDuration of a node's usual intake is a day of what it gets while one of three domains is lost.
	reserveDuration = 36 * time.Hour
	// Copies may take 1/minCopyShareDivisor of the free space even if new video will need all of it.
	minCopyShareDivisor = 4
)

// spaceReserve divides a node's free space between new video and the copies that can wait: those that replace a lost domain,
// and those that spread footage over domains. It is safe for concurrent use.
type spaceReserve struct {
	mutex  sync.Mutex
	intake growthEstimator
	// copiedBytes counts the copies that the node has received since no copy had to wait.
	copiedBytes int64
}

func (r *spaceReserve) addCopiedBytes(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.copiedBytes += int64(byteCount)
}

// addSample takes the size of all new frames that the node has stored since its start.
func (r *spaceReserve) addSample(now time.Time, appendedBytes int64, hasWaitingCopies bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.intake.addSample(now, appendedBytes); !hasWaitingCopies {
		r.copiedBytes = 0
	}
}

// computeSpareBytes returns how much of freeBytes further such copies may take.
func (r *spaceReserve) computeSpareBytes(freeBytes int64) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reserved := int64(r.intake.computeBytesPerSecond() * reserveDuration.Seconds())
	return max(freeBytes-reserved, (freeBytes+r.copiedBytes)/minCopyShareDivisor-r.copiedBytes, 0)
}

// hasLostDomain reports whether no serving node of some domain with several is present. Such nodes fail together, and
// are expected to return together. Draining them withdraws that expectation.
func hasLostDomain(nodes []*nodeState) bool {
	absentCounts := map[control.Domain]int{}
	for _, node := range nodes {
		if node.info.IsServing() && !node.isPresent() {
			absentCounts[node.info.GetDomain()]++
		}
	}
	for domain, count := range absentCounts {
		if count > 1 && !slices.ContainsFunc(nodes, func(node *nodeState) bool { return node.isPermanent() && node.info.GetDomain() == domain }) {
			return true
		}
	}
	return false
}
