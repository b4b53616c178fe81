package bond

import "example.com/fieldcam/internal/media"

// outcomeLog conveys durable acks, drop reports and refusals reliably. Every ack repeats a window of numbered
// outcomes until the sender confirms them. Outcomes beyond the window wait in sets, where they merge.
type outcomeLog struct {
	format  Format
	waiting [outcomeKindCount]media.SequenceSet
	window  queue[outcome]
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

// add queues entry, unless the session's format cannot encode its kind.
func (l *outcomeLog) add(entry outcome) {
	if uint64(entry.kind) < l.format.countOutcomeKinds() {
		l.waiting[entry.kind].Add(entry.sequences)
	}
}

// fillWindow moves waiting outcomes into the window and returns it.
func (l *outcomeLog) fillWindow() []outcome {
	for kind := range l.waiting {
		waiting := &l.waiting[kind]
		count := min(len(*waiting), maxOutcomesPerAck-l.window.len())
		if count == 0 {
			continue
		}
		for _, sequences := range (*waiting)[:count] {
			l.window.push(outcome{sequences, outcomeKind(kind)})
		}
		*waiting = append((*waiting)[:0], (*waiting)[count:]...)
	}
	return l.window.items()
}
