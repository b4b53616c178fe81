package fanout

import (
	"sort"
	"unsafe"

	"example.com/fieldcam/internal/media"
)

// entry is a cached frame.
type entry struct {
	media.Frame
	epoch           media.Epoch
	earliestCapture media.Instant
	arrivedAt       media.Instant
}

func (e *entry) getSize() int64 { return int64(len(e.Payload)) + int64(unsafe.Sizeof(*e)) }

// cache holds one camera's recent frames in rising sequence order. It need not start at a keyframe.
type cache struct {
	entries   []entry
	byteCount int64
	// lastSequence and lastKeyframe are the newest that were appended, even if they have been dropped.
	lastSequence media.Sequence
	lastKeyframe media.Sequence
	// skippedUntil is the newest frame that the upstream subscription left out. It is zero if there is
	// none, or once the cache has dropped a later frame.
	skippedUntil media.Sequence
}

// getUpstreamPosition returns the sequence after which the cache needs the owner's frames.
func (c *cache) getUpstreamPosition() media.Sequence { return max(c.lastSequence, c.skippedUntil) }

// hasSkippedFramesFor reports whether a viewer at sequence, which is zero for a new viewer, needs a
// frame that the upstream subscription left out.
func (c *cache) hasSkippedFramesFor(sequence media.Sequence) bool {
	return sequence < c.skippedUntil && (sequence != 0 || c.lastKeyframe == 0)
}

func (c *cache) startsAfterSuccessorOf(sequence media.Sequence) bool {
	return sequence != 0 && len(c.entries) > 0 && c.entries[0].Sequence-1 > sequence
}

func (c *cache) appendEntry(added entry) {
	c.entries = append(c.entries, added)
	c.byteCount += added.getSize()
	c.lastSequence = added.Sequence
	if added.IsKeyframe() {
		c.lastKeyframe = added.Sequence
	}
}

// dropOldest removes the first entry and returns its size.
func (c *cache) dropOldest() int64 {
	size := c.entries[0].getSize()
	c.entries[0], c.skippedUntil = entry{}, 0
	if c.entries = c.entries[1:]; len(c.entries) == 0 {
		c.entries = nil
	}
	c.byteCount -= size
	return size
}

// getEntriesAfter returns the entries whose sequence is above sequence.
func (c *cache) getEntriesAfter(sequence media.Sequence) []entry {
	return c.entries[sort.Search(len(c.entries), func(index int) bool { return c.entries[index].Sequence > sequence }):]
}
