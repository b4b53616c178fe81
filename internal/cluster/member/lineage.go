package member

import (
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
)

// Lineage numbers the etcd clusters that have held one fieldcam cluster's state: the first, and
// one more for each restore. It forms the high bits of revisions and log indexes, so that both keep
// rising when a restore starts etcd's own counters again.
type Lineage int64

const lineageShift = voters.LineageShift

var firstLineageTime = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// GetLineage returns the lineage that produced a revision or a log index.
func GetLineage[T control.Revision | uint64](position T) Lineage {
	return Lineage(position >> lineageShift)
}

// Next returns the lineage for a cluster bootstrapped at now. It counts minutes, so that it also exceeds
// that of an earlier restore from the same backup.
func (l Lineage) Next(now time.Time) Lineage {
	return max(l+1, Lineage(now.Sub(firstLineageTime)/time.Minute))
}

// FirstIndex returns a log index below all of this lineage and above all of earlier ones.
func (l Lineage) FirstIndex() uint64 { return uint64(l) << lineageShift }

func (l Lineage) toPosition(term, index uint64) voters.LogPosition {
	return voters.LogPosition{Term: l.FirstIndex() + term, Index: l.FirstIndex() + index}
}

func (l Lineage) toRevision(etcdRevision int64) control.Revision {
	return control.Revision(int64(l)<<lineageShift + etcdRevision)
}

func (l Lineage) toEtcdRevision(revision control.Revision) int64 {
	return int64(revision) - int64(l)<<lineageShift
}
