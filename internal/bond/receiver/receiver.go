package receiver

import (
	"bytes"
	"errors"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Config holds a Receiver's dependencies.
type Config struct {
	// Camera replaces the camera that each frame names, which the agent could forge.
	Camera media.CameraID
	Budget *Budget
	// ResumeAfter is the newest frame of each series that an earlier session delivered live.
	ResumeAfter media.SeriesSequences
	// Deliver gets each complete frame with the only reference to its payload. A frame that the sender
	// resends for lack of a durable ack is delivered again, as backfill.
	Deliver func(media.Delivery)
}

// Receiver is the owner's end of one session. It reassembles frames, releases each live frame as
// soon as it is decodable, and produces acks.
type Receiver struct {
	codec.MessageSlots
	// start is the origin of session time.
	start    media.Instant
	frames   reassembler
	outcomes outcomeLog
	parity   parityDecoder
	demand   media.Demand
	paths    [wire.MaxPaths]*arrivalLog
	meters   [wire.MaxPaths]pathMeter

	nextExpiry  media.Instant
	ackDeadline media.Instant
	lastAckAt   media.Instant
	lastAckPath wire.PathID
	// AckPaths is the sender's latest preference, and activePaths had a packet since the last ack.
	ackPaths, activePaths codec.PathMask
	// wakePaths each get one of the next acks.
	wakePaths         codec.PathMask
	hasPath, isClosed bool
}

// New starts a session. now must not be later than the sending of the session's Welcome:
// the first bounds on frame age rest on that order.
func New(now media.Instant, config Config) *Receiver {
	r := &Receiver{start: now, ackDeadline: media.Never, lastAckAt: now, nextExpiry: now.Add(ExpiryInterval)}
	r.parity.budget = config.Budget
	r.frames = newReassembler(now, config, &r.outcomes)
	return r
}

// HandlePacket processes an authenticated packet that reached the edge at now. It keeps no
// reference to the payload. A packet that causes an error is not acknowledged.
func (r *Receiver) HandlePacket(now media.Instant, packet wire.Packet) error {
	if r.isClosed {
		return nil
	}
	input := codec.Decoder{Data: packet.Payload}
	header := input.ReadUplinkHeader()
	if input.Failed || packet.Path >= wire.MaxPaths {
		return codec.NewMalformedError("header", packet)
	}
	if header.HasMessage {
		r.Incoming = bytes.Clone(input.ReadBytes(len(input.Data)))
	}
	if header.IsSymbol {
		if err := r.addSymbol(now, packet, &input); err != nil {
			return err
		}
	}
	status, err := r.addFragments(now, packet, &input)
	if err != nil {
		return err
	}
	r.outcomes.confirm(header.OutcomeCount)
	r.recordArrival(now, packet, header, status)
	return nil
}

// addSymbol consumes a symbol header, and the rest of input too if it is parity.
func (r *Receiver) addSymbol(now media.Instant, packet wire.Packet, input *codec.Decoder) error {
	header := input.ReadSymbolHeader()
	if input.Failed {
		return codec.NewMalformedError("symbol header", packet)
	}
	recovered, err := r.parity.addSymbol(now, header, input.Data)
	for _, symbol := range recovered {
		_, symbolErr := r.addFragments(now, packet, &codec.Decoder{Data: symbol})
		err = errors.Join(err, symbolErr)
	}
	if header.DataCount > 0 {
		input.Data = nil
	}
	return err
}

func (r *Receiver) addFragments(now media.Instant, packet wire.Packet, input *codec.Decoder) (codec.ArrivalStatus, error) {
	status := codec.StatusReceived
	for input.HasFragment() {
		fragment, data := input.ReadFragment()
		if input.Failed {
			return codec.StatusMissing, codec.NewMalformedError("fragment", packet)
		}
		r.meters[packet.Path].addFragment(now.Sub(r.start), &fragment, len(data))
		isStored, err := r.frames.addFragment(now, &fragment, data)
		if err != nil {
			return codec.StatusMissing, err
		}
		if !isStored {
			status = codec.StatusRefused
		}
	}
	return status, nil
}

// NextPacket returns the next packet to send, if one is due. Its payload is built in buffer[:0],
// whose capacity should be wire.MaxPlaintextSize. now must not be later than the real time.
func (r *Receiver) NextPacket(now media.Instant, buffer []byte) (wire.Packet, bool) {
	if now < r.Deadline() {
		return wire.Packet{}, false
	}
	if now >= r.nextExpiry {
		r.nextExpiry = now.Add(ExpiryInterval)
		r.frames.expireFrames(now)
		r.parity.discardBlocks(now.Add(-codec.LiveDeadline))
	}
	switch {
	case now >= r.ackDeadline:
		path := r.selectAckPath(now)
		return r.numberPacket(path, r.appendAck(now, buffer[:0])), true
	case len(r.Outgoing) > 0:
		return r.numberPacket(r.selectAckPath(now), r.AppendOutgoing(append(buffer[:0], codec.MessageFlag))), true
	}
	return wire.Packet{}, false
}

func (r *Receiver) numberPacket(path wire.PathID, payload []byte) wire.Packet {
	log := r.paths[path]
	log.nextReplyNumber++
	return wire.Packet{Path: path, Number: log.nextReplyNumber - 1, Payload: payload}
}

// Deadline returns when NextPacket next has work, which may be in the past, or media.Never.
func (r *Receiver) Deadline() media.Instant {
	switch {
	case r.isClosed || !r.hasPath:
		return media.Never
	case len(r.Outgoing) > 0:
		return r.start
	}
	return min(r.ackDeadline, r.nextExpiry)
}

// MarkDurable tells the sender, reliably, that sequences are stored on two nodes.
func (r *Receiver) MarkDurable(now media.Instant, sequences media.SequenceRange) {
	r.outcomes.add(codec.Outcome{Sequences: sequences, Kind: codec.OutcomeDurable})
	r.scheduleAck(now.Add(outcomeDelay))
}

// MarkDropped tells the sender, reliably, that sequences were delivered but not kept. It resends
// them as backfill.
func (r *Receiver) MarkDropped(now media.Instant, sequences media.SequenceRange) {
	r.frames.forgetDelivered(sequences)
	r.outcomes.add(codec.Outcome{Sequences: sequences, Kind: codec.OutcomeDropped})
	r.scheduleAck(now.Add(outcomeDelay))
}

// MarkRefused tells the sender, reliably, that sequences were delivered and will never be stored.
// reason must not be zero.
func (r *Receiver) MarkRefused(now media.Instant, sequences media.SequenceRange, reason media.FrameRefusal) {
	r.outcomes.add(codec.Outcome{Sequences: sequences, Kind: codec.NewRefusedKind(reason)})
	r.scheduleAck(now.Add(outcomeDelay))
}

// RequestAck makes an ack due at once.
func (r *Receiver) RequestAck() { r.scheduleAck(r.lastAckAt) }

// RequestAckOnAllPaths makes an ack due at once on each path, for a sender that has no traffic to show which of them work.
func (r *Receiver) RequestAckOnAllPaths() {
	for path, log := range r.paths {
		if log != nil {
			r.wakePaths |= 1 << path
			r.ackDeadline = r.start
		}
	}
}

// HasScheduledPacket reports whether an ack or a message waits to be sent.
func (r *Receiver) HasScheduledPacket() bool {
	return r.ackDeadline != media.Never || len(r.Outgoing) > 0
}

// SetDemand passes the viewers' demand on to the sender. A watched camera also gets memory first and faster acks.
func (r *Receiver) SetDemand(demand media.Demand) {
	if !r.demand.Has(demand) && r.hasPath {
		// A viewer may be waiting for frames that the sender holds.
		r.RequestAck()
	}
	r.demand = demand
	r.frames.isWatched = demand.Has(media.DemandWatched)
}

// SetBackfillPaused withdraws or restores the sender's credit for backfill.
func (r *Receiver) SetBackfillPaused(isPaused bool) { r.frames.isBackfillPaused = isPaused }

// Close returns the receiver's memory to the budget. A closed receiver ignores packets.
func (r *Receiver) Close() {
	r.frames.discardAll()
	r.parity.discardBlocks(media.Never)
	r.isClosed = true
}
