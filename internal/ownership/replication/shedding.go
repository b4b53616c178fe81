package replication

import "example.com/fieldcam/internal/cluster/mesh"

// memoryBudget divides Config.MemoryLimitBytes. As memory fills, the order of shedding is: backfill,
// GOPs of unwatched cameras, GOPs of watched cameras, all history and the unsynced frames, unwatched live frames, watched
// live frames.
type memoryBudget struct {
	limitBytes int64
	// liveBytes and backfillBytes count frames that no follower has accepted.
	liveBytes, backfillBytes    int64
	historyBytes, unsyncedBytes int64
}

func (b *memoryBudget) getUsedBytes() int64 {
	return b.liveBytes + b.backfillBytes + b.historyBytes + b.unsyncedBytes
}

func (b *memoryBudget) isWithinPercent(bytes, percent int64) bool {
	return bytes*100 <= b.limitBytes*percent
}

// invitesBackfill ignores the GOPs, which fill their share in steady state and must not stop backfill.
func (b *memoryBudget) invitesBackfill() bool {
	return b.isWithinPercent(b.liveBytes+b.backfillBytes, 10) && b.fitsLive(0, false)
}

// fitsBackfill admits a frame that has arrived. Live frames do not count against its share: those that came during its round trip
// could otherwise displace every invited frame.
func (b *memoryBudget) fitsBackfill(frameBytes int64) bool {
	return b.isWithinPercent(b.backfillBytes, 10) && b.fitsLive(frameBytes, false)
}

// fitsExtents keeps frames that wait for an extent from taking the share of backfill.
func (b *memoryBudget) fitsExtents() bool { return b.isWithinPercent(b.liveBytes, 5) }

func (b *memoryBudget) fitsGOP(isWatched bool) bool {
	if isWatched {
		return b.isWithinPercent(b.getUsedBytes(), 70)
	}
	return b.isWithinPercent(b.getUsedBytes()-b.unsyncedBytes, 33)
}

func (b *memoryBudget) fitsTail(frameBytes int64) bool {
	return b.isWithinPercent(b.getUsedBytes()+frameBytes, 78)
}

func (b *memoryBudget) fitsUnsynced(frameBytes int64) bool {
	return b.isWithinPercent(b.unsyncedBytes+frameBytes, 25) && b.fitsTail(frameBytes)
}

func (b *memoryBudget) fitsLive(frameBytes int64, isWatched bool) bool {
	if isWatched {
		return b.isWithinPercent(b.getUsedBytes()+frameBytes, 100)
	}
	return b.isWithinPercent(b.getUsedBytes()+frameBytes, 90)
}

// isCongested reports whether the mesh queue for kind is half full. The other half takes the frames that are
// already on their way, and the other messages of that lane.
func (r *Replicator) isCongested(f *follower, kind mesh.Kind) bool {
	return r.config.Network.QueueUsage(f.member.Node, kind) >= 0.5
}
