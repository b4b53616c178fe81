package fanout

import (
	"cmp"
	"sort"
	"time"
	"unsafe"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

// minRateDuration keeps a GOP that has just begun from overstating the rate of its series.
const minRateDuration = 500 * time.Millisecond

// entry is a cached frame.
type entry struct {
	media.Frame
	epoch           media.Epoch
	retainedBytes   uint32
	sourceDelay     media.SourceDelay
	earliestCapture media.Instant
	arrivedAt       media.Instant
}

func newEntry(now media.Instant, epoch media.Epoch, delivery *media.Delivery) entry {
	return entry{
		Frame: delivery.Frame, epoch: epoch, earliestCapture: delivery.EarliestCapture, sourceDelay: delivery.SourceDelay, arrivedAt: now,
		retainedBytes: delivery.RetainedBytes,
	}
}

func (e *entry) size() int64 {
	return cmp.Or(int64(e.retainedBytes), int64(len(e.Payload))+int64(unsafe.Sizeof(*e)))
}

func (e *entry) priority() priority {
	switch {
	case !isVideoSeries(e.Sequence.Series()):
		return priorityNonVideo
	case e.IsKeyframe():
		return priorityKeyframe
	default:
		return priorityDelta
	}
}

// cache holds the recent frames of one series in rising sequence order. It need not start at a keyframe.
type cache struct {
	entries []entry
	// array is the backing array of entries, from its start.
	array     []entry
	byteCount int64
	// lastSequence and lastKeyframe are the newest that were appended, even if they have been dropped.
	lastSequence media.Sequence
	lastKeyframe media.Sequence
	// skippedUntil is the newest frame that the upstream subscription left out. It is zero if there is
	// none, or once the cache has had a keyframe and dropped a later frame.
	skippedUntil media.Sequence
	// newestPicture is the earliest capture of the last video frame appended. Until there is one, the frames
	// up to skippedUntil count as captured when they were left out.
	newestPicture media.Instant
	// codec is that of the last video frame appended.
	codec media.VideoCodec
	head  headState
}

// byteRate returns the bytes per second of the cached frames. An entry's own size stands for its headers.
func (c *cache) byteRate() float64 {
	if len(c.entries) == 0 {
		return 0
	}
	duration := c.entries[len(c.entries)-1].earliestCapture.Sub(c.entries[0].earliestCapture)
	return float64(c.byteCount) / max(duration, minRateDuration).Seconds()
}

// upstreamPosition returns the sequence after which the cache needs the source's frames.
func (c *cache) upstreamPosition() media.Sequence { return max(c.lastSequence, c.skippedUntil) }

// hasSkippedFramesFor reports whether a viewer at sequence, which is zero for a new viewer, needs a
// frame that the upstream subscription left out.
func (c *cache) hasSkippedFramesFor(sequence media.Sequence) bool {
	return sequence < c.skippedUntil && (sequence != 0 || c.lastKeyframe == 0)
}

func (c *cache) startsAfterSuccessorOf(sequence media.Sequence) bool {
	return sequence != 0 && len(c.entries) > 0 && c.entries[0].Sequence-1 > sequence
}

func (c *cache) appendEntry(added entry) {
	added.RetainPayload()
	if len(c.entries) == cap(c.entries) {
		c.reserveCapacity()
	}
	c.entries = append(c.entries, added)
	c.byteCount += added.size()
	c.lastSequence = added.Sequence
	if added.Track.IsVideo() {
		c.newestPicture, c.codec = added.earliestCapture, added.VideoCodec()
	}
	if added.IsKeyframe() {
		c.lastKeyframe = added.Sequence
	}
}

// reserveCapacity moves the entries, which end where the array ends, to the start of an array of at least twice their count.
func (c *cache) reserveCapacity() {
	const minArrayLength, maxReusedArrayLength = 4, 512
	if length := max(2*len(c.entries), minArrayLength); len(c.array) < length || len(c.array) > maxReusedArrayLength {
		c.array = make([]entry, length)
	}
	count := copy(c.array, c.entries)
	clear(c.entries)
	c.entries = c.array[:count]
}

// dropOldest removes the first entry and returns its size.
func (c *cache) dropOldest() int64 {
	const prefetchDistance = 4 // A keyframe ends a whole GOP, whose reference counts have left the CPU cache.
	if len(c.entries) > 2*prefetchDistance {
		prefetch.Value(c.entries[prefetchDistance].GetBuffer())
		prefetch.Value(&c.entries[2*prefetchDistance])
	}
	size := c.entries[0].size()
	c.entries[0].ReleasePayload()
	if c.entries[0] = (entry{}); c.lastKeyframe != 0 {
		c.skippedUntil = 0
	}
	if c.entries = c.entries[1:]; len(c.entries) == 0 {
		c.entries, c.array = nil, nil
	}
	c.byteCount -= size
	return size
}

// entriesAfter returns the entries whose sequence is above sequence.
func (c *cache) entriesAfter(sequence media.Sequence) []entry {
	// A reader that keeps up lacks at most the last entry. A binary search would load several cache lines.
	if last := len(c.entries) - 1; sequence >= c.lastSequence || last < 0 {
		return nil
	} else if sequence+1 == c.lastSequence {
		return c.entries[last:]
	}
	return c.entries[sort.Search(len(c.entries), func(index int) bool { return c.entries[index].Sequence > sequence }):]
}
