package core

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// MaxDatagramSize is the buffer size that NextDatagram needs.
const MaxDatagramSize = wire.MaxDatagramSize

// offlineTimeout is how long the cluster may be silent before the camera counts as offline.
const offlineTimeout = 5 * time.Second

// ErrSampleSize is wrapped by the error for a sample that is empty or too large.
var ErrSampleSize = errors.New("payload size is out of range")

// Core is one agent run.
type Core struct {
	config Config
	key    wire.StreamKey
	keys   keyChoice
	run    media.RunID
	spool  *spool.Spool
	sender *bond.Sender
	clock  clock
	paths  []path

	handshake handshake
	session   *wire.Session // nil while there is none
	info      SessionInfo   // of the latest session
	owner     ownerLocation // of the latest session
	successor successor
	// endedSessionID names the session that ended last.
	endedSessionID wire.SessionID
	// onlineUntil is offlineTimeout after the latest authenticated datagram.
	onlineUntil  media.Instant
	nextStatusAt media.Instant
	// answeredStatusAt is when the latest status that the owner answered was sent.
	answeredStatusAt media.Instant
	report           report
	heartbeat        heartbeatState
	upload           uploadState
	requests         requestList
	budget           budgetState

	// sent holds the sequences that this run has sent. firstUnsent is the index after the newest
	// frame of this run among them, in each series.
	sent              media.SequenceSet
	firstUnsent       [media.SeriesCount]uint32
	frameRefusal      media.FrameRefusal
	keyframeRequested bool
	pauseDetectors    [media.SeriesCount]pauseDetector
	durabilityWaiters []durabilityWaiter
	player            speech.Player
	nextAlertQueryAt  media.Instant
	management        managementState

	// now is the time of the call in progress, for the sender's callbacks.
	now       media.Instant
	plaintext [wire.MaxPlaintextSize]byte
}

// New opens the spool and starts a run.
func New(now media.Instant, config Config) (*Core, error) {
	key, err := parseConfig(config)
	if err != nil {
		return nil, err
	}
	if config.Random == nil {
		config.Random = rand.Reader
	}
	var drawn struct {
		Run          media.RunID
		Spool        media.SpoolID
		Session      wire.SessionID
		AddressIndex uint16
	}
	if err := binary.Read(config.Random, binary.BigEndian, &drawn); err != nil {
		return nil, fmt.Errorf("draw identifiers: %w", err)
	}
	c := &Core{config: config, key: key, run: drawn.Run, now: now, onlineUntil: now, report: report{videoCapturedAt: now}}
	c.keys.selected = key.Private
	if err := c.openSpool(drawn.Spool); err != nil {
		return nil, err
	}
	c.clock = newClock(now, config.WallClock, c.spool)
	c.sender = bond.NewSender(bond.SenderConfig{
		ReadFrame:         c.readFrame,
		OnDurable:         c.handleDurable,
		OnRefused:         c.handleRefused,
		OnFirstSend:       c.handleFirstSend,
		OnKeyframeRequest: c.handleLiveGap,
	})
	c.addPaths(now, int(drawn.AddressIndex))
	c.handshake = handshake{sessionID: drawn.Session, startAt: now}
	c.upload.diskTrustedAt, c.heartbeat.helloPathUntil = now, now
	c.restoreModemUsage()
	c.reviewUploads(now)
	return c, nil
}

