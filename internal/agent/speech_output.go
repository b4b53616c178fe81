package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
)

const (
	// backchannelIdleTimeout closes a backchannel, since the camera sends its video on that session too, and may have only one.
	backchannelIdleTimeout = 10 * time.Second
	// backchannelFlushDelay is the pause after which a talk is taken to have ended.
	backchannelFlushDelay = 80 * time.Millisecond
	// backchannelRetryDelay is how long a failure to open is the answer to further talks, unless a listener takes them.
	backchannelRetryDelay = 2 * time.Second
)

// speechOutput plays a camera's speech on the backchannel of its RTSP source, and on the local interface of every camera of the
// vehicle, whose crew is the same. It belongs to the event loop.
type speechOutput struct {
	camera *camera
	// ctx and settings are those of the running main source. ctx is nil before the first.
	ctx      context.Context
	settings source.Config

	// queue is nil unless the backchannel is open or opening.
	queue  speech.Queue
	isOpen bool
	// err is why the backchannel last failed to open, or nil.
	err      error
	failedAt media.Instant
}

// setSource follows the start of each main source. The end of ctx closes its backchannel.
func (o *speechOutput) setSource(ctx context.Context, settings source.Config) {
	*o = speechOutput{camera: o.camera, ctx: ctx, settings: settings}
}

// Prepare opens the backchannel. A listener does not wait for one that has failed before.
func (o *speechOutput) Prepare() (isOpening bool, err error) {
	hasRTSPSource, hasListener := o.ctx != nil && o.ctx.Err() == nil && source.IsRTSP(o.settings.Location), false
	for _, c := range o.camera.loop.cameras {
		hasListener = hasListener || c.control.HasListener()
	}
	retryDelay := backchannelRetryDelay
	if hasListener {
		retryDelay = backchannelIdleTimeout
	}
	if hasRTSPSource && o.queue == nil && (o.err == nil || readClock().Sub(o.failedAt) >= retryDelay) {
		queue, settings := speech.NewQueue(), o.settings
		o.queue = queue
		o.camera.loop.startTask(o.ctx, func(ctx context.Context) { o.runBackchannel(ctx, settings, queue) })
	}
	isHosted := o.camera.loop.onRefusal != nil
	switch {
	case hasRTSPSource && o.queue != nil:
		return !o.isOpen && (o.err == nil || !hasListener), nil
	case hasListener:
		return false, nil
	case hasRTSPSource && isHosted:
		return false, o.err
	case hasRTSPSource:
		return false, fmt.Errorf("no program listens on the agent's socket, and %w", o.err)
	case isHosted:
		return false, errors.New("a gateway can talk only to a camera that it pulls over RTSP")
	default:
		return false, errors.New("no program listens on the agent's socket, and its source is no RTSP camera")
	}
}

// Play implements speech.Output.
func (o *speechOutput) Play(packet speech.Packet) bool {
	isTaken := o.isOpen && o.ctx.Err() == nil && o.queue.Push(packet)
	for _, c := range o.camera.loop.cameras {
		isTaken = c.control.PlaySpeech(packet) || isTaken
	}
	return isTaken
}

// FindOtherSpeaker returns who is talking to another camera of the vehicle.
func (o *speechOutput) FindOtherSpeaker(now media.Instant) (speaker string) {
	for _, c := range o.camera.loop.cameras {
		if c != o.camera {
			speaker = cmp.Or(speaker, c.core.GetSpeaker(now))
		}
	}
	return speaker
}

// runBackchannel runs on a goroutine of its own, and uses o only through the event loop.
func (o *speechOutput) runBackchannel(sourceCtx context.Context, settings source.Config, queue speech.Queue) {
	update := func(change func(media.Instant)) {
		o.camera.loop.postEvent(sourceCtx, func(now media.Instant) {
			if o.queue == queue {
				change(now)
			}
		})
	}
	ctx, cancel := context.WithCancel(sourceCtx)
	defer cancel()
	backchannel, err := source.OpenBackchannel(ctx, settings.Location, settings.CheckAddress)
	if err != nil {
		update(func(now media.Instant) {
			if !errors.Is(err, source.ErrNoBackchannel) && o.err == nil {
				o.camera.logger.Warn("cannot open the camera's backchannel", "error", err)
			}
			o.queue, o.err, o.failedAt = nil, err, now
		})
		return
	}
	update(func(media.Instant) { o.isOpen, o.err = true, nil })
	closed := make(chan error, 1)
	go func() { closed <- backchannel.WaitUntilClosed() }() // This function waits for it.
	for flushTimer := (<-chan time.Time)(nil); err == nil; {
		select {
		case packet := <-queue:
			if now := readClock(); now < packet.Deadline() {
				err, flushTimer = backchannel.WritePacket(now, packet), time.After(packet.Duration+backchannelFlushDelay)
			}
		case <-flushTimer:
			err = backchannel.Flush()
		case <-time.After(backchannelIdleTimeout):
			err = context.DeadlineExceeded
		case err = <-closed:
			closed <- err
		}
	}
	update(func(media.Instant) { o.queue, o.isOpen = nil, false })
	cancel()
	settings.Logger.Debug("the backchannel has closed", "cause", err, "error", <-closed)
}

func describeAlerts(receipts []spool.AlertReceipt) (alerts []control.Alert) {
	for _, receipt := range receipts {
		alert := control.Alert{
			PressID: receipt.Press.String(), State: control.AlertQueued, RaisedAt: receipt.RaisedAt,
			ReceivedAt: receipt.ReceivedAt, AcknowledgedAt: receipt.AcknowledgedAt, AcknowledgedBy: receipt.AcknowledgedBy,
		}
		if receipt.AcknowledgedAt != 0 {
			alert.State = control.AlertAcknowledged
		} else if receipt.Sequence != 0 {
			alert.State = control.AlertReceived
		}
		alerts = append(alerts, alert)
	}
	return alerts
}
