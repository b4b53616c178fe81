package spool

// SumSharedUsage returns the backlog of all spools that share the Budget of s, and the space that is left of it.
func (s *Spool) SumSharedUsage() (pendingBytes, freeBytes int64) {
	budget := s.config.Budget
	for _, member := range budget.spools {
		pendingBytes += member.Status().PendingBytes
	}
	return pendingBytes, max(budget.limit-budget.usedBytes(), 0)
}
