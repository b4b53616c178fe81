package replication

// memoryBudget divides Config.MemoryLimitBytes. As memory fills, the order of shedding is: backfill,
// GOPs of unwatched cameras, GOPs of watched cameras, all history, unwatched live frames, watched
// live frames.
type memoryBudget struct {
	limitBytes int64
	// liveBytes and backfillBytes count frames that the replica has not accepted.
	liveBytes, backfillBytes int64
	historyBytes             int64
}

func (b *memoryBudget) getUsedBytes() int64 { return b.liveBytes + b.backfillBytes + b.historyBytes }

func (b *memoryBudget) isWithinPercent(bytes, percent int64) bool {
	return bytes*100 <= b.limitBytes*percent
}

// fitsBackfill ignores the GOPs, which fill their share in steady state and must not stop backfill.
func (b *memoryBudget) fitsBackfill(frameBytes int64) bool {
	return b.isWithinPercent(b.liveBytes+b.backfillBytes, 10) && b.fitsLive(frameBytes, false)
}

func (b *memoryBudget) fitsGOP(isWatched bool) bool {
	if isWatched {
		return b.isWithinPercent(b.getUsedBytes(), 70)
	}
	return b.isWithinPercent(b.getUsedBytes(), 33)
}

func (b *memoryBudget) fitsTail(frameBytes int64) bool {
	return b.isWithinPercent(b.getUsedBytes()+frameBytes, 78)
}

func (b *memoryBudget) fitsLive(frameBytes int64, isWatched bool) bool {
	if isWatched {
		return b.isWithinPercent(b.getUsedBytes()+frameBytes, 100)
	}
	return b.isWithinPercent(b.getUsedBytes()+frameBytes, 90)
}

// backfillQueueLimit is the filled share of a mesh queue at which backfill pauses.
const backfillQueueLimit = 0.5

// getLiveQueueLimit returns the filled share of the mesh's live queue up to which a frame is sent.
// Relayed packets and fan-out share that queue, so the burst of unaccepted frames after a takeover leaves
// room for them and for the cameras that are up to date.
func getLiveQueueLimit(isWatched, isNewestFrame bool) float64 {
	limit := 0.2
	if isWatched {
		limit += 0.3
	}
	if isNewestFrame {
		limit += 0.25
	}
	return limit
}
