package shard

import (
	"slices"
	"sync"
	"unsafe"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/prefetch"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

type commitResult struct {
	store.Commit
	isSynced bool
}

type queuedNotice struct {
	camera media.CameraID
	notice wire.Notice
}

type replicationMessage struct {
	from mesh.Member
	data []byte
}

// datagramList holds copies of datagrams.
type datagramList struct {
	datagrams []datagram
	data      eventloop.ChunkQueue
}

func (l *datagramList) appendCopy(d datagram) {
	d.data = l.data.AppendContiguous(d.data)
	l.datagrams = append(l.datagrams, d)
	// The next call would otherwise wait, when it unlocks, for the lines that it has written.
	prefetch.SpareCapacity(d.data, wire.MaxDatagramSize)
	prefetch.SpareCapacity(l.datagrams, 1)
}

func (l *datagramList) countBytes() int {
	return l.data.Len() + len(l.datagrams)*int(unsafe.Sizeof(datagram{}))
}

func (l *datagramList) reset() {
	l.datagrams = truncate(l.datagrams)
	l.data.Reset()
}

// truncate returns an empty slice with the capacity of items, and drops their references.
func truncate[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// input is what the next poll handles. The lists without a byte limit have at most a few entries per camera.
type input struct {
	updates []coordinator.Update
	commits []commitResult
	hints   []priorityHint
	notices []queuedNotice
	// agentMessages are for the agents.
	agentMessages []agentMessage
	// reviews and reviewsAll are from Group.ReviewCameras.
	reviews    []media.CameraID
	reviewsAll bool

	messages     []replicationMessage
	messageBytes int
	// urgent holds datagrams from cameras, and replies those that their owners send through this edge.
	urgent, replies datagramList
}

func (in *input) countBytes() int {
	return in.messageBytes + in.urgent.countBytes() + in.replies.countBytes()
}

func (in *input) reset() {
	in.updates = truncate(in.updates)
	in.commits = truncate(in.commits)
	in.hints = truncate(in.hints)
	in.notices = truncate(in.notices)
	in.agentMessages = truncate(in.agentMessages)
	in.reviews, in.reviewsAll = in.reviews[:0], false
	in.messages = truncate(in.messages)
	in.messageBytes = 0
	in.urgent.reset()
	in.replies.reset()
}

// inbox passes input from other goroutines to a shard without waking it. What exceeds a limit is dropped, and
// the agent or the owner sends it again.
type inbox struct {
	// limitBytes applies to next and to deferred, each of which the shard holds a second time.
	limitBytes int

	mutex sync.Mutex // A leaf lock.
	next  input
	// deferred holds the datagrams of the next batch.
	deferred datagramList
}

func (i *inbox) edit(change func(*input)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change(&i.next)
}

// pushMessage keeps data. Half of the limit is for urgent input only.
func (i *inbox) pushMessage(from mesh.Member, kind mesh.Kind, data []byte) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	limitBytes := i.limitBytes
	if kind != mesh.KindUrgentReplication {
		limitBytes /= 2
	}
	if i.next.countBytes() > limitBytes {
		return false
	}
	i.next.messages = append(i.next.messages, replicationMessage{from, data})
	i.next.messageBytes += len(data)
	return true
}

// pushDatagram copies d into the list for the datagrams of relay messages of kind.
func (i *inbox) pushDatagram(kind mesh.Kind, d *datagram) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	list, usedBytes := &i.next.urgent, i.next.countBytes()
	switch kind {
	case mesh.KindDownlink:
		list = &i.next.replies
	case mesh.KindUplink:
		list, usedBytes = &i.deferred, i.deferred.countBytes()
	}
	if usedBytes > i.limitBytes {
		return false
	}
	list.appendCopy(*d)
	return true
}

// swapInput exchanges the waiting input with empty.
func (i *inbox) swapInput(empty *input) {
	i.edit(func(next *input) { *next, *empty = *empty, *next })
}

func (i *inbox) isDeferredHalfFull() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.deferred.countBytes() > i.limitBytes/2
}

// moveDeferred moves the deferred datagrams of camera to urgent.
func (i *inbox) moveDeferred(camera media.CameraID, urgent *datagramList) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.deferred.datagrams = slices.DeleteFunc(i.deferred.datagrams, func(d datagram) bool {
		if d.header.Camera == camera {
			urgent.appendCopy(d)
		}
		return d.header.Camera == camera
	})
}

// swapDeferred exchanges the deferred datagrams with empty.
func (i *inbox) swapDeferred(empty *datagramList) {
	i.edit(func(*input) { i.deferred, *empty = *empty, i.deferred })
}
