package bond

import "example.com/fieldcam/internal/media"

// outcomeLog conveys durable acks and drop reports reliably. Every ack repeats a window of numbered
// outcomes until the sender confirms them. Outcomes beyond the window wait in sets, where they merge.
type outcomeLog struct {
	durable, dropped media.SequenceSet
	window           queue[outcome]
	// firstIndex is the number of the window's first outcome, modulo 2^16.
	firstIndex uint16
}

// confirm removes the outcomes before appliedCount, which is stale in a reordered packet.
func (l *outcomeLog) confirm(appliedCount uint16) {
	if count := int(appliedCount - l.firstIndex); count > 0 && count <= l.window.len() {
		l.window.dropFirst(count)
		l.firstIndex = appliedCount
	}
}

// fillWindow moves waiting outcomes into the window and returns it.
func (l *outcomeLog) fillWindow() []outcome {
	l.moveToWindow(&l.durable, false)
	l.moveToWindow(&l.dropped, true)
	return l.window.items()
}

func (l *outcomeLog) moveToWindow(waiting *media.SequenceSet, isDropped bool) {
	count := min(len(*waiting), maxOutcomesPerAck-l.window.len())
	for _, sequences := range (*waiting)[:count] {
		l.window.push(outcome{sequences, isDropped})
	}
	*waiting = append((*waiting)[:0], (*waiting)[count:]...)
}
