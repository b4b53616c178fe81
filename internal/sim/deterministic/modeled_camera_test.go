package deterministic

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/sim/encoder"
	cellular "example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

// startModeledCameras starts an agent for each of planned, and watches them all on the node viewed.
func (s *Simulation) startModeledCameras(planned []*plan.Camera, viewed *node) []*modeledCamera {
	connection, cameras := viewed.process.hub.NewViewer(func() {}), make([]*modeledCamera, len(planned))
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
			if item.Frame.Track == media.TrackVideo {
				cameras[item.Frame.Camera-1].showPicture(int(binary.BigEndian.Uint32(item.Frame.Payload)))
			}
		}
		return true
	})
	return cameras
}

func (c *modeledCamera) showPicture(index int) {
	now := c.sim.now
	if now.Sub(c.captureTimes[index]) > codec.LiveDeadline {
		c.lateCount++
	}
	c.lateCount += index - c.shownCount
	c.peakAge, c.pictureCapturedAt, c.shownCount = max(c.peakAge, now.Sub(c.pictureCapturedAt)), c.captureTimes[index], index+1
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
	// shownCount follows the newest frame that was shown. lateCount counts the frames before it that were late or skipped.
	shownCount, lateCount int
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
	payload := bytes.Clone(frame.Payload())
	binary.BigEndian.PutUint32(payload, uint32(len(c.captureTimes)))
	c.captureTimes = append(c.captureTimes, s.now)
	_, err := c.core.Capture(s.now, core.Sample{Keyframe: frame.IsKeyframe, Captured: s.now, Payload: payload})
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
		transit := c.paths[datagram.Path].SendUplink(s.now, len(datagram.Payload))
		if transit.Copies > 0 {
			s.scheduleAt(transit.Arrival, func() {
				received.ArrivedAt = s.now
				if p := edge.process; p != nil {
					p.deliverInput(func() { p.shards.SelectShard(c.id).ReceiveDatagram(&received) })
				}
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
