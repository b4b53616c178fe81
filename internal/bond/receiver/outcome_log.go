package receiver

import (
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/media"
)

// outcomeLog conveys durable acks, drop reports and refusals reliably. Every ack repeats a window of numbered
// outcomes until the sender confirms them. Outcomes beyond the window wait in sets, where they merge.
type outcomeLog struct {
	waiting [codec.OutcomeKindCount]media.SequenceSet
	window  fifo.Queue[codec.Outcome]
	// firstIndex is the number of the window's first outcome, modulo 2^16.
	firstIndex uint16
}

// confirm removes the outcomes before appliedCount, which is stale in a reordered packet.
func (l *outcomeLog) confirm(appliedCount uint16) {
	if count := int(appliedCount - l.firstIndex); count > 0 && count <= l.window.Len() {
		l.window.DropFirst(count)
		l.firstIndex = appliedCount
	}
}

// fillWindow moves waiting outcomes into the window and returns it.
func (l *outcomeLog) fillWindow() []codec.Outcome {
	for kind := range l.waiting {
		waiting := &l.waiting[kind]
		count := min(len(*waiting), codec.MaxOutcomesPerAck-l.window.Len())
		if count == 0 {
			continue
		}
		for _, sequences := range (*waiting)[:count] {
			l.window.Push(codec.Outcome{Sequences: sequences, Kind: codec.OutcomeKind(kind)})
		}
		*waiting = append((*waiting)[:0], (*waiting)[count:]...)
	}
	return l.window.Items()
}

func (l *outcomeLog) add(entry codec.Outcome) { l.waiting[entry.Kind].Add(entry.Sequences) }
