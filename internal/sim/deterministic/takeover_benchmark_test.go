package deterministic

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/sim/encoder"
	cellular "example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

const (
	takeoverScenario = `{"name": "takeover", "seed": %d, "warmup_s": 2, "duration_s": 15, "viewers": [], "cameras": [%s]}`
	takeoverFaultAt  = 7500 * time.Millisecond
	goodPath         = `{"walk": {"min_kbps": 1000, "step_ms": 100, "step_kbps": 150}, "delay_ms": [30, 60]}`
	countyPath       = `{"walk": {"step_ms": 100, "step_kbps": 150}, "delay_ms": [30, 60]}`
)

// BenchmarkTakeover reports the peak picture age of watched cameras in the 5 s after one of three nodes hangs, by that
// node's role. Unlike bondlab, it runs the real handshake, failure detector and takeover. Each iteration is one seed.
func BenchmarkTakeover(b *testing.B) {
	for _, test := range []struct {
		name, group string
		// maxKbps selects the cameras by their capacity 1 s after the fault.
		maxKbps     float64
		injectFault func(*Simulation)
		// siteRoundTrip, if not zero, puts each node in a site of its own, with its own address.
		siteRoundTrip time.Duration
	}{
		{"sites", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, countyPath), 9000, hangNode, 20 * time.Millisecond},
		{"far-sites", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, countyPath), 9000, hangNode, 60 * time.Millisecond},
		{"no-majority", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, goodPath), 9000, stallMajority, 0},
		{"good", fmt.Sprintf(`{"group": "a", "count": 80, "paths": [%s, %[1]s, %[1]s]}`, goodPath), 9000, hangNode, 0},
		{"weak-fixed", fmt.Sprintf(`{"group": "a", "count": 1800, "paths": [%s, %[1]s, %[1]s]}`, countyPath), 2400, hangNode, 0},
		{"weak-adaptive", fmt.Sprintf(`{"group": "a", "count": 320, "min_bitrate_kbps": 400, "paths": [%s, %[1]s]}`, countyPath), 2400, hangNode, 0},
	} {
		b.Run(test.name, func(b *testing.B) {
			peaks := map[string][]time.Duration{}
			for seed := 1; b.Loop(); seed++ {
				spec, err := scenario.Parse(fmt.Appendf(nil, takeoverScenario, seed, test.group))
				require.NoError(b, err)
				planned := slices.DeleteFunc(plan.Build(spec).Cameras, func(c *plan.Camera) bool {
					return sumCapacity(c, media.Instant(takeoverFaultAt+time.Second)) > scenario.BytesPerSecond(test.maxKbps)
				})
				config := Config{Seed: uint64(seed), NodeCount: 3}
				if test.siteRoundTrip > 0 {
					config.DomainCount, config.SubclusterCount, config.SiteRoundTrip = 3, 1, test.siteRoundTrip
				}
				require.NoError(b, measureTakeover(config, planned, test.injectFault, peaks))
			}
			for role, ages := range peaks {
				slices.Sort(ages)
				for _, percentile := range []int{50, 90, 99} {
					b.ReportMetric(float64(ages[len(ages)*percentile/100].Milliseconds()), fmt.Sprintf("%s-p%d-ms", role, percentile))
				}
			}
		})
	}
}

func hangNode(s *Simulation) {
	s.nodes[0].pauseProcess()
	s.runFor(5 * time.Second)
}

// stallMajority pauses two nodes three times. No takeover is possible, so the sessions resume.
func stallMajority(s *Simulation) {
	for range 3 {
		for _, n := range s.nodes[:2] {
			s.scheduleAt(s.now.Add(700*time.Millisecond), n.pauseProcess())
		}
		s.runFor(3 * time.Second)
	}
}

func sumCapacity(c *plan.Camera, at media.Instant) (bytesPerSecond float64) {
	for _, profile := range c.Paths {
		rate, _ := cellular.NewCapacity(profile).RateAt(at)
		bytesPerSecond += rate
	}
	return bytesPerSecond
}

// measureTakeover appends each camera's peak picture age to peaks.
func measureTakeover(config Config, planned []*plan.Camera, injectFault func(*Simulation), peaks map[string][]time.Duration) error {
	s := newSimulation(config)
	failed, connection := s.nodes[0], s.nodes[1].process.hub.NewViewer(func() {})
	cameras := make([]*modeledCamera, len(planned))
	for index := range cameras {
		c := &modeledCamera{sim: s, id: media.CameraID(index + 1), timerAt: media.Never}
		cameras[index] = c
		s.scheduleAt(planned[index].Runs[0].Start, func() {
			c.startAgent(planned[index])
			connection.AddSubscription(s.now, fanout.SubscriptionID(c.id), fanout.Subscription{Camera: c.id})
		})
	}
	for _, n := range s.nodes {
		n.process.connectModeledCameras(cameras)
	}
	s.scheduleEvery(8*time.Millisecond, func() bool {
		for item, exists := connection.TakeItem(s.now); exists; item, exists = connection.TakeItem(s.now) {
			if c := cameras[item.Frame.Camera-1]; item.Frame.Track == media.TrackVideo {
				c.peakAge, c.pictureCapturedAt = max(c.peakAge, s.now.Sub(c.pictureCapturedAt)), c.captureTimes[item.Frame.Sequence.Counter()]
			}
		}
		return true
	})
	s.runFor(takeoverFaultAt + s.drawDuration(0, 500*time.Millisecond))
	roles := make([]string, len(cameras))
	for index, c := range cameras {
		switch c.peakAge = 0; failed.info.ID {
		case s.control.records[c.id].Owner.Node:
			roles[index] = "owner"
		case s.control.records[c.id].Replica.Node:
			roles[index] = "replica"
		default:
			roles[index] = "neither"
		}
	}
	injectFault(s)
	for index, c := range cameras {
		peaks[roles[index]] = append(peaks[roles[index]], max(c.peakAge, s.now.Sub(c.pictureCapturedAt)))
	}
	return s.err
}

