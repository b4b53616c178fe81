package core

import (
	"cmp"
	"maps"
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// A power loss forgets the traffic of usageSaveInterval, or less than minSavedUsageBytes, but never that a budget is spent.
	usageSaveInterval  = 5 * time.Second
	minSavedUsageBytes = 256 << 10
)

// budgetState adds a camera's traffic to the counts of the modems that its vehicle shares. Every camera saves those counts whole,
// so they outlive the removal of any camera but the last.
type budgetState struct {
	// countedBytes is the part of report.usage that each path's modem has.
	countedBytes [wire.MaxPaths]uint64
	nextSaveAt   media.Instant
	exhausted    codec.PathMask
	// isDetached says that the modems belong to another goroutine.
	isDetached bool
}

// countModemUsage brings the modems' counts up to date.
func (c *Core) countModemUsage(now media.Instant) {
	for index := range c.paths {
		usage, total := &c.paths[index].modem.Usage, c.report.usage[index].SentBytes+c.report.usage[index].ReceivedBytes
		if c.clock.isMeasured {
			usage.SetClusterTime(c.clock.getClusterTime(now))
		}
		usage.Bytes += int64(total - c.budget.countedBytes[index])
		c.budget.countedBytes[index] = total
	}
}

// saveModemUsage saves the counts if one differs from its saved value by at least minBytes.
func (c *Core) saveModemUsage(minBytes int64) {
	metadata, hasChanged := c.spool.Metadata(), false
	current := map[string]spool.ModemUsage{}
	for index := range c.paths {
		name, usage := c.getPathName(index), spool.ModemUsage(c.paths[index].modem.Usage)
		saved := metadata.ModemUsage[name]
		hasChanged = hasChanged || usage.Month != saved.Month && saved.Month != 0 || usage.Bytes-saved.Bytes >= minBytes
		current[name] = usage
	}
	if !hasChanged {
		return
	}
	// A modem that has left the configuration may return within its month.
	kept := maps.Clone(current)
	for name, saved := range metadata.ModemUsage {
		if _, isCurrent := current[name]; !isCurrent && saved.Month >= c.paths[0].modem.Usage.Month {
			kept[name] = saved
		}
	}
	metadata.ModemUsage = kept
	c.spool.SetMetadata(metadata)
}

// flushModemUsage precedes the end of the run, and a change of its modems.
func (c *Core) flushModemUsage() {
	if !c.budget.isDetached {
		c.countModemUsage(c.now)
		c.saveModemUsage(1)
	}
}

func (c *Core) restoreModemUsage() {
	for index := range c.paths {
		c.paths[index].modem.Usage.Merge(bond.MonthlyUsage(c.spool.Metadata().ModemUsage[c.getPathName(index)]))
	}
}

func (c *Core) getModemBudget(index int) wire.ModemBudget {
	modem := c.paths[index].modem
	budget := wire.ModemBudget{UsedBytes: modem.Usage.Bytes}
	if !modem.IsUnmetered() {
		budget.LimitBytes = cmp.Or(modem.GetMonthlyBudgetBytes(), c.getUploadPolicy().ModemBudgetBytes)
	}
	return budget
}

// listModemBudgets returns nil if no modem has a budget.
func (c *Core) listModemBudgets() []wire.ModemBudget {
	budgets, hasLimit := make([]wire.ModemBudget, len(c.paths)), false
	for index := range budgets {
		budgets[index] = c.getModemBudget(index)
		hasLimit = hasLimit || budgets[index].LimitBytes > 0
	}
	if !hasLimit {
		return nil
	}
	return budgets
}

// updateModemBudgets returns the paths that are past their budgets.
func (c *Core) updateModemBudgets(now media.Instant) (exhausted codec.PathMask) {
	c.countModemUsage(now)
	for index := range c.paths {
		if c.getModemBudget(index).IsExhausted() {
			exhausted |= 1 << index
		}
	}
	switch b := &c.budget; {
	case exhausted != b.exhausted:
		b.exhausted = exhausted
		c.saveModemUsage(1)
	case now >= b.nextSaveAt:
		b.nextSaveAt = now.Add(usageSaveInterval)
		c.saveModemUsage(minSavedUsageBytes)
	}
	return exhausted
}
