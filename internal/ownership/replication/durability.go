package replication

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxReportBytes is the size at which a batch of commit reports is sent.
const maxReportBytes = 64 << 10

// HandleCommit processes the store's report of appended frames: synced if err is nil, lost otherwise.
// Each owner gets the reports of all its cameras in one mesh message.
func (r *Replicator) HandleCommit(commits []store.Commit, err error) {
	reportType := typeDurable
	if err != nil {
		reportType = typeDropped
	}
	reports := map[mesh.NodeID][]byte{}
	for _, commit := range commits {
		s := r.streams[commit.Camera]
		switch {
		case s == nil || s.isSealed || s.record.Epoch != commit.Epoch:
		case s.role == roleReplica:
			owner := s.partner.Node
			report := message{kind: reportType, camera: commit.Camera, epoch: commit.Epoch, sequences: commit.Range}
			if reports[owner] = report.appendHeader(reports[owner]); len(reports[owner]) >= maxReportBytes {
				r.config.Network.Send(owner, mesh.KindReplication, reports[owner])
				delete(reports, owner)
			}
		case err != nil:
			r.dropFrames(s, commit.Range)
		default:
			r.markSynced(s, roleOwner, commit.Range)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(reports)) {
		r.config.Network.Send(owner, mesh.KindReplication, reports[owner])
	}
}

func (r *Replicator) markSynced(s *stream, member role, sequences media.SequenceRange) {
	for _, durable := range s.ledger.markSynced(member, sequences) {
		r.statistics.DurableFrames += durable.Len()
		r.config.OnDurable(s.record.Camera, s.record.Epoch, durable)
	}
}

// dropFrames reports the unacknowledged frames among sequences as dropped.
func (r *Replicator) dropFrames(s *stream, sequences media.SequenceRange) {
	for _, dropped := range s.ledger.unacknowledged.Intersect(sequences) {
		s.ledger.removeRange(dropped)
		s.backfillPauseSweeps = int(backfillPause / sweepInterval)
		r.statistics.DroppedFrames += dropped.Len()
		r.config.OnDropped(s.record.Camera, s.record.Epoch, dropped)
	}
}

// dropExpired drops the frames whose acceptance or commit report was lost, or whose disk has stalled.
func (r *Replicator) dropExpired(s *stream) {
	for _, expired := range s.ledger.takeExpired() {
		r.dropFrames(s, expired)
	}
	count := 0
	for count < len(s.backfill) && !s.ledger.unacknowledged.Contains(s.backfill[count].Sequence) {
		count++
	}
	r.releaseBackfill(s, count)
}
