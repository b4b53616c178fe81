package archive

import (
	"iter"
	"slices"
	"sync"

	"example.com/fieldcam/internal/store"
)

// planQueue divides the plans of an upload among goroutines. Seeks limit each disk, so no two goroutines read one disk,
// and the disk with the most plans goes first.
type planQueue struct {
	mutex sync.Mutex
	// idleDisks has the remaining plans of each disk that is not being read.
	idleDisks [][]store.PackPlan
}

// takeGroups yields up to size adjacent cameras of one disk at a time.
func (q *planQueue) takeGroups(size int) iter.Seq[[]store.PackPlan] {
	return func(yield func([]store.PackPlan) bool) {
		for plans := q.exchangeDisk(nil); len(plans) > 0 && yield(plans[:min(size, len(plans))]); {
			plans = q.exchangeDisk(plans[min(size, len(plans)):])
		}
	}
}

// exchangeDisk releases a disk with its remaining plans, and returns those of the idle disk that has the most.
func (q *planQueue) exchangeDisk(remaining []store.PackPlan) (next []store.PackPlan) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.idleDisks = append(q.idleDisks, remaining)
	slices.SortFunc(q.idleDisks, func(a, b []store.PackPlan) int { return len(b) - len(a) })
	next, q.idleDisks = q.idleDisks[0], q.idleDisks[1:]
	return next
}