// Capture spools a sample and queues it for sending. It fails only for an invalid sample.
func (c *Core) Capture(now media.Instant, sample Sample) (FrameID, error) {
	c.now = now
	if size := len(sample.Payload); size == 0 || size > media.MaxPayloadSize {
		return FrameID{}, fmt.Errorf("capture frame: %w: %d bytes, expected 1 to %d", ErrSampleSize, size, media.MaxPayloadSize)
	}
	if sample.Track >= media.TrackCount {
		return FrameID{}, fmt.Errorf("capture frame: %s does not exist", sample.Track)
	}
	frame := media.Frame{Track: sample.Track, Flags: sample.Codec.Flags(), PresentationOffset: sample.PresentationOffset, Payload: sample.Payload}
	if sample.Keyframe {
		frame.Flags |= media.FlagKeyframe
	}
	if sample.Damaged {
		frame.Flags |= media.FlagDamaged
	}
	if sample.IsTimeEstimated {
		frame.Flags |= spool.FlagEstimatedBySource
	}
	c.clock.stampFrame(sample.Captured, &frame)
	frame.TimeUncertainty += sample.Uncertainty + sample.ExtraAge
	switch c.report.observeSample(sample); sample.Track {
	case media.TrackPosition:
		c.alignHeartbeat(now)
	case media.TrackEvent:
		c.observeEvent(now, &frame)
	}
	index, err := c.submitFrame(frame, sample.Captured.Add(-sample.ExtraAge))
	if err == nil && sample.Track == media.TrackEvent {
		c.trackAlert(&frame, index)
	} else if err == nil {
		err = c.reportPause(frame, sample.FollowsLoss, sample.MayFollowLoss)
	}
	return FrameID{c.run, index, sample.Track.Series()}, err
}

// PollSpoolQueue starts the spool's due writes, and reports whether a payload of size bytes can be captured without
// displacing a frame of track that is only in memory, and whether a disk job is running.
func (c *Core) PollSpoolQueue(now media.Instant, track media.Track, size int) (hasRoom, isWriting bool) {
	c.now = now
	c.spool.Poll(now)
	return c.spool.HasQueueRoom(track.Series(), size), c.spool.IsJobRunning()
}

func (c *Core) submitFrame(frame media.Frame, captured media.Instant) (index uint32, err error) {
	frame.Camera = c.key.Camera
	if index, err = c.spool.Append(frame); err != nil {
		return 0, err
	}
	c.spool.Poll(c.now)
	if c.spool.Incarnation() != 0 {
		frame = c.spool.Resolve(spool.Record{Frame: frame, Index: index})
	}
	c.sender.Submit(c.now, bond.LiveFrame{Frame: frame, Index: uint64(index), CapturedAt: captured})
	return index, nil
}

// HandleDatagram processes a datagram that arrived on a source port of path.
// It does not retain datagram, and ignores one that is malformed, forged or replayed.
func (c *Core) HandleDatagram(now media.Instant, path int, port bond.PortIndex, datagram []byte) {
	c.now = now
	c.report.countReceived(path, datagram)
	header, err := wire.ParseHeader(datagram)
	if err != nil || header.Camera != c.key.Camera {
		return
	}
	switch header.Type {
	case wire.TypeData:
		c.handleData(now, datagram)
	case wire.TypeWelcome:
		c.handleWelcome(now, path, port, header.Session, datagram)
	case wire.TypeReset:
		c.acceptWake(now, path, port, datagram)
		c.handleReset(now, path, port, datagram)
	case wire.TypeRouteReply:
		c.handleRouteReply(now, path, header)
	case wire.TypeOwnerReply:
		c.handleOwnerReply(now, path, port, header)
	}
}

func (c *Core) handleData(now media.Instant, datagram []byte) {
	if c.session == nil {
		return
	}
	packet, err := c.session.Decrypt(c.plaintext[:], datagram)
	if err != nil || c.sender.HandlePacket(now, packet) != nil {
		return
	}
	c.onlineUntil = now.Add(offlineTimeout)
	c.cancelSpeculativeHandshake(now)
	if message := c.sender.Message(); message != nil {
		c.handleMessage(now, message)
	}
}

// NextDatagram runs due timers and returns a datagram to send now, whose payload aliases buffer.
func (c *Core) NextDatagram(now media.Instant, buffer []byte) (Datagram, bool) {
	datagram, ok := c.buildDatagram(now, buffer)
	if ok {
		c.report.countSent(datagram)
	}
	return datagram, ok
}