// connectModeledCameras replaces the checked outputs of p, and its store by one that keeps no payload.
func (p *process) connectModeledCameras(cameras []*modeledCamera) {
	var commits []store.Commit
	p.outputs.Fanout = p.hub
	p.outputs.AppendFrame = func(frame media.Frame, epoch media.Epoch) error {
		commits = append(commits, store.Commit{Camera: frame.Camera, Epoch: epoch, Range: frame.Sequence.ToRange()})
		return nil
	}
	p.scheduleWhileRunning(store.DefaultCommitInterval, func() {
		p.shards.HandleCommit(commits, nil)
		commits = nil
	})
	p.outputs.SendDatagram = func(to *udpsocket.Endpoint, data []byte) {
		header, _ := wire.ParseHeader(data)
		c, port, received := cameras[header.Camera-1], bond.PortIndex(binary.BigEndian.Uint32(to[:])), bytes.Clone(data)
		if transit := c.paths[header.Path].SendDownlink(p.sim.now, len(data)); transit.Copies > 0 {
			p.sim.scheduleAt(transit.Arrival, func() {
				c.core.HandleDatagram(p.sim.now, int(header.Path), port, received)
				c.sendDatagrams()
			})
		}
	}
}

// modeledCamera is an agent on the simulator's encoder and link models.
type modeledCamera struct {
	sim     *Simulation
	id      media.CameraID
	core    *core.Core
	encoder *encoder.Encoder
	paths   []*cellular.Path
	edges   [wire.MaxPaths]bond.PortTable[*node]
	timerAt media.Instant

	captureTimes      []media.Instant
	pictureCapturedAt media.Instant
	peakAge           time.Duration
}

func (c *modeledCamera) startAgent(planned *plan.Camera) {
	s := c.sim
	key := wire.StreamKey{Camera: c.id, Private: s.drawKey(), Cluster: s.clusterKey.Public(), Addresses: []string{"balancer.test:1"}}
	if addresses := s.listAddresses(nil, c.id); addresses != nil {
		key.Addresses = addresses
	}
	s.control.swapRecord(record.New(c.id, key.Private.Public()))
	for _, profile := range planned.Paths {
		c.paths = append(c.paths, cellular.NewPath(profile))
	}
	run, err := core.New(s.now, core.Config{
		Key: key.Encode(), FS: vfs.NewMem(), Directory: "/spool", SpoolLimit: unlimitedBytes, PathCount: len(c.paths),
		MinBitrate: int(planned.Encoder.MinKbps * 1000), MaxBitrate: int(planned.Encoder.Kbps * 1000),
		WallClock: s.getClusterTime(), Random: s.keyRandom,
	})
	if s.requireSuccess(err) {
		c.core, c.encoder = run, encoder.New(planned.Encoder, s.now)
		c.captureFrame()
	}
}

func (c *modeledCamera) captureFrame() {
	s := c.sim
	if c.core.TakeKeyframeRequest() {
		c.encoder.RequestKeyframe()
	}
	frame := c.encoder.NextFrame()
	c.captureTimes = append(c.captureTimes, s.now)
	_, err := c.core.Capture(s.now, core.Sample{Keyframe: frame.IsKeyframe, Captured: s.now, Payload: frame.Payload()})
	s.requireSuccess(err)
	c.encoder.SetTarget(s.now, float64(c.core.BitrateTarget())/1000)
	c.sendDatagrams()
	s.scheduleAt(c.encoder.NextCaptureTime(), c.captureFrame)
}

func (c *modeledCamera) sendDatagrams() {
	s := c.sim
	for datagram, isDue := c.core.NextDatagram(s.now, s.packetBuffer[:]); isDue; datagram, isDue = c.core.NextDatagram(s.now, s.packetBuffer[:]) {
		selected := c.edges[datagram.Path].SelectPort(s.now, datagram.Port)
		if *selected == nil {
			*selected = cmp.Or(s.findAddressedNode(datagram.Address), s.drawNode())
		}
		edge, received := *selected, udpsocket.Datagram{Data: bytes.Clone(datagram.Payload)}
		binary.BigEndian.PutUint32(received.From[:], uint32(datagram.Port))
		if transit := c.paths[datagram.Path].SendUplink(s.now, len(datagram.Payload)); transit.Copies > 0 {
			s.scheduleAt(transit.Arrival, func() {
				received.ArrivedAt = s.now
				edge.process.deliverInput(func() { edge.process.shards.SelectShard(c.id).ReceiveDatagram(&received) })
			})
		}
	}
	if deadline := max(c.core.Deadline(), s.now.Add(time.Millisecond)); deadline < c.timerAt {
		c.timerAt = deadline
		s.scheduleAt(deadline, func() {
			if c.timerAt == deadline {
				c.timerAt = media.Never
				c.sendDatagrams()
			}
		})
	}
}
