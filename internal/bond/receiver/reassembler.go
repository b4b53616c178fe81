package receiver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

const (
	// ExpiryInterval is the period of the reassembler's cleanup. A frame with no new fragment and the
	// record of a delivery both last one to two periods, which is less than durableTimeout.
	ExpiryInterval = 4 * time.Second
	// maxBufferedFrames and maxRangesPerFrame bound the work that one fragment can cause.
	maxBufferedFrames = 4096
	maxRangesPerFrame = 2048
	maxSpareFrames    = 16
)

// incomingFrame is a frame that is incomplete, or that waits for an earlier live frame.
type incomingFrame struct {
	sequence        media.Sequence
	encoded         []byte
	received        codec.ByteSet
	isLive          bool
	earliestCapture media.Instant
	updatedAt       media.Instant
}

func (f *incomingFrame) isComplete() bool {
	return f.received.Contains(codec.ByteRange{Start: 0, End: int32(len(f.encoded))})
}

// liveCursor is the state of live delivery in one series.
type liveCursor struct {
	// next is the lowest sequence that can still be delivered live.
	next          media.Sequence
	needsKeyframe bool
}

func (c *liveCursor) jumpTo(sequence media.Sequence) {
	if sequence > c.next {
		c.next, c.needsKeyframe = sequence, true
	}
}

// reassembler turns fragments into deliveries within a memory budget.
type reassembler struct {
	config       Config
	sessionStart media.Instant
	outcomes     *outcomeLog
	// frames is sorted by sequence.
	frames        []*incomingFrame
	spareFrames   []*incomingFrame
	reservedBytes int
	cursors       [media.SeriesCount]liveCursor
	// delivered has the deliveries of the current and the previous expiry period.
	delivered                   [2]media.SequenceSet
	isWatched, isBackfillPaused bool
}

func newReassembler(now media.Instant, config Config, outcomes *outcomeLog) reassembler {
	r := reassembler{config: config, sessionStart: now, outcomes: outcomes}
	for series, lastLive := range config.ResumeAfter {
		r.cursors[series].next = max(lastLive, media.Series(series).Sequences().Start) + 1
		r.cursors[series].needsKeyframe = lastLive == 0
	}
	return r
}

func (r *reassembler) findCursor(sequence media.Sequence) *liveCursor {
	return &r.cursors[sequence.Series()]
}

// addFragment stores a fragment and delivers the frames that it completes or releases. isStored is
// false if the sender has to send the fragment again.
func (r *reassembler) addFragment(now media.Instant, fragment *codec.FragmentHeader, data []byte) (isStored bool, err error) {
	cursor := r.findCursor(fragment.Sequence)
	if fragment.LiveFloor > cursor.next {
		if err := r.skipTo(cursor, fragment.LiveFloor); err != nil {
			return false, err
		}
	}
	index, isFound := r.findFrame(fragment.Sequence)
	if !isFound {
		if r.delivered[0].Contains(fragment.Sequence) || r.delivered[1].Contains(fragment.Sequence) {
			return true, nil
		}
		if fragment.IsLive && r.isAtCameraLimit() {
			r.dropSkippedFrames()
			index, _ = r.findFrame(fragment.Sequence)
		}
		if !r.reserveMemory(fragment) {
			r.config.Budget.refusals.Add(1)
			return false, nil
		}
		r.frames = slices.Insert(r.frames, index, r.newFrame(fragment))
	}
	frame := r.frames[index]
	if size, rangeCount := len(frame.encoded), len(frame.received.Ranges); size != fragment.FrameSize || rangeCount > maxRangesPerFrame {
		r.dropFrame(index)
		return false, fmt.Errorf("reassemble frame %d: fragment names size %d, frame has size %d in %d ranges (limit %d)",
			fragment.Sequence, fragment.FrameSize, size, rangeCount, maxRangesPerFrame)
	}
	copy(frame.encoded[fragment.Offset:], data)
	prefetch.SpareCapacity(frame.encoded[:fragment.Offset+len(data)], len(data))
	frame.received.Add(codec.ByteRange{Start: int32(fragment.Offset), End: int32(fragment.Offset + len(data))})
	frame.isLive = frame.isLive && fragment.IsLive
	frame.updatedAt = now
	if fragment.HasCaptureTime() {
		frame.earliestCapture = min(r.sessionStart.Add(fragment.EarliestCapture), now)
	}
	switch {
	case !frame.isComplete():
		return true, nil
	case frame.isLive && frame.sequence >= cursor.next:
		return true, r.releaseLiveFrames(cursor, index)
	}
	return true, r.deliverFrame(index, false)
}

func (r *reassembler) findFrame(sequence media.Sequence) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.frames, sequence, func(frame *incomingFrame, target media.Sequence) int {
		return cmp.Compare(frame.sequence, target)
	})
}

// skipTo stops waiting for the frames before LiveFloor, which the sender has moved to backfill. The
// floor may already be past the keyframe to which the sender skipped, so complete frames stay live.
func (r *reassembler) skipTo(cursor *liveCursor, liveFloor media.Sequence) error {
	index, _ := r.findFrame(cursor.next)
	for index < len(r.frames) && r.frames[index].sequence < liveFloor {
		if !r.frames[index].isComplete() {
			index++
			continue
		}
		cursor.jumpTo(r.frames[index].sequence)
		if err := r.releaseLiveFrames(cursor, index); err != nil {
			return err
		}
	}
	cursor.jumpTo(liveFloor)
	return r.releaseLiveFrames(cursor, index)
}

// releaseLiveFrames delivers the complete frames from index on that continue the live order.
func (r *reassembler) releaseLiveFrames(cursor *liveCursor, index int) error {
	for index < len(r.frames) && r.frames[index].sequence == cursor.next && r.frames[index].isComplete() {
		if err := r.deliverFrame(index, true); err != nil {
			return err
		}
		cursor.next++
	}
	return nil
}

// deliverFrame removes a complete frame and delivers it: live if it is in order and decodable.
func (r *reassembler) deliverFrame(index int, isInLiveOrder bool) error {
	incoming := *r.frames[index]
	r.removeFrame(index)
	frame, err := codec.ParseFrame(incoming.sequence, incoming.encoded)
	if err != nil {
		r.outcomes.add(codec.Outcome{Sequences: incoming.sequence.ToRange(), Kind: codec.NewRefusedKind(media.RefusedMalformed)})
		return fmt.Errorf("reassemble frame %d: %w", incoming.sequence, err)
	}
	frame.Camera = r.config.Camera
	frame.SetBuffer(media.NewBuffer(incoming.encoded))
	delivery := media.Delivery{Frame: frame}
	// After a gap even positions wait for a keyframe, so any live frame is safe to resume after.
	if cursor := r.findCursor(frame.Sequence); isInLiveOrder && (!cursor.needsKeyframe || frame.IsKeyframe()) {
		cursor.needsKeyframe = false
		delivery.Live, delivery.EarliestCapture = true, incoming.earliestCapture
	}
	r.delivered[0].AddSequence(frame.Sequence)
	r.config.Deliver(delivery)
	return nil
}

// forgetDelivered lets sequences be delivered again.
func (r *reassembler) forgetDelivered(sequences media.SequenceRange) {
	r.delivered[0].Remove(sequences)
	r.delivered[1].Remove(sequences)
}
