package ingest

import (
	"sync"

	"example.com/fieldcam/internal/chunkqueue"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

type eventKind uint8

const (
	eventDurable eventKind = iota
	eventDropped
	eventRefused
	eventEpochEnd
	eventRecord
)

// event is a callback from ownership.
type event struct {
	kind    eventKind
	camera  media.CameraID
	epoch   media.Epoch
	frames  media.SequenceRange
	refusal media.FrameRefusal
}

// inboundBatch is one relay message. Its entries are in inboxContents.data.
type inboundBatch struct {
	from    mesh.Member
	kind    mesh.Kind
	entries []byte
}

type inboxContents struct {
	events  []event
	batches []inboundBatch
	data    chunkqueue.Queue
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
	if i.filling.data.Len()+len(entries) > i.limitBytes {
		return false
	}
	i.filling.batches = append(i.filling.batches, inboundBatch{from, kind, i.filling.data.AppendContiguous(entries)})
	return true
}

// swap returns all that was pushed since the last call. The result is valid until release.
func (i *inbox) swap() inboxContents {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.taken, i.filling = i.filling, inboxContents{i.taken.events[:0], i.taken.batches[:0], i.taken.data}
	return i.taken
}

// release frees the result of the last swap.
func (i *inbox) release() {
	clear(i.taken.batches)
	i.taken.data.Reset()
}
