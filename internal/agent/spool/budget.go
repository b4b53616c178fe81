package spool

import (
	"cmp"
	"math"
	"slices"
)

const (
	// reserveDivisor is the inverse of the share of the available space that a Budget without a limit leaves free.
	reserveDivisor = 10
	// guaranteeDivisor is the inverse of the part of an equal share that other spools cannot take.
	guaranteeDivisor = 2
)

// Budget is the disk space of the spools of one process, which must be on one file system and used by one goroutine.
type Budget struct {
	// limit is at most maxLimit, and follows the free space so that a reserve stays free whatever else writes to the disk.
	limit, maxLimit int64
	// capacity is the spools' bytes plus the available ones, and initialCapacity what it was when the latest spool was added.
	// Both are valid if isMeasured.
	capacity, initialCapacity int64
	isMeasured                bool
	spools                    []*Spool
}

// NewBudget returns a budget of limit bytes of segment files. Zero means all free space, except for a tenth of
// what is available when the spools open.
func NewBudget(limit int64) *Budget {
	b := &Budget{}
	b.SetMaxLimit(limit)
	return b
}

// SetMaxLimit replaces the limit of NewBudget.
func (b *Budget) SetMaxLimit(limit int64) {
	b.maxLimit = cmp.Or(limit, math.MaxInt64)
	b.updateLimit()
}

func (b *Budget) updateLimit() {
	reservedBytes := b.initialCapacity / reserveDivisor
	if b.maxLimit != math.MaxInt64 {
		reservedBytes = min(reservedBytes, compactionHeadroom)
	}
	if b.limit = b.maxLimit; b.isMeasured {
		b.limit = min(max(b.capacity-reservedBytes, 0), b.maxLimit)
	}
}

func (b *Budget) addSpool(s *Spool) {
	b.spools = append(b.spools, s)
	if usage, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil {
		b.setInitialSpace(usage.AvailBytes)
	}
}

// JoinBudget moves a spool that has a budget of its own to shared. It does no I/O.
func (s *Spool) JoinBudget(shared *Budget) {
	own := s.config.Budget
	if own == shared {
		return
	}
	if s.config.Budget, shared.spools = shared, append(shared.spools, s); own.isMeasured {
		shared.setInitialSpace(uint64(max(own.capacity-s.diskBytes, 0)))
	}
}

// LeaveBudget gives the spool's share to the others, and the spool a budget of its own with its current limit.
func (s *Spool) LeaveBudget() {
	shared := s.config.Budget
	limit := shared.computeLimit(s)
	shared.spools = slices.DeleteFunc(shared.spools, func(other *Spool) bool { return other == s })
	s.config.Budget = &Budget{limit: limit, maxLimit: limit, spools: []*Spool{s}}
}

func (b *Budget) setInitialSpace(available uint64) {
	b.initialCapacity = b.usedBytes() + int64(available)
	b.setAvailableBytes(available)
}

func (b *Budget) setAvailableBytes(available uint64) {
	b.capacity, b.isMeasured = b.usedBytes()+int64(available), true
	b.updateLimit()
}

func (b *Budget) usedBytes() (total int64) {
	for _, s := range b.spools {
		total += s.diskBytes
	}
	return total
}

// computeLimit returns the size to which target may grow now.
func (b *Budget) computeLimit(target *Spool) int64 {
	limit, guaranteed := b.limit, b.limit/int64(guaranteeDivisor*len(b.spools))
	for _, other := range b.spools {
		if other != target {
			limit -= max(other.diskBytes+other.job.plannedBytes, guaranteed)
		}
	}
	return max(limit, 0)
}
