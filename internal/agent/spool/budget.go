package spool

import (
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
	limit int64
	// followsDisk makes limit follow the free space, so that reservedBytes stay free whatever else writes to the disk.
	followsDisk   bool
	reservedBytes int64
	spools        []*Spool
}

// NewBudget returns a budget of limit bytes of segment files. Zero means all free space, except for a tenth of
// what is available when the spools open.
func NewBudget(limit int64) *Budget {
	if limit == 0 {
		return &Budget{limit: math.MaxInt64, followsDisk: true}
	}
	return &Budget{limit: limit}
}

func (b *Budget) addSpool(s *Spool) {
	b.spools = append(b.spools, s)
	if !b.followsDisk {
		return
	}
	if usage, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil {
		b.reservedBytes = (b.usedBytes() + int64(usage.AvailBytes)) / reserveDivisor
		b.setAvailableBytes(usage.AvailBytes)
	}
}

// RemoveSpool gives the share of a closed spool to the others.
func (b *Budget) RemoveSpool(s *Spool) {
	b.spools = slices.DeleteFunc(b.spools, func(other *Spool) bool { return other == s })
}

func (b *Budget) setAvailableBytes(available uint64) {
	b.limit = max(b.usedBytes()+int64(available)-b.reservedBytes, 0)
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
