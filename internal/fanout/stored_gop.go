package fanout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// gopReaderCount is the number of GOPs that are read from the store at once. Each takes up to maxStreamBytes.
	gopReaderCount = 8
	// maxQueuedGOPReads limits the reads that wait. A viewer beyond it waits for the next keyframe.
	maxQueuedGOPReads = 1024
	// gopReadTimeout covers the wait in that queue, the commit of the GOP's last frames, and the read.
	gopReadTimeout = 2 * time.Second
)

// GOPReader calls visit, in order, for the stored frames that precede next, from keyframe on. If keyframe is zero it starts at the
// last one before next. It waits for frames that are not yet committed. A payload is valid only during its call.
type GOPReader func(ctx context.Context, keyframe media.Sequence, next *media.Frame, visit func(media.Frame) error) error

// headState is the progress of restoring the head of a GOP: its frames from the keyframe to the first cached one.
type headState uint8

const (
	headNotNeeded headState = iota
	// headNeeded waits for a picture, from which the stored frames are dated.
	headNeeded
	headReading
)

// gopRead is a request to read the head of a GOP.
type gopRead struct {
	stream   *stream
	keyframe media.Sequence
	// next is the first cached frame and picture the first cached picture, both without their payloads.
	next, picture entry
	deadline      time.Time
}

// hasKeyframe reports whether the newest keyframe is cached.
func (c *cache) hasKeyframe() bool {
	return len(c.entries) > 0 && c.entries[0].Sequence <= c.lastKeyframe
}

// lacksHeadFor reports whether a reader at sequence, which is zero for a new one, can decode none of the cached pictures.
func (c *cache) lacksHeadFor(sequence media.Sequence) bool {
	return !c.hasKeyframe() && sequence < c.lastSequence && (len(c.entries) == 0 || sequence+1 < c.entries[0].Sequence)
}

// restoreHeadFor gets back the evicted main video that a reader at sequence needs. The owner reads it from its store. Another node
// asks its source, once it next calls updateSource. The low rate needs neither, since the agent sends its GOP on demand.
func (s *stream) restoreHeadFor(sequence media.Sequence) {
	switch cached := &s.caches[media.SeriesMain]; {
	case !s.isOwned():
		if cached.lastKeyframe != 0 && cached.lacksHeadFor(sequence) {
			s.fetchAgain(media.SeriesMain)
		}
	case s.hub.config.ReadGOP != nil && cached.head == headNotNeeded && (cached.lacksHeadFor(sequence) || cached.lastSequence == 0):
		cached.head = headNeeded
		s.advanceHead(cached)
	}
}

// advanceHead starts the read of a needed head, or gives it up for a new keyframe.
func (s *stream) advanceHead(cached *cache) {
	if cached.hasKeyframe() {
		cached.head = headNotNeeded
	}
	if cached.head != headNeeded {
		return
	}
	index := slices.IndexFunc(cached.entries, func(e entry) bool { return e.Track.IsVideo() })
	if index < 0 {
		return
	}
	read := gopRead{stream: s, keyframe: cached.lastKeyframe, next: cached.entries[0], picture: cached.entries[index], deadline: time.Now().Add(gopReadTimeout)}
	read.next.Payload, read.picture.Payload = nil, nil
	select {
	case s.hub.gopReads <- read:
		cached.head = headReading
	default:
		cached.head = headNotNeeded
		s.hub.metrics.failedGOPReads.Inc()
	}
}

// readGOPs serves the queued reads until ctx ends.
func (h *Hub) readGOPs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case read := <-h.gopReads:
			head, err := h.readHead(ctx, &read)
			if h.metrics.gopReads.Inc(); err != nil {
				h.metrics.failedGOPReads.Inc()
				h.config.Logger.Debug("a viewer waits for the next keyframe", "camera", read.stream.camera, "error", err)
			}
			read.stream.finishHead(h.config.Now(), &read, head)
		}
	}
}

// readHead returns consecutive entries from a keyframe to read.next, or nil.
func (h *Hub) readHead(ctx context.Context, read *gopRead) (head []entry, err error) {
	ctx, cancel := context.WithDeadline(ctx, read.deadline)
	defer cancel()
	var byteCount int
	err = h.config.ReadGOP(ctx, read.keyframe, &read.next.Frame, func(frame media.Frame) error {
		if frame.IsKeyframe() && frame.Track.IsVideo() {
			head = head[:0]
		} else if len(head) == 0 || frame.IsDamaged() {
			return fmt.Errorf("stored frame %d is not decodable", frame.Sequence)
		}
		if byteCount += len(frame.Payload); byteCount > maxStreamBytes {
			return fmt.Errorf("the GOP exceeds %d bytes", maxStreamBytes)
		}
		frame.Payload = bytes.Clone(frame.Payload)
		head = append(head, entry{Frame: frame, epoch: read.next.epoch, sourceDelay: read.picture.sourceDelay, earliestCapture: read.boundCapture(&frame)})
		return nil
	})
	if err == nil && (len(head) == 0 || head[len(head)-1].Sequence+1 != read.next.Sequence) {
		err = errors.New("the store lacks the end of the GOP")
	}
	if err != nil {
		return nil, err
	}
	return head, nil
}

// boundCapture returns a lower bound on the capture time of a stored frame, from that of the later picture.
func (r *gopRead) boundCapture(frame *media.Frame) media.Instant {
	age := media.UnknownAge
	if (frame.Flags|r.picture.Flags)&media.FlagEstimatedTime == 0 {
		age = max(r.picture.CaptureTime.Sub(frame.CaptureTime), 0) + frame.TimeUncertainty + r.picture.TimeUncertainty
	}
	return r.picture.earliestCapture.Add(-age)
}

// finishHead puts head before the cached frames, unless they have changed, and serves the readers that have waited.
func (s *stream) finishHead(now media.Instant, read *gopRead, head []entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cached := &s.caches[media.SeriesMain]
	if cached.head != headReading {
		return
	}
	if cached.head = headNotNeeded; head != nil && len(cached.entries) > 0 && cached.entries[0].Sequence == read.next.Sequence {
		for index := range head {
			head[index].arrivedAt = now
			cached.byteCount += head[index].size()
			s.hub.cachedBytes.Add(head[index].size())
		}
		cached.entries, cached.array, cached.lastKeyframe = append(head, cached.entries...), nil, head[0].Sequence
	}
	s.serveDownstreams()
	s.wakeCursors()
}
