package emulator

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/keyring"
	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
)

// DeviceConfig describes one camera or clone.
type DeviceConfig struct {
	StreamKey string
	// Plan gives the paths, the agent's runs, the encoder's bitrate limits and the clock offset. Devices
	// with the same Plan.Vehicle share its modems.
	Plan *plan.Camera
	// Source produces the frames; see NewModelSource.
	Source   Source
	Observer Observer
	// SpeechOutput, which may be nil, is called from the device's loop.
	SpeechOutput speech.Output
}

// Observer receives a device's events. Each field may be nil.
type Observer struct {
	core.Observer
	// OnCapture reports a frame that was handed to the agent.
	OnCapture func(frame core.FrameID, sample core.Sample)
	// OnUplink reports the size, with IP and UDP headers, of a packet that the agent gave to a modem.
	OnUplink func(now media.Instant, size int)
	// OnMeteredPacket reports the same size for each packet that the agent or a node sent on a metered path.
	OnMeteredPacket func(now media.Instant, size int)
	// OnRemoteKeyframeRequest reports a keyframe request that reached the source with no live gap in
	// the agent to explain it. The device uses OnLiveGap itself for this.
	OnRemoteKeyframeRequest func(now media.Instant)
}

// Device is one camera: a source, an agent core with its spool in memory, and its ports on the
// vehicle's modems.
type Device struct {
	*vehicle
	config       DeviceConfig
	spool        *spoolFS
	modems       []modem
	agent        *core.Core // Nil between runs.
	backlogAgent *core.Core // The earlier run, until the first run starts.
	settings     remoteSettings
	keyring      keyring.Ring // It outlasts a run.
	hasLiveGap   bool         // Since the last keyframe request.
	linksCut     atomic.Bool
	captureEnded atomic.Bool
}

func (v *vehicle) addDevice(config DeviceConfig, spoolMemory *blockPool) *Device {
	device := &Device{vehicle: v, config: config, spool: newSpoolFS(spoolMemory)}
	device.settings.device = device
	for i, path := range v.paths {
		random := config.Plan.Seed.Derive("modem", i).NewRandom("landing")
		device.modems = append(device.modems, modem{device: device, index: i, path: path, random: random})
		device.modems[i].ports.OnClose = func(port sourcePort) { v.loop.releaseAddress(port.address) }
	}
	v.devices = append(v.devices, device)
	return device
}

// SetLinksCut makes every path lose everything in both directions, or ends that. It is safe for
// concurrent use.
func (d *Device) SetLinksCut(isCut bool) { d.linksCut.Store(isCut) }

// HasCaptureEnded reports whether the running agent has been given the source's last frame. It is
// safe for concurrent use.
func (d *Device) HasCaptureEnded() bool { return d.captureEnded.Load() }

func (d *Device) estimatePacketRate() float64 {
	settings := d.config.Plan.Encoder
	return float64(len(d.modems)*idlePacketsPerPath) + settings.FPS + settings.Kbps*1000/8/core.MaxDatagramSize
}

// controlEncoder passes the agent's bitrate target and keyframe request to the source.
func (d *Device) controlEncoder(now media.Instant) {
	if d.config.Plan.Encoder.IsAdaptive {
		d.config.Source.SetTarget(now, float64(d.agent.BitrateTarget())/1000)
	}
	if !d.agent.TakeKeyframeRequest() {
		return
	}
	d.config.Source.RequestKeyframe()
	if onRequest := d.config.Observer.OnRemoteKeyframeRequest; !d.hasLiveGap && onRequest != nil {
		onRequest(now)
	}
	d.hasLiveGap = false
}

func (d *Device) newAgentConfig(modems []*bond.Modem) core.Config {
	settings := d.config.Plan.Encoder
	config := core.Config{
		Key:          d.config.StreamKey,
		FS:           d.spool,
		Directory:    "spool",
		PathCount:    len(d.modems),
		SpeechOutput: d.config.SpeechOutput,
		Modems:       modems,
		MaxBitrate:   int(settings.Kbps * 1000),
	}
	if settings.IsAdaptive {
		config.MinBitrate = max(1, int(settings.MinKbps*1000))
	}
	return config
}

func (d *Device) startAgent(modems []*bond.Modem) (err error) {
	start, origin := d.runs[0].Start, media.NewTimestamp(time.Now()).Add(-d.loop.readClock().Sub(0))
	if err := d.endBacklogRun(origin); err != nil {
		return err
	}
	config := d.newAgentConfig(modems)
	config.WallClock, config.Observer = origin.Add(start.Sub(0)+d.config.Plan.ClockOffset), d.config.Observer.Observer
	config.Observer.OnLiveGap, config.Manager = func(media.Instant) { d.hasLiveGap = true }, &d.settings
	if d.agent, err = core.New(start, config); err != nil {
		return fmt.Errorf("start agent: %w", err)
	}
	d.agent.SetKeyring(d.keyring)
	d.config.Source.Restart(start)
	return d.settings.startRun(start, config)
}

func (d *Device) captureFrames(now media.Instant) error {
	source := d.config.Source
	for source.NextCaptureTime() <= min(now, d.runs[0].End-1) {
		sample := source.NextSample()
		frame, err := d.agent.Capture(now, sample)
		if err != nil {
			return fmt.Errorf("capture a frame of %d bytes: %w", len(sample.Payload), err)
		}
		if sample.Track == media.TrackVideo {
			d.settings.videoCapturedAt = now
		}
		if onCapture := d.config.Observer.OnCapture; onCapture != nil {
			onCapture(frame, sample)
		}
	}
	if source.NextCaptureTime() == media.Never {
		d.captureEnded.Store(true)
	}
	return nil
}

func (d *Device) sendDatagrams(now media.Instant) {
	buffer := d.loop.allocateBuffer()
	for {
		datagram, ok := d.agent.NextDatagram(now, buffer[:])
		if !ok {
			d.loop.freeBuffer(buffer)
			return
		}
		if onUplink := d.config.Observer.OnUplink; onUplink != nil {
			onUplink(now, len(datagram.Payload)+link.HeaderSize)
		}
		d.modems[datagram.Path].countPacket(now, len(datagram.Payload))
		if !d.linksCut.Load() && d.modems[datagram.Path].send(now, buffer, &datagram) {
			buffer = d.loop.allocateBuffer()
		}
	}
}

func (d *Device) handlePacket(now media.Instant, path int, port bond.PortIndex, p packet) {
	if d.linksCut.Load() {
		return
	}
	for range p.copies - 1 {
		d.agent.HandleDatagram(now, path, port, slices.Clone(p.data[:p.size]))
	}
	d.agent.HandleDatagram(now, path, port, p.data[:p.size])
}
