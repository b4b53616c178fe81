package deterministic

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/ownership/record"
)

// maxMergeDelay is the longest time for which a restored cluster runs before a surviving copy of the control state returns.
const maxMergeDelay = 3 * time.Second

// restoreBackup takes a backup. When the fault ends, it stops every node and starts the cluster from that backup, unless an
// operator is changing a key or has restored another backup since. The changes that the backup lacks return later, as those of a
// surviving data directory do.
func (s *Simulation) restoreBackup(*node) func() {
	takenAt, backup, restoreCount := s.now, s.listRecordEntries(), s.summary.Restores
	return func() {
		if s.summary.Restores > restoreCount || slices.ContainsFunc(s.cameras, func(c *camera) bool { return c.isChangingKey }) {
			return
		}
		s.writeTrace("the backup of %v is restored", takenAt.Sub(0))
		s.summary.Restores++
		surviving := s.listRecordEntries()
		s.killCluster()()
		for index, c := range s.cameras {
			restored, err := record.AdvanceForRestore(backup[index], s.now.Sub(takenAt))
			if s.requireSuccess(err) {
				c.restoreRecord(restored, surviving[index])
			}
		}
	}
}

func (s *Simulation) listRecordEntries() (entries []control.Entry) {
	for _, c := range s.cameras {
		entries = append(entries, c.getRecordEntry())
	}
	return entries
}

func (c *camera) getRecordEntry() control.Entry {
	op := record.NewSwapOp(c.getRecord())
	return control.Entry{Key: op.Key, Value: op.Value, Revision: op.ExpectedRevision}
}

// restoreRecord suspends the camera's revocations until the surviving record is merged, and no earlier configuration can be running.
func (c *camera) restoreRecord(restored, surviving control.Entry) {
	s, firstValidGeneration := c.sim, c.firstValidGeneration
	c.isChangingKey, c.firstValidGeneration = true, 0
	for _, sent := range c.sentFrames {
		sent.isRevoked = false
	}
	if s.control.putRecord(restored.Key, restored.Value) == nil {
		return
	}
	c.checkCommit(c.getRecord())
	s.scheduleAfter(s.drawDuration(0, maxMergeDelay), func() {
		previous, current := c.getRecord(), c.getRecordEntry()
		merged, _, err := record.Merge(current, surviving, control.MergeContext{IsEarlier: true})
		if s.requireSuccess(err) && !slices.Equal(merged, current.Value) && s.control.putRecord(current.Key, merged) != nil {
			s.writeTrace("the surviving record of camera %d is merged", c.id)
			s.checkRecordChange(previous, c.getRecord())
		}
		c.submitEdit(record.ApproveWithheld, func() { c.isChangingKey, c.firstValidGeneration = false, firstValidGeneration })
	})
}
