package bond

import "time"

const (
	maxReorderWindow = 100 * time.Millisecond
	reorderMargin    = 3 * time.Millisecond
	// reorderDecayPackets is the time constant of the window's decay, in packets.
	reorderDecayPackets = 4096
)

// reorderTracker learns how long a missing packet may still arrive after a later one on its path.
// The window is zero on a path that keeps order, where a gap is therefore repaired at once.
type reorderTracker struct{ window time.Duration }

func (t *reorderTracker) reorderWindow() time.Duration { return t.window }

func (t *reorderTracker) observeInOrder() { t.window -= t.window / reorderDecayPackets }

func (t *reorderTracker) observeReordered(lateness time.Duration) {
	t.window = min(max(t.window, lateness+reorderMargin), maxReorderWindow)
}
