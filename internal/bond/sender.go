package bond

import (
	"errors"
	"fmt"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
)

// ErrFramePending is returned by SenderConfig.ReadFrame while the frame is being read.
var ErrFramePending = errors.New("frame read is in progress")

// UnsendableError is returned by SenderConfig.ReadFrame for the frame at the start of Sequences. The sender forgets all of
// them until RequeueFrames or a later Session lists them.
type UnsendableError struct{ Sequences media.SequenceRange }

func (e UnsendableError) Error() string { return fmt.Sprintf("frames %v cannot be sent", e.Sequences) }

// SenderConfig holds a Sender's dependencies. Only ReadFrame and OnDurable are required.
type SenderConfig struct {
	// ReadFrame returns a spooled frame for backfill without blocking. The sender asks for the lowest
	// sequence first and keeps the payload. After ErrFramePending it asks again in a later
	// NextPacket, and after any other error it goes on to the next frame.
	ReadFrame func(media.Sequence) (media.Frame, error)
	// OnDurable reports frames that are stored on two nodes. Ranges may repeat.
	OnDurable func(media.SequenceRange)
	// OnRefused reports frames that the owner will never store. The sender does not send them again
	// unless a later Session lists them as unacknowledged.
	OnRefused func(media.SequenceRange, media.FrameRefusal)
	// OnFirstSend is called before a frame's first packet is returned, and again for each resend.
	OnFirstSend func(media.Sequence)
	// OnKeyframeRequest asks the encoder for a keyframe.
	OnKeyframeRequest func()
	// Tuning replaces DefaultTuning if it is not nil.
	Tuning *Tuning
}

// Sender is the camera's end of the transport. One Sender serves all sessions of an agent run, and
// its path estimates outlive them. It resends every frame until that frame has a durable ack.
//
// After any other call, and at Deadline, call NextPacket until it returns false.
type Sender struct {
	codec.MessageSlots
	pathSet
	config           SenderConfig
	tuning           Tuning
	live             liveQueues
	fallback         fallbackController
	limiter          rateLimiter
	deferral         deferralState
	reportedCapacity movingAverage
	backfill         backfillQueue
	requestMeter     rateMeter
	bitrate          bitrateController
	parity           parityEncoder
	urgentMessages   [][]byte
	management       managementSlots
	// hasStandby says that held low-rate frames are sent in idle capacity.
	hasStandby bool
	// isBackfillOverdue says that backfill is not limited to standbyBackfillWindow.
	isBackfillOverdue bool
	// isBacklogUrgent says that the recording outranks picture quality and other programs' traffic.
	isBacklogUrgent bool

	hasSession       bool
	sessionStartedAt media.Instant
	clock            sessionClock
	// feedback is the header of the newest ack.
	feedback            codec.AckHeader
	appliedOutcomeCount uint16
	// ackOverdueAt is when the next ack is overdue for a watched camera, or media.Never.
	ackOverdueAt        media.Instant
	nextKeyframeRequest media.Instant
	deadline            media.Instant
}

// NewSender returns a sender with no path and no session.
func NewSender(config SenderConfig) *Sender {
	s := &Sender{config: config, tuning: DefaultTuning(), deadline: media.Never, nextKeyframeRequest: estimate.DistantPast}
	if config.Tuning != nil {
		s.tuning = *config.Tuning
	}
	s.limiter.expiresAt, s.deferral.wakeUntil = estimate.DistantPast, estimate.DistantPast
	s.fallback.tuning = s.tuning.FallbackTuning
	for series := range s.live {
		s.live[series] = liveQueue{series: media.Series(series), heldFrom: media.Never}
	}
	s.live[media.SeriesLow].holdFrom(estimate.DistantPast)
	s.backfill.readFrame = config.ReadFrame
	return s
}

// Submit queues a newly captured frame. Call it for every frame of every series, in the order of that
// series, with or without a session. The frame's sequence may be zero while there is no session.
func (s *Sender) Submit(now media.Instant, frame LiveFrame) {
	series := frame.Track.Series()
	if s.hasSession && series.IsBackfilled() {
		s.backfill.unacknowledged.AddSequence(frame.Sequence)
	}
	live := &s.live[series]
	live.stream.observeFrame(&frame)
	live.push(frame)
	s.markWatchedFrames(now, live, live.frames.Items()[live.frames.Len()-1:])
	s.applyDeadlinePolicy(now)
	live.trimRecent(now, s.backfill.unacknowledged)
	s.updateBitrateTarget(now)
}

// RequeueFrames has the current session send those of sequences that it does not know as unacknowledged.
func (s *Sender) RequeueFrames(sequences media.SequenceSet) {
	added := media.NewSequenceSet(sequences...)
	for _, known := range s.backfill.unacknowledged {
		added.Remove(known)
	}
	for _, sequences := range added {
		s.backfill.unacknowledged.Add(sequences)
		s.backfill.backlog.Add(sequences)
	}
}

// TakeDurableTimeout reports, once, that the receiver has acknowledged frames' packets, but no frame as durable for durableTimeout.
func (s *Sender) TakeDurableTimeout() bool {
	hasTimedOut := s.backfill.hasTimedOut
	s.backfill.hasTimedOut = false
	return hasTimedOut
}

// DiscardLiveFrames forgets the submitted frames, so that the next session sends them only as backfill, if it lists them.
func (s *Sender) DiscardLiveFrames() {
	for series := range s.live {
		live := &s.live[series]
		live.removeFrames(0, live.frames.Len(), nil)
		live.recent.DropFirst(live.recent.Len())
		live.isDecodable = false
	}
}

// Deadline returns when NextPacket next has work, or media.Never. It is valid once NextPacket has
// returned false.
func (s *Sender) Deadline() media.Instant { return s.deadline }

func (s *Sender) lowerDeadline(deadline media.Instant) { s.deadline = min(s.deadline, deadline) }