func (c *Core) buildDatagram(now media.Instant, buffer []byte) (Datagram, bool) {
	c.now = now
	c.playSpeech(now)
	c.spool.Poll(now)
	if c.spool.TakeReadRetry() && c.session != nil {
		c.sender.RequeueFrames(c.spool.Sendable())
	}
	_ = c.submitDeferredEvents() // The next pause returns the error from Capture.
	c.notifyDurabilityWaiters()
	c.advanceHandshake(now)
	c.advanceUploads(now)
	c.checkRebindTimers(now)
	if index, ok := c.takeNeededHelloPath(now); ok {
		return c.routeDatagram(now, index, c.handshake.selectHello(c.paths[index].token).AppendHello(buffer[:0], wire.PathID(index))), true
	}
	if c.session == nil {
		return Datagram{}, false
	}
	if c.isStatusDue(now) {
		c.sendStatus(now)
	}
	c.queryAlerts(now)
	c.advanceManagement(now)
	if c.sender.TakeDurableTimeout() {
		c.probeOtherNodes(now)
	}
	packet, ok := c.sender.NextPacket(now, c.plaintext[:])
	if !ok && c.sender.IsIdle() { // Its heartbeats are not worth a search for the owner.
		return c.buildReplicaKeepalive(now, buffer)
	}
	if !ok {
		if hello, isDue := c.buildStandbyHello(now, buffer); isDue {
			return hello, true
		}
		if query, isDue := c.buildOwnerQuery(now, buffer); isDue {
			return query, true
		}
		return c.buildStandbyQuery(now, buffer)
	}
	payload, err := c.session.Encrypt(buffer[:0], packet)
	if err != nil {
		// The session's packet numbers cannot be used any more.
		c.endSession()
		c.requestHandshake(now)
		return Datagram{}, false
	}
	return c.routeDatagram(now, int(packet.Path), payload), true
}

// CompleteDiskJob applies the results of a job from Config.StartDiskJob.
func (c *Core) CompleteDiskJob(now media.Instant, job *spool.Job) { c.spool.CompleteJob(now, job) }

// Deadline returns the next instant at which NextDatagram has work.
func (c *Core) Deadline() media.Instant {
	deadline := min(c.spool.Deadline(), c.handshake.getDeadline(), c.getRebindDeadline(), c.player.Deadline())
	if c.session != nil {
		deadline = min(deadline, c.sender.Deadline(), c.nextStatusAt.Add(statusTimerSlack), c.management.deadline)
	}
	return deadline
}

// BitrateTarget returns the rate in bit/s that the encoder should produce. In a long outage that is
// MaxBitrate, since only the recording's quality is at stake.
func (c *Core) BitrateTarget() int {
	target := c.sender.BitrateTarget()
	if target == 0 || c.config.MinBitrate == 0 {
		return c.config.MaxBitrate
	}
	return min(max(target, c.config.MinBitrate), c.config.MaxBitrate)
}

func (c *Core) handleLiveGap() {
	c.keyframeRequested = true
	if onLiveGap := c.config.Observer.OnLiveGap; onLiveGap != nil {
		onLiveGap(c.now)
	}
}

// TakeKeyframeRequest reports, once per request, that the encoder should produce a keyframe.
func (c *Core) TakeKeyframeRequest() bool {
	requested := c.keyframeRequested
	c.keyframeRequested = false
	return requested
}

// PendingFrames returns the number of frames, of all runs, that have no durable acknowledgement.
func (c *Core) PendingFrames() int { return c.spool.PendingFrames() }

// GetScanError returns why PendingFrames may be too low, or nil.
func (c *Core) GetScanError() error { return c.spool.GetScanError() }

// Close writes and syncs what the spool holds in memory and releases its files, budget and modems.
// No disk job may be running. To simulate a crash, abandon the Core instead.
func (c *Core) Close() error { return CloseAll(c) }

// CloseAll closes Cores that share a budget. Each counts against it until all have written their frames.
func CloseAll(cores ...*Core) (err error) {
	for _, c := range cores {
		c.player.FlushRecord(c.recordSpeech)
		c.clock.saveOffset(c.now)
		c.flushModemUsage()
		err = errors.Join(err, c.spool.Close())
	}
	for _, c := range cores {
		c.Detach()
	}
	return err
}
