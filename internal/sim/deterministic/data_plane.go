package deterministic

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/wire"
)

// startDataPlane gives the process one to three shards, so that nodes differ in their shard count.
func (p *process) startDataPlane() {
	s := p.sim
	shardCount := 1 + s.random.IntN(3)
	var ownAddress string
	if !s.config.IsLoadBalanced {
		ownAddress = p.node.info.IngestAddress
	}
	p.shards = shard.NewGroup(shard.Config{
		ShardCount: shardCount,
		Limits: shard.Limits{
			Reorder:     unlimitedBytes,
			Inbox:       unlimitedBytes,
			Replication: int64(shardCount) * cmp.Or(s.config.MemoryLimitBytes, unlimitedBytes),
		},
		ClusterKey:      s.clusterKey,
		Random:          s.keyRandom,
		Network:         p,
		Demand:          p.hub.Demand,
		Health:          func() mesh.Health { return p.health },
		LacksQuorum:     func() bool { return p.lacksQuorum },
		ListAddresses:   func(camera media.CameraID) []string { return s.listAddresses(p, camera) },
		UploadDirective: s.getUploadDirective,
		OwnAddress:      ownAddress,
		Logger:          slog.New(slog.DiscardHandler),
	})
	p.outputs = shard.Outputs{
		SendDatagram: p.sendToAgent,
		SendMessage:  p.sendFromShard,
		AppendFrame:  p.appendFrame,
		Fanout:       checkedFanout{p.hub, s},
		HandleReport: func(report coordinator.Report) { p.reports = append(p.reports, report) },
	}
	for _, kind := range shard.MessageKinds {
		p.Handle(kind, func(from mesh.Member, data []byte) { p.shards.HandleMessage(from, kind, data) })
	}
}

// getUploadDirective returns the default for a camera that a benchmark models by itself.
func (s *Simulation) getUploadDirective(camera media.CameraID) (directive wire.UploadDirective) {
	if int(camera) <= len(s.cameras) {
		directive = s.getCamera(camera).upload.directive
	}
	return directive
}

func (p *process) pollShards() {
	if p.node.shardStalls > 0 {
		return
	}
	for _, sh := range p.shards.Shards() {
		sh.ApplyEffects(sh.Poll(p.getNow()), &p.outputs)
		p.sim.checkMemory(p, sh.Statistics().Replication.MemoryBytes)
	}
}

// receiveDatagram stands in for the socket. The endpoint holds the index of the agent and its port.
func (p *process) receiveDatagram(from *agent, port bond.PortIndex, data []byte) {
	received := udpsocket.Datagram{Data: data, ArrivedAt: p.getNow()}
	binary.BigEndian.PutUint64(received.From[:], uint64(from.index))
	binary.BigEndian.PutUint64(received.From[8:], uint64(port))
	p.deliverInput(func() { p.shards.SelectShard(from.camera.id).ReceiveDatagram(&received) })
}

func (p *process) sendToAgent(to *udpsocket.Endpoint, data []byte) {
	s, data := p.sim, bytes.Clone(data)
	if header, err := wire.ParseHeader(data); s.requireSuccess(err) {
		agentIndex, port := binary.BigEndian.Uint64(to[:]), binary.BigEndian.Uint64(to[8:])
		p.node.transmitInOrder(func() { s.agents[agentIndex].receiveDatagram(header.Path, bond.PortIndex(port), data) })
	}
}

// checkedFanout checks each frame before the hub gets it.
type checkedFanout struct {
	*fanout.Hub
	sim *Simulation
}

func (f checkedFanout) Publish(epoch media.Epoch, delivery media.Delivery) {
	f.sim.getCamera(delivery.Camera).checkRelease(&delivery.Frame, epoch, "published")
	f.sim.getCamera(delivery.Camera).noteShownFrame(epoch, delivery.Sequence)
	f.Hub.Publish(epoch, delivery)
}

func (f checkedFanout) PublishAccepted(epoch media.Epoch, delivery media.Delivery) {
	f.sim.getCamera(delivery.Camera).checkRelease(&delivery.Frame, epoch, "published")
	f.sim.getCamera(delivery.Camera).noteShownFrame(epoch, delivery.Sequence)
	f.Hub.PublishAccepted(epoch, delivery)
}

// PublishRecovered checks the frame under the latest epoch up to the given one in which a second member had it.
func (f checkedFanout) PublishRecovered(epoch media.Epoch, delivery media.Delivery) {
	c, acceptedEpoch := f.sim.getCamera(delivery.Camera), epoch
	if captured := c.findCapture(&delivery.Frame); captured != nil {
		acceptedEpoch = 0
		for _, candidate := range captured.acceptedEpochs {
			if candidate <= epoch {
				acceptedEpoch = max(acceptedEpoch, candidate)
			}
		}
	}
	c.checkRelease(&delivery.Frame, acceptedEpoch, "recovered")
	f.Hub.PublishRecovered(epoch, delivery)
}
