package ingest

import (
	"sync"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

type eventKind uint8

const (
	eventDurable eventKind = iota
	eventDropped
	eventEpochEnd
	eventRecord
)

// event is a callback from ownership.
type event struct {
	kind   eventKind
	camera media.CameraID
	epoch  media.Epoch
	frames media.SequenceRange
}

// inboundBatch locates one relay message in inboxContents.data.
type inboundBatch struct {
	from       mesh.Member
	kind       mesh.Kind
	start, end int
}

type inboxContents struct {
	events  []event
	batches []inboundBatch
	data    []byte
}

// inbox passes input from other goroutines to a shard without waking it.
type inbox struct {
	// limitBytes limits the relayed datagrams that wait. More are dropped, and bond repairs the loss.
	// Events are limited by the frames that ownership holds.
	limitBytes int

	mutex          sync.Mutex // A leaf lock.
	filling, taken inboxContents
}

func (i *inbox) pushEvent(e event) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.filling.events = append(i.filling.events, e)
}

// pushBatch copies entries, or returns false if the inbox is full.
func (i *inbox) pushBatch(from mesh.Member, kind mesh.Kind, entries []byte) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	start := len(i.filling.data)
	if start+len(entries) > i.limitBytes {
		return false
	}
	i.filling.data = append(i.filling.data, entries...)
	i.filling.batches = append(i.filling.batches, inboundBatch{from, kind, start, len(i.filling.data)})
	return true
}

// swap returns all that was pushed since the last call. The result is valid until the next call.
func (i *inbox) swap() inboxContents {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.taken, i.filling = i.filling, inboxContents{i.taken.events[:0], i.taken.batches[:0], i.taken.data[:0]}
	return i.taken
}
