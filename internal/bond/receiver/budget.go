package receiver

import (
	"sync/atomic"

	"example.com/fieldcam/internal/bond/codec"
)

// budgetShare is the percentage of a Budget up to which a class of frames may reserve memory. The
// differences between the shares are what each class keeps free for those above it.
type budgetShare int64

const (
	// Unwatched cameras lose their credit before they are refused, which leaves room for the frames
	// in flight. Live credit ends first, because the same frames need less memory as backfill.
	shareLiveCredit     budgetShare = 50
	shareBackfillCredit budgetShare = 62
	shareUnwatched      budgetShare = 72
	shareWatchedLive    budgetShare = 96
	// The next frame in live order releases the frames that wait for it.
	shareWatchedNextLive budgetShare = 100

	// oversizedDivisor defines an oversized frame as one above this fraction of the limit.
	oversizedDivisor = 4
	// cameraDivisor limits one camera's waiting frames to this fraction of the limit.
	cameraDivisor = 4
)

// Budget limits the reorder memory of all receivers on a node. It is safe for concurrent use.
//
// Frames of up to a quarter of the limit never make the total exceed it. A larger frame is admitted
// whenever a quarter is free, because it could otherwise never be uploaded.
type Budget struct {
	limit      int64
	used, peak atomic.Int64
	refusals   atomic.Uint64
}

// NewBudget returns a budget of limitBytes.
func NewBudget(limitBytes int64) *Budget { return &Budget{limit: limitBytes} }

// Used returns the reserved bytes.
func (b *Budget) Used() int64 { return b.used.Load() }

// Peak returns the highest value that Used has had.
func (b *Budget) Peak() int64 { return b.peak.Load() }

// Refusals returns the number of fragments refused for lack of memory. Senders resend them.
func (b *Budget) Refusals() uint64 { return b.refusals.Load() }

// WithholdsLiveCredit reports whether unwatched cameras have no credit for live frames.
func (b *Budget) WithholdsLiveCredit() bool { return b.computeCredit(shareLiveCredit, b.Used()) == 0 }

// computeCredit returns the size of the largest reservation that share admits with used bytes taken.
func (b *Budget) computeCredit(share budgetShare, used int64) int {
	available := b.limit*int64(share)/100 - used
	if available >= b.limit/oversizedDivisor {
		return codec.MaxCredit
	}
	return int(min(max(available, 0), codec.MaxCredit))
}

func (b *Budget) reserve(share budgetShare, size int) bool {
	for {
		used := b.used.Load()
		if size > b.computeCredit(share, used) {
			return false
		}
		if total := used + int64(size); b.used.CompareAndSwap(used, total) {
			b.raisePeak(total)
			return true
		}
	}
}

func (b *Budget) raisePeak(used int64) {
	for {
		if peak := b.peak.Load(); used <= peak || b.peak.CompareAndSwap(peak, used) {
			return
		}
	}
}

func (b *Budget) release(size int) { b.used.Add(-int64(size)) }
