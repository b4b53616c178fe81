package bondlab

import (
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/encoder"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/wire"
)

const (
	helloInterval = 50 * time.Millisecond
	// controlMessageSize stands for a Hello and for the status message of each second.
	controlMessageSize = 160
)

var (
	incarnation    = media.NewIncarnation(1, 0)
	controlMessage [controlMessageSize]byte
)

type capturedFrame struct {
	encoder.Frame
	// liveAt is when the frame reached the viewers, or media.Never.
	liveAt media.Instant
	// earliestCapture is the owner's lower bound on the capture time of a live frame.
	earliestCapture media.Instant
}

func (f *capturedFrame) isOnTime() bool { return f.liveAt <= f.CaptureTime.Add(bound.OnTimeLimit) }

// frameTable is indexed by series and counter.
type frameTable [media.SeriesCount][]capturedFrame

func (t *frameTable) findFrame(sequence media.Sequence) *capturedFrame {
	return &t[sequence.Series()][sequence.Counter()]
}

// camera is the event loop of one agent, its links and its owner.
type camera struct {
	schedule *plan.Plan
	plan     *plan.Camera
	result   *Result
	network  network
	owner    owner
	viewer   viewer
	now      media.Instant
	err      error

	encoder                    *encoder.Camera
	sender                     *bond.Sender
	frames                     frameTable
	unacknowledged             media.SequenceSet
	lastDurableAt              media.Instant
	spooledBytes, durableBytes int
	// session is the number of the sender's session, and helloSession of the one it is asking for.
	session, helloSession int
	nextHello, nextStatus media.Instant
	buffer                [wire.MaxPlaintextSize]byte
}

func newCamera(schedule *plan.Plan, index int, nodes *cluster, tuning *bond.Tuning, result *Result) *camera {
	c := &camera{schedule: schedule, plan: schedule.Cameras[index], result: result, helloSession: 1}
	c.nextHello = c.plan.Runs[0].Start
	c.network = network{cluster: nodes, random: c.plan.Seed.NewRandom("nodes")}
	c.owner = owner{camera: c, nextCommit: media.Never}
	c.viewer = viewer{camera: c, feeds: listFeeds(schedule, index)}
	c.encoder = encoder.NewCamera(c.plan.Encoder, c.plan.Tracks, 0)
	c.encoder.Restart(c.nextHello)
	c.sender = bond.NewSender(bond.SenderConfig{
		ReadFrame:         c.readFrame,
		OnDurable:         c.markDurable,
		OnKeyframeRequest: c.encoder.RequestKeyframe,
		Tuning:            tuning,
	})
	nodes.cameras = append(nodes.cameras, c)
	return c
}

func (c *camera) recordError(err error) {
	if err != nil {
		c.err = errors.Join(c.err, err)
	}
}

func (c *camera) isDrained() bool {
	return c.getNextCapture() == media.Never && len(c.unacknowledged) == 0
}

func (c *camera) getNextCapture() media.Instant {
	if next := c.encoder.NextCaptureTime(); next < c.schedule.Measured.End {
		return next
	}
	return media.Never
}

func (c *camera) nextEventTime() media.Instant {
	return min(c.getNextCapture(), c.network.getNextArrival(), c.sender.Deadline(), c.nextHello, c.owner.getDeadline())
}

func (c *camera) runUntil(end media.Instant) error {
	for c.err == nil {
		next := c.nextEventTime()
		if next >= end {
			break
		}
		c.now = max(c.now, next)
		hasInput := c.now >= c.sender.Deadline()
		c.network.deliverUntil(c.now, func(message *datagram) {
			if message.kind.isUplink() {
				c.owner.handleDatagram(message)
			} else {
				c.handleDatagram(message)
				hasInput = true
			}
		})
		c.owner.poll()
		if c.now >= c.getNextCapture() {
			c.captureFrame()
			hasInput = true
		}
		if c.now >= c.nextHello {
			c.sendHello()
		}
		if hasInput {
			c.pollSender()
		}
	}
	return c.err
}

