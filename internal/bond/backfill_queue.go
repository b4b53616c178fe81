package bond

import (
	"errors"
	"slices"
	"sort"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

const (
	// durableTimeout is the least time, beyond a round trip, that a sent frame waits for its durable ack before a resend.
	durableTimeout = 10 * time.Second
	// pinDuration is how long a backfill frame stays on the path that started it.
	pinDuration = 300 * time.Millisecond
	// maxBackfillFrames bounds the backfill frames in memory.
	maxBackfillFrames = 512
	// maxFailedReads bounds the unreadable frames that one poll skips.
	maxFailedReads = 256
)

// backfillScope selects the frames of the backlog that a path may send.
type backfillScope uint8

const (
	scopeEvents backfillScope = iota
	// scopeUndeferred adds the requested and the due frames, and those that are in memory.
	scopeUndeferred
	scopeAll
)

var (
	eventSequences = [...]media.SequenceRange{media.SeriesEvent.Sequences()}
	// footageSequences has the other backfilled series, by priority.
	footageSequences = [...]media.SequenceRange{media.SeriesAudio.Sequences(), media.SeriesMain.Sequences()}
)

// backfillQueue tracks every frame without a durable ack, and sends those that are not live.
//
// Invariant: a frame leaves unacknowledged only by a durable ack, a refusal or an UnsendableError, and requeueOverdue
// returns any frame that stays there to backlog. No other bookkeeping is needed for delivery.
type backfillQueue struct {
	readFrame      func(media.Sequence) (media.Frame, error)
	unacknowledged media.SequenceSet
	// backlog are the frames to read from the spool.
	backlog media.SequenceSet
	// requested precede the rest of the backlog, in their order. Neither they nor due are deferred. Both may have any other sequences too.
	requested []media.SequenceRange
	due       media.SequenceSet
	// frames are in memory and lack a transport ack.
	frames []*outgoingFrame
	// awaited are the frames that were already waiting for a durable ack at the last timeout check.
	awaited          media.SequenceSet
	nextTimeoutCheck media.Instant
	// hasDurableAck and hasDrop describe the outcomes since that check.
	hasDurableAck, hasDrop bool
	// hasTimedOut is set by a check that finds overdue or dropped frames, and no durable ack.
	hasTimedOut bool
}

func (q *backfillQueue) startSession(now media.Instant, session *Session, live *liveQueues) {
	q.frames = nil
	q.unacknowledged = media.NewSequenceSet(session.Unacknowledged...)
	q.backlog = slices.Clone(q.unacknowledged)
	for _, held := range session.Held {
		q.backlog.Remove(held)
	}
	q.excludeLiveFrames(live)
	q.startTimeout(now)
}

func (q *backfillQueue) excludeLiveFrames(live *liveQueues) {
	for series := range live {
		q.excludeFromBacklog(live[series].frames.Items())
	}
}

func (q *backfillQueue) excludeFromBacklog(frames []*outgoingFrame) {
	for _, frame := range frames {
		q.backlog.Remove(frame.Sequence.ToRange())
	}
}

func (q *backfillQueue) startTimeout(now media.Instant) {
	q.nextTimeoutCheck, q.hasDurableAck, q.hasDrop = now.Add(durableTimeout), false, false
	q.awaited = append(q.awaited[:0], q.unacknowledged...)
	for _, sequences := range q.backlog {
		q.awaited.Remove(sequences)
	}
}

// requeueOverdue returns the frames whose durable ack is overdue to the backlog.
func (q *backfillQueue) requeueOverdue(now media.Instant, roundTrip time.Duration, live *liveQueues) {
	if now < q.nextTimeoutCheck.Add(roundTrip) {
		return
	}
	queuedCount := q.backlog.Count()
	for _, sequences := range q.awaited {
		q.backlog.Add(sequences)
	}
	q.excludeLiveFrames(live)
	q.excludeFromBacklog(q.frames)
	q.hasTimedOut = !q.hasDurableAck && (q.hasDrop || q.backlog.Count() > queuedCount)
	q.startTimeout(now)
}

// adoptFrame takes over a frame that the deadline policy skipped, with its progress.
func (q *backfillQueue) adoptFrame(frame *outgoingFrame) {
	switch {
	case frame.isAcked() || !q.unacknowledged.Contains(frame.Sequence):
	case frame.wasSent && len(q.frames) < maxBackfillFrames:
		frame.state = frameBackfill
		q.frames = append(q.frames, frame)
	default:
		q.backlog.AddSequence(frame.Sequence)
	}
}

func (q *backfillQueue) removeFrames(shouldRemove func(*outgoingFrame) bool) {
	q.frames = slices.DeleteFunc(q.frames, func(frame *outgoingFrame) bool {
		if !shouldRemove(frame) {
			return false
		}
		frame.state = frameRetired
		q.awaited.Remove(frame.Sequence.ToRange())
		return true
	})
}

func (q *backfillQueue) applyOutcome(entry codec.Outcome) {
	q.removeFrames(func(frame *outgoingFrame) bool { return entry.Sequences.Contains(frame.Sequence) })
	q.awaited.Remove(entry.Sequences)
	if entry.Kind != codec.OutcomeDropped {
		q.hasDurableAck = true
		q.unacknowledged.Remove(entry.Sequences)
		q.backlog.Remove(entry.Sequences)
		return
	}
	q.hasDrop = true
	for _, sequences := range q.unacknowledged.Intersect(entry.Sequences) {
		q.backlog.Add(sequences)
	}
}

// findPending returns a frame of scope with bytes that p may send, reading one from the spool if necessary.
func (q *backfillQueue) findPending(now media.Instant, p *path, credit int, scope backfillScope) *outgoingFrame {
	lacksCredit := credit == 0
	for _, frame := range q.frames {
		switch {
		case frame.pending.IsEmpty(), scope == scopeEvents && frame.Sequence.Series() != media.SeriesEvent:
		case !frame.fitsCredit(credit):
			lacksCredit = true
		case frame.pinnedPath == nil || frame.pinnedPath == p || now >= frame.pinnedUntil:
			return frame
		}
	}
	if lacksCredit || len(q.frames) >= maxBackfillFrames {
		return nil
	}
	frame := q.loadFrame(scope)
	if frame == nil || !frame.fitsCredit(credit) {
		return nil
	}
	frame.pinnedPath, frame.pinnedUntil = p, now.Add(pinDuration)
	return frame
}

// loadFrame moves the ready frame of scope with the highest priority from the backlog into memory. Only an event overtakes a
// requested frame that is being read.
func (q *backfillQueue) loadFrame(scope backfillScope) *outgoingFrame {
	if frame, _ := q.loadLowestFrame(eventSequences[0]); frame != nil || scope == scopeEvents {
		return frame
	}
	for _, sequences := range q.requested {
		if frame, isPending := q.loadLowestFrame(sequences); frame != nil {
			frame.isRequested = true
			return frame
		} else if isPending {
			return nil
		}
	}
	candidates := footageSequences[:]
	if scope == scopeUndeferred {
		candidates = q.due
	}
	for _, sequences := range candidates {
		// Two pending reads of one series would evict each other's segments.
		if frame, isPending := q.loadLowestFrame(sequences); frame != nil || isPending && scope == scopeUndeferred {
			return frame
		}
	}
	return nil
}

// findLowestSequence returns the lowest sequence of set that is in sequences, or else the end of sequences.
func findLowestSequence(set media.SequenceSet, sequences media.SequenceRange) (lowest media.Sequence, isFound bool) {
	lowest = sequences.End
	if index := sort.Search(len(set), func(i int) bool { return set[i].End > sequences.Start }); index < len(set) {
		lowest = min(max(set[index].Start, sequences.Start), sequences.End)
	}
	return lowest, lowest < sequences.End
}

func (q *backfillQueue) loadLowestFrame(sequences media.SequenceRange) (frame *outgoingFrame, isPending bool) {
	for range maxFailedReads {
		sequence, isFound := findLowestSequence(q.backlog, sequences)
		if !isFound {
			return nil, false
		}
		source, err := q.readFrame(sequence)
		if errors.Is(err, ErrFramePending) {
			return nil, true
		}
		q.backlog.Remove(sequence.ToRange())
		if unsendable, ok := errors.AsType[UnsendableError](err); ok {
			q.backlog.Remove(unsendable.Sequences)
			q.unacknowledged.Remove(unsendable.Sequences)
			q.awaited.Remove(unsendable.Sequences)
		}
		if err == nil {
			frame := newOutgoingFrame(LiveFrame{Frame: source}, frameBackfill)
			q.frames = append(q.frames, frame)
			return frame, false
		}
	}
	return nil, false
}

func (q *backfillQueue) isEmpty() bool { return len(q.backlog) == 0 && len(q.frames) == 0 }
