package estimate

import "time"

// Parameters of ReorderTracker.
const (
	MaxReorderWindow = 100 * time.Millisecond
	ReorderMargin    = 3 * time.Millisecond
	// reorderDecayPackets is the time constant of the window's decay, in packets.
	reorderDecayPackets = 4096
)

// ReorderTracker learns how long a missing packet may still arrive after a later one on its path.
// The window is zero on a path that keeps order, where a gap is therefore repaired at once.
type ReorderTracker struct{ window time.Duration }

// ReorderWindow returns how long to wait for a missing packet.
func (t *ReorderTracker) ReorderWindow() time.Duration { return t.window }

// ObserveInOrder lets the window decay.
func (t *ReorderTracker) ObserveInOrder() { t.window -= t.window / reorderDecayPackets }

// ObserveReordered widens the window to cover lateness.
func (t *ReorderTracker) ObserveReordered(lateness time.Duration) {
	t.window = min(max(t.window, lateness+ReorderMargin), MaxReorderWindow)
}
