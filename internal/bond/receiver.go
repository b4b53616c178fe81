package bond

import (
	"bytes"
	"errors"
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// ReceiverConfig holds a Receiver's dependencies.
type ReceiverConfig struct {
	// Camera replaces the camera that each frame names, which the agent could forge.
	Camera media.CameraID
	Budget *Budget
	Format Format
	// ResumeAfter is the newest frame of each series that an earlier session delivered live.
	ResumeAfter media.SeriesSequences
	// Deliver gets each complete frame and owns its payload. A frame that the sender resends for
	// lack of a durable ack is delivered again, as backfill.
	Deliver func(media.Delivery)
}

// Receiver is the owner's end of one session. It reassembles frames, releases each live frame as
// soon as it is decodable, and produces acks.
type Receiver struct {
	messageSlots
	// start is the origin of session time.
	start    media.Instant
	frames   reassembler
	outcomes outcomeLog
	parity   parityDecoder
	demand   media.Demand
	paths    [wire.MaxPaths]*arrivalLog

	nextExpiry  media.Instant
	ackDeadline media.Instant
	// ackTime is the latest time at which a watched camera's ack delay starts.
	ackTime     media.Instant
	lastAckAt   media.Instant
	lastAckPath wire.PathID
	// ackPaths is the sender's latest preference, and activePaths had a packet since the last ack.
	ackPaths, activePaths pathMask
	hasPath, isClosed     bool
}

// NewReceiver starts a session. now must not be later than the sending of the session's Welcome:
// the first bounds on frame age rest on that order.
func NewReceiver(now media.Instant, config ReceiverConfig) *Receiver {
	r := &Receiver{start: now, ackDeadline: media.Never, ackTime: media.Never, lastAckAt: now, nextExpiry: now.Add(expiryInterval)}
	r.parity.budget = config.Budget
	r.outcomes.format = config.Format
	r.frames = newReassembler(now, config, &r.outcomes)
	return r
}

// HandlePacket processes an authenticated packet that reached the edge at now. It keeps no
// reference to the payload. A packet that causes an error is not acknowledged.
func (r *Receiver) HandlePacket(now media.Instant, packet wire.Packet) error {
	if r.isClosed {
		return nil
	}
	input := decoder{data: packet.Payload}
	header := input.readUplinkHeader()
	if input.failed || packet.Path >= wire.MaxPaths {
		return newMalformedError("header", packet)
	}
	if header.hasMessage {
		r.incoming = bytes.Clone(input.readBytes(len(input.data)))
	}
	if header.isShard {
		if err := r.addShard(now, packet, &input); err != nil {
			return err
		}
	}
	status, err := r.addFragments(now, packet, &input)
	if err != nil {
		return err
	}
	r.outcomes.confirm(header.outcomeCount)
	r.recordArrival(now, packet, header, status)
	return nil
}

// addShard consumes a shard header, and the rest of input too if it is parity.
func (r *Receiver) addShard(now media.Instant, packet wire.Packet, input *decoder) error {
	header := input.readShardHeader()
	if input.failed {
		return newMalformedError("shard header", packet)
	}
	recovered, err := r.parity.addShard(now, header, input.data)
	for _, shard := range recovered {
		_, shardErr := r.addFragments(now, packet, &decoder{data: shard})
		err = errors.Join(err, shardErr)
	}
	if header.dataCount > 0 {
		input.data = nil
	}
	return err
}

func (r *Receiver) addFragments(now media.Instant, packet wire.Packet, input *decoder) (arrivalStatus, error) {
	status := statusReceived
	for input.hasFragment() {
		fragment, data := input.readFragment()
		if input.failed {
			return statusMissing, newMalformedError("fragment", packet)
		}
		isStored, err := r.frames.addFragment(now, &fragment, data)
		if err != nil {
			return statusMissing, err
		}
		if !isStored {
			status = statusRefused
		}
	}
	return status, nil
}

func newMalformedError(part string, packet wire.Packet) error {
	return fmt.Errorf("parse packet %d of %d bytes on path %d: malformed %s", packet.Number, len(packet.Payload), packet.Path, part)
}

// NextPacket returns the next packet to send, if one is due. Its payload is built in buffer[:0],
// whose capacity should be wire.MaxPlaintextSize. now must not be later than the real time.
func (r *Receiver) NextPacket(now media.Instant, buffer []byte) (wire.Packet, bool) {
	if now < r.Deadline() {
		return wire.Packet{}, false
	}
	if now >= r.nextExpiry {
		r.nextExpiry = now.Add(expiryInterval)
		r.frames.expireFrames(now)
		r.parity.discardBlocks(now.Add(-LiveDeadline))
	}
	switch {
	case now >= r.ackDeadline:
		path := r.selectAckPath(now)
		return r.numberPacket(path, r.appendAck(now, buffer[:0])), true
	case len(r.outgoing) > 0:
		return r.numberPacket(r.selectAckPath(now), r.appendOutgoing(append(buffer[:0], messageFlag))), true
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
	case len(r.outgoing) > 0:
		return r.start
	}
	return min(r.ackDeadline, r.nextExpiry)
}

// MarkDurable tells the sender, reliably, that sequences are stored on two nodes.
func (r *Receiver) MarkDurable(now media.Instant, sequences media.SequenceRange) {
	r.outcomes.add(outcome{sequences, outcomeDurable})
	r.scheduleAck(now.Add(outcomeDelay))
}

// MarkDropped tells the sender, reliably, that sequences were delivered but not kept. It resends
// them as backfill.
func (r *Receiver) MarkDropped(now media.Instant, sequences media.SequenceRange) {
	r.frames.forgetDelivered(sequences)
	r.outcomes.add(outcome{sequences, outcomeDropped})
	r.scheduleAck(now.Add(outcomeDelay))
}

// MarkRefused tells the sender, reliably, that sequences were delivered and will never be stored.
// reason must not be zero. FormatInitial has no such outcome: its sender goes on with the other
// frames, and resends these after durableTimeout.
func (r *Receiver) MarkRefused(now media.Instant, sequences media.SequenceRange, reason media.FrameRefusal) {
	r.outcomes.add(outcome{sequences, newRefusedKind(reason)})
	r.scheduleAck(now.Add(outcomeDelay))
}

// SetDemand passes the viewers' demand on to the sender. A watched camera also gets memory first and faster acks.
func (r *Receiver) SetDemand(demand media.Demand) {
	if !r.demand.Has(demand) && r.hasPath {
		// A viewer may be waiting for frames that the sender holds.
		r.scheduleAck(r.lastAckAt)
	}
	r.demand = demand
	r.frames.isWatched = demand.Has(media.DemandWatched)
}

// SetBackfillPaused withdraws or restores the sender's credit for backfill.
func (r *Receiver) SetBackfillPaused(isPaused bool) { r.frames.isBackfillPaused = isPaused }

// SetLivePaused withdraws or restores an unwatched sender's credit for live frames, which it then
// leaves to backfill.
func (r *Receiver) SetLivePaused(isPaused bool) { r.frames.isLivePaused = isPaused }

// SetAckTime is for a caller whose time for NextPacket lags the arrival times. It keeps that lag from
// delaying a watched camera's acks.
func (r *Receiver) SetAckTime(ackTime media.Instant) { r.ackTime = ackTime }

// Close returns the receiver's memory to the budget. A closed receiver ignores packets.
func (r *Receiver) Close() {
	r.frames.discardAll()
	r.parity.discardBlocks(media.Never)
	r.isClosed = true
}
