package emulator

import (
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/encoder"
)

// CaptureBacklogs fills the spool of each device whose plan has a backlog, by an agent run with no link. Observers get
// its frames with capture times before instant 0. It must be called after the last AddDevice and before Run.
func (e *Emulator) CaptureBacklogs() error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, device := range e.devices {
		if device.config.Plan.Backlog > 0 {
			group.Go(device.captureBacklog)
		}
	}
	return group.Wait()
}

// captureBacklog runs on a clock of its own, on which the run starts at 0.
func (d *Device) captureBacklog() (err error) {
	settings := d.config.Plan
	config := d.newAgentConfig(nil)
	config.WallClock = media.NewTimestamp(time.Now()).Add(settings.ClockOffset - settings.Backlog)
	if d.backlogAgent, err = core.New(0, config); err != nil {
		return fmt.Errorf("start the agent run of a backlog: %w", err)
	}
	main := settings.Encoder
	main.Seed = main.Seed.Derive("backlog", 0)
	tracks := settings.Tracks
	tracks.Low = nil // It is not spooled.
	var buffer packetBuffer
	for source := encoder.NewCamera(main, tracks, 0); source.NextCaptureTime() < media.Instant(settings.Backlog); {
		sample := newSample(source.NextFrame())
		frame, err := d.backlogAgent.Capture(sample.Captured, sample)
		if err != nil {
			return fmt.Errorf("capture a frame of %d bytes for a backlog: %w", len(sample.Payload), err)
		}
		for hasDatagram := true; hasDatagram; { // This also runs the spool's writes.
			_, hasDatagram = d.backlogAgent.NextDatagram(sample.Captured, buffer[:])
		}
		if onCapture := d.config.Observer.OnCapture; onCapture != nil {
			sample.Captured = sample.Captured.Add(-settings.Backlog)
			onCapture(frame, sample)
		}
	}
	return nil
}

// endBacklogRun dates the earlier run, as a GPS fix at its end would, and closes it. The UTC time of instant 0
// was not known while it captured.
func (d *Device) endBacklogRun(origin media.Timestamp) error {
	agent := d.backlogAgent
	if agent == nil {
		return nil
	}
	d.backlogAgent = nil
	agent.SetGPSTime(media.Instant(d.config.Plan.Backlog), origin)
	if err := agent.Close(); err != nil {
		return fmt.Errorf("end the agent run of a backlog: %w", err)
	}
	return nil
}
