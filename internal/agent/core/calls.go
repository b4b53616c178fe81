package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxCalls limits the calls that run or whose answers are kept. A new one replaces the answer that was read longest ago, or is
	// ignored until its caller repeats it.
	maxCalls = 8
	// answerTimeout is how long an answer is kept after its latest read. It exceeds the silence that a caller waits for.
	answerTimeout = 20 * time.Second
	// maxShortAnswerSize, in bytes, is what may be sent even if live video fills the modems.
	maxShortAnswerSize = 256
	// starvedChunkInterval is the period of an answer's chunks while live video leaves no room: 9 kbit/s. Such a camera is the one
	// whose log is needed.
	starvedChunkInterval = time.Second
	// maxRequestedChunks limits the chunks of one call that wait for the sender.
	maxRequestedChunks = 128
)

// call is a method that the cluster has called. It is kept so that a repeated read does not run the method again.
type call struct {
	id         wire.ReadID
	lastReadAt media.Instant
	isAnswered bool
	answer     []byte
	version    uint64
	err        error
	// firstRead waits for the answer.
	firstRead wire.Read
	// requestedOffsets are those of the chunks to send, in rising order.
	requestedOffsets []int64
}

func (m *managementState) findCall(id wire.ReadID) *call {
	if index := slices.IndexFunc(m.calls, func(known *call) bool { return known.id == id }); index >= 0 {
		return m.calls[index]
	}
	return nil
}

// makeRoomForCall reports whether another call fits.
func (m *managementState) makeRoomForCall() bool {
	if len(m.calls) < maxCalls {
		return true
	}
	oldest := -1
	for index, known := range m.calls {
		if known.isAnswered && (oldest < 0 || known.lastReadAt < m.calls[oldest].lastReadAt) {
			oldest = index
		}
	}
	if oldest >= 0 {
		m.calls = slices.Delete(m.calls, oldest, oldest+1)
	}
	return oldest >= 0
}

func (c *Core) handleRead(now media.Instant, read *wire.Read) {
	m := &c.management
	if known := m.findCall(read.ID); known != nil {
		if known.lastReadAt = now; known.isAnswered {
			m.queueChunks(known, read)
		}
	} else if m.makeRoomForCall() {
		m.calls = append(m.calls, &call{id: read.ID, lastReadAt: now, firstRead: *read})
		c.config.Manager.HandleCall(now, read.ID, read.Name, read.Argument)
	}
}

// AnswerCall ends a Manager.HandleCall with answer, which it keeps, or with err.
func (c *Core) AnswerCall(now media.Instant, id wire.ReadID, answer []byte, err error) {
	known := c.management.findCall(id)
	if known == nil || known.isAnswered {
		return
	}
	if err == nil && len(answer) > wire.MaxAnswerSize {
		answer, err = nil, fmt.Errorf("the answer of %d bytes exceeds the limit of %d", len(answer), wire.MaxAnswerSize)
	}
	known.isAnswered, known.answer, known.version, known.err = true, answer, xxhash.Sum64(answer), err
	known.lastReadAt, c.management.deadline = now, now
	c.management.queueChunks(known, &known.firstRead)
}

func (k *call) encodeChunk(offset int64) []byte {
	if k.err != nil {
		return wire.NewFailedChunk(k.id, k.err).Encode()
	}
	rest := k.answer[min(offset, int64(len(k.answer))):]
	return wire.Chunk{ID: k.id, Offset: offset, Size: int64(len(k.answer)), Version: k.version, Data: rest[:min(len(rest), wire.ChunkSize)]}.Encode()
}

func (m *managementState) queueChunks(known *call, read *wire.Read) {
	if len(known.answer) <= maxShortAnswerSize {
		if len(m.shortAnswers) < maxCalls {
			m.shortAnswers = append(m.shortAnswers, known.encodeChunk(0))
		}
		return
	}
	for _, offset := range read.ListOffsets(int64(len(known.answer))) {
		if index, isQueued := slices.BinarySearch(known.requestedOffsets, offset); !isQueued && len(known.requestedOffsets) < maxRequestedChunks {
			known.requestedOffsets = slices.Insert(known.requestedOffsets, index, offset)
		}
	}
}

// advanceCalls forgets expired answers, and gives the sender the next chunk.
func (c *Core) advanceCalls(now media.Instant) {
	m := &c.management
	m.calls = slices.DeleteFunc(m.calls, func(known *call) bool { return known.isAnswered && now.Sub(known.lastReadAt) > answerTimeout })
	for _, known := range m.calls {
		switch {
		case len(known.requestedOffsets) == 0:
			continue
		case c.sender.CanSendBulkMessage():
			c.sender.SendBulkMessage(known.encodeChunk(known.requestedOffsets[0]))
		case now.Sub(m.lastChunkAt) >= starvedChunkInterval && len(m.shortAnswers) == 0:
			m.shortAnswers = append(m.shortAnswers, known.encodeChunk(known.requestedOffsets[0]))
		default:
			continue
		}
		known.requestedOffsets, m.lastChunkAt = known.requestedOffsets[1:], now
	}
}
