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
	// limit is at most maxLimit, and follows the free space so that reservedBytes stay free whatever else writes to the disk.
	limit, maxLimit int64
	reservedBytes   int64
	spools          []*Spool
}

// NewBudget returns a budget of limit bytes of segment files. Zero means all free space, except for a tenth of
// what is available when the spools open.
func NewBudget(limit int64) *Budget {
	limit = cmp.Or(limit, math.MaxInt64)
	return &Budget{limit: limit, maxLimit: limit}
}

func (b *Budget) addSpool(s *Spool) {
	b.spools = append(b.spools, s)
	if usage, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil {
		b.reservedBytes = (b.usedBytes() + int64(usage.AvailBytes)) / reserveDivisor
		if b.maxLimit != math.MaxInt64 {
			b.reservedBytes = min(b.reservedBytes, compactionHeadroom)
		}
		b.setAvailableBytes(usage.AvailBytes)
	}
}

// RemoveSpool gives the share of a closed spool to the others.
func (b *Budget) RemoveSpool(s *Spool) {
	b.spools = slices.DeleteFunc(b.spools, func(other *Spool) bool { return other == s })
}

func (b *Budget) setAvailableBytes(available uint64) {
	b.limit = min(max(b.usedBytes()+int64(available)-b.reservedBytes, 0), b.maxLimit)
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