func (c *camera) captureFrame() {
	encoded := c.encoder.NextFrame()
	series := encoded.Track.Series()
	sequence := media.NewSequence(incarnation.WithSeries(series), uint32(len(c.frames[series])))
	c.frames[series] = append(c.frames[series], capturedFrame{Frame: encoded, liveAt: media.Never})
	if series.IsBackfilled() {
		c.unacknowledged.AddSequence(sequence)
		c.spooledBytes += encoded.Size
	}
	c.sender.Submit(c.now, bond.LiveFrame{Frame: c.buildFrame(sequence), CapturedAt: c.now})
	if target := c.sender.BitrateTarget(); target > 0 {
		c.encoder.SetTarget(c.now, float64(target)/1000)
	}
	if c.now >= c.nextStatus {
		c.sendStatus()
	}
}

func (c *camera) buildFrame(sequence media.Sequence) media.Frame {
	encoded := c.frames.findFrame(sequence)
	frame := media.Frame{Track: encoded.Track, Sequence: sequence, Payload: encoded.Payload()}
	if encoded.IsKeyframe {
		frame.Flags = media.FlagKeyframe
	}
	return frame
}

func (c *camera) readFrame(sequence media.Sequence) (media.Frame, error) {
	if !c.unacknowledged.Contains(sequence) {
		c.recordError(fmt.Errorf("sender read frame %d, which is not in the spool", sequence))
		return media.Frame{}, c.err
	}
	return c.buildFrame(sequence), nil
}

func (c *camera) markDurable(sequences media.SequenceRange) {
	if c.owner.stored.Intersect(sequences).Count() != sequences.Len() {
		c.recordError(fmt.Errorf("sender reported %v as durable, but only %v is stored", sequences, c.owner.stored))
	}
	for _, acked := range c.unacknowledged.Intersect(sequences) {
		for _, frame := range c.frames[acked.Start.Series()][acked.Start.Counter():acked.End.Counter()] {
			c.durableBytes += frame.Size
			if c.schedule.Measured.Contains(frame.CaptureTime) {
				c.result.addAckDelay(c.plan.Group, c.now.Sub(frame.CaptureTime))
			}
		}
		c.lastDurableAt = c.now
	}
	c.unacknowledged.Remove(sequences)
}

func (c *camera) sendHello() {
	c.nextHello = c.now.Add(helloInterval)
	for path := range c.network.modems {
		packet := wire.Packet{Path: wire.PathID(path), Payload: controlMessage[:]}
		c.sendDatagram(datagram{Packet: packet, kind: kindHello, session: c.helloSession})
	}
}

func (c *camera) sendDatagram(message datagram) {
	message.address.port = c.sender.GetPort(message.Path)
	c.result.UplinkBytes += c.network.send(c.now, message)
}

func (c *camera) handleDatagram(message *datagram) {
	if message.kind != kindDownlink {
		c.sender.NotePathAlive(c.now, message.Path, message.address.port)
	}
	isHandshaking := c.helloSession != c.session
	switch {
	case message.kind == kindDownlink && message.session == c.session:
		c.recordError(c.sender.HandlePacket(c.now, message.Packet))
		if notice := c.sender.Message(); notice != nil {
			c.handleNotice(notice)
		}
	case message.kind == kindReset && message.session == c.session && !isHandshaking:
		c.helloSession, c.nextHello = c.session+1, c.now
	case message.kind == kindWelcome && message.session == c.helloSession && isHandshaking:
		c.session, c.nextHello = c.helloSession, media.Never
		c.sender.StartSession(c.now, bond.Session{
			ResumeAfter:    c.viewer.lastLive,
			Held:           c.owner.listHeld(),
			Unacknowledged: c.unacknowledged,
		})
	}
}

func (c *camera) pollSender() {
	c.result.SenderPollCount++
	for {
		packet, isDue := c.sender.NextPacket(c.now, c.buffer[:])
		if !isDue {
			break
		}
		c.result.UplinkPacketCount++
		c.sendDatagram(datagram{Packet: packet, session: c.session})
	}
	if deadline := c.sender.Deadline(); deadline <= c.now {
		c.recordError(fmt.Errorf("sender deadline %d is not after the poll at %d", deadline, c.now))
	}
}
