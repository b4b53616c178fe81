// Package transfer is the reading end of the management channel: it fetches one object in chunks, asks again for lost ones, and
// adapts its window. The other end keeps no state, so a transfer goes on through a takeover and resumes at any offset.
//
// A Reader is a state machine with no I/O, for one goroutine at a time. The package imports media and wire.
package transfer

import (
	"errors"
	"fmt"
	"strings"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxBufferedChunks limits the chunks from the first that TakeData has not returned. No Read asks for later ones.
const maxBufferedChunks = 1024

// ErrChanged says that the object's content changed during the transfer. The data that TakeData has returned is of the earlier one.
var ErrChanged = errors.New("the content changed during the transfer")

// RemoteError is the error that the holder of the object has reported.
type RemoteError struct{ Text string }

func (e RemoteError) Error() string { return e.Text }

type chunkState uint8

const (
	chunkMissing chunkState = iota
	chunkRequested
	chunkReceived
)

type slot struct {
	state chunkState
	// isRepeated says that the chunk may answer any of several Reads, so that it measures no round trip.
	isRepeated  bool
	requestedAt media.Instant
	data        []byte
}

// Reader fetches one object. After any other call, and at Deadline, call NextRead until it returns false.
type Reader struct {
	// request has the offset of slots[0].
	request wire.Read
	maxSize int64
	slots   []slot
	// size and version are valid if hasSize is set.
	hasSize  bool
	size     int64
	version  uint64
	window   window
	deadline media.Instant
	err      error
}

// NewReader returns a Reader of the object that request names, from request.Offset to its end. It fails for one above maxSize bytes.
func NewReader(now media.Instant, request wire.Read, maxSize int64) *Reader {
	return &Reader{request: request, maxSize: maxSize, slots: make([]slot, minWindow), window: newWindow(now), deadline: now}
}

// GetID returns the ID of the Reads.
func (r *Reader) GetID() wire.ReadID { return r.request.ID }

// GetVersion returns the object's wire.Chunk.Version, and whether a chunk has arrived.
func (r *Reader) GetVersion() (version uint64, isKnown bool) { return r.version, r.hasSize }

// Deadline returns when NextRead next has work, or media.Never.
func (r *Reader) Deadline() media.Instant { return r.deadline }

// Restart forgets the Reads in flight and all measurements, for a new session or path.
func (r *Reader) Restart(now media.Instant) {
	for index := range r.slots {
		if s := &r.slots[index]; s.state == chunkRequested {
			s.state, s.isRepeated = chunkMissing, true
		}
	}
	r.window, r.deadline = newWindow(now), now
}

// NextRead returns a Read to send, if one is due. It keeps at most maxWindow chunks in flight.
func (r *Reader) NextRead(now media.Instant, maxWindow int) (wire.Read, bool) {
	if now < r.deadline {
		return wire.Read{}, false
	}
	if r.deadline = media.Never; r.err != nil {
		return wire.Read{}, false
	}
	inFlightCount, first := r.expireRequests(now)
	size := r.window.updateSize(now, maxWindow)
	room := size - inFlightCount
	// A Read for each chunk would cost the other direction a tenth of the object's size.
	if first < 0 || room < min(wire.ReadChunkCount, (size+1)/2) {
		return wire.Read{}, false
	}
	read := r.request
	read.Offset += int64(first) * wire.ChunkSize
	for index := 0; index < wire.ReadChunkCount && first+index < len(r.slots) && room > 0; index++ {
		if s := &r.slots[first+index]; s.state == chunkMissing {
			s.state, s.requestedAt = chunkRequested, now
			read.Mask |= 1 << index
			room--
		}
	}
	r.deadline = now
	return read, true
}

// expireRequests returns the number of chunks in flight and the index of the first missing one, or -1. It lowers r.deadline to the next timeout.
func (r *Reader) expireRequests(now media.Instant) (inFlightCount, firstMissing int) {
	timeout, lostCount := r.window.getTimeout(), 0
	firstMissing = -1
	for index := range r.slots {
		s := &r.slots[index]
		if expiresAt := s.requestedAt.Add(timeout); s.state == chunkRequested && now < expiresAt {
			inFlightCount, r.deadline = inFlightCount+1, min(r.deadline, expiresAt)
		} else if s.state == chunkRequested {
			s.state, s.isRepeated = chunkMissing, true
			lostCount++
		}
		if s.state == chunkMissing && firstMissing < 0 {
			firstMissing = index
		}
	}
	r.window.observeLosses(now, lostCount)
	return inFlightCount, firstMissing
}

// HandleChunk keeps chunk.Data. It ignores a duplicate, and a failure other than wire.ReadFailed, which may pass.
func (r *Reader) HandleChunk(now media.Instant, chunk *wire.Chunk) {
	switch {
	case r.err != nil || chunk.Failure > wire.ReadFailed:
	case chunk.Failure == wire.ReadFailed:
		r.err = RemoteError{strings.ToValidUTF8(string(chunk.Data), "?")}
	case r.hasSize && (chunk.Size != r.size || chunk.Version != r.version):
		r.err = ErrChanged
	case chunk.Size > r.maxSize:
		r.err = fmt.Errorf("read %q: its size of %d bytes exceeds the limit of %d", r.request.Name, chunk.Size, r.maxSize)
	case chunk.Size < r.request.Offset:
		r.err = fmt.Errorf("read %q: offset %d is beyond its size of %d bytes", r.request.Name, r.request.Offset, chunk.Size)
	default:
		if !r.hasSize {
			r.hasSize, r.size, r.version = true, chunk.Size, chunk.Version
			r.resizeSlots()
		}
		r.storeChunk(now, chunk)
	}
}

func (r *Reader) storeChunk(now media.Instant, chunk *wire.Chunk) {
	distance := chunk.Offset - r.request.Offset
	if distance < 0 || distance%wire.ChunkSize != 0 || distance/wire.ChunkSize >= int64(len(r.slots)) ||
		int64(len(chunk.Data)) != min(r.size-chunk.Offset, wire.ChunkSize) {
		return
	}
	s := &r.slots[distance/wire.ChunkSize]
	if s.state == chunkReceived {
		return
	}
	if s.state == chunkRequested && !s.isRepeated {
		r.window.observeRoundTrip(now.Sub(s.requestedAt))
	}
	r.window.observeChunk(now, chunk.SentMicros)
	s.state, s.data, r.deadline = chunkReceived, chunk.Data, now
}

// resizeSlots gives each remaining chunk a slot, up to maxBufferedChunks.
func (r *Reader) resizeSlots() {
	count := int((min(r.size-r.request.Offset, maxBufferedChunks*wire.ChunkSize) + wire.ChunkSize - 1) / wire.ChunkSize)
	r.slots = append(r.slots[:min(count, len(r.slots))], make([]slot, max(count-len(r.slots), 0))...)
}

// TakeData appends the bytes that follow those of the previous call to buffer, and reports whether they end the object.
func (r *Reader) TakeData(now media.Instant, buffer []byte) (data []byte, isComplete bool, err error) {
	if r.err != nil {
		return buffer, false, r.err
	}
	count := 0
	for ; count < len(r.slots) && r.slots[count].state == chunkReceived; count++ {
		buffer = append(buffer, r.slots[count].data...)
		r.request.Offset += int64(len(r.slots[count].data))
	}
	if count > 0 {
		clear(r.slots[:count])
		r.slots, r.deadline = r.slots[count:], now
		r.resizeSlots()
	}
	return buffer, r.hasSize && len(r.slots) == 0, nil
}
