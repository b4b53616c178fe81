package restore

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// isSameHistory reports whether one of two states continues the other. Each needs its revision and its seed.
func isSameHistory(a, b control.Update) bool {
	return a.Revision>>control.LineageShift == b.Revision>>control.LineageShift && control.FindSeed(a.Entries).Name == control.FindSeed(b.Entries).Name
}

// AdvanceState returns own with the later commits of its history that a data directory has. A state directory is saved only every
// few seconds, and a merge would merely list the accounts and grants that were confirmed since.
func (c *Copies) AdvanceState(own control.Update) control.Update {
	newest := c.ReadNewest()
	if newest.Revision <= own.Revision || !isSameHistory(newest, own) || IsQuarantined(own) {
		return own
	}
	uncopied := slices.DeleteFunc(slices.Clone(own.Entries), func(entry control.Entry) bool { return IsCopied(entry.Key) })
	own.Revision, own.Entries = newest.Revision, slices.Concat(newest.Entries, uncopied)
	return own
}
