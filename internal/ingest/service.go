package ingest

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/ingest/tunnel"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// CameraStatus is what a camera's owner last knew of it.
type CameraStatus = shard.CameraStatus

// Config configures a Service.
type Config struct {
	// New sets Network and Random.
	shard.Config
	// New sets SendDatagram and SendMessage.
	Outputs       shard.Outputs
	ListenAddress string
	// TunnelBytes is the memory of the authenticated connections of the TLS fallback.
	TunnelBytes int64
	Loop        *eventloop.Loop
	Mesh        *mesh.Mesh
	Registerer  prometheus.Registerer
}

// Service is one node's data plane.
type Service struct {
	*shard.Group
	// Tunnel takes the connections of the TLS fallback.
	Tunnel  *tunnel.Server
	config  Config
	pollers []*poller
}

// New binds the ingest port, with one socket per shard, and schedules the shards on config.Loop. Close releases it.
func New(config Config) (*Service, error) {
	sockets, err := udpsocket.Listen(udpsocket.Config{
		Network:         "udp",
		Address:         config.ListenAddress,
		Count:           config.ShardCount,
		KeyOffset:       wire.CameraOffset,
		MaxDatagramSize: wire.MaxDatagramSize,
	})
	if err != nil {
		return nil, err
	}
	config.Network, config.Random = config.Mesh, rand.Reader
	s := &Service{Group: shard.NewGroup(config.Config), config: config}
	s.Tunnel = tunnel.NewServer(tunnel.Config{
		ShardCount: config.ShardCount, MaxConnections: int(config.TunnelBytes / tunnel.ConnectionBytes), Registerer: config.Registerer,
	})
	for index, socket := range sockets {
		p := &poller{
			group: s.Group, shard: s.Shards()[index], index: index, socket: socket, tunnel: s.Tunnel, outputs: config.Outputs, polledAt: media.Now(),
		}
		p.outputs.SendDatagram, p.outputs.SendMessage = p.sendDatagram, config.Mesh.Send
		p.urgentHandledAt.Store(int64(p.polledAt))
		p.task = config.Loop.NewTask(eventloop.PhaseShard, p.pollShard)
		p.task.Schedule()
		s.pollers = append(s.pollers, p)
	}
	for _, kind := range shard.MessageKinds {
		config.Mesh.Handle(kind, func(from mesh.Member, message []byte) { s.HandleMessage(from, kind, message) })
	}
	if config.Registerer != nil {
		config.Registerer.MustRegister(prometheus.CollectorFunc(s.collectMetrics))
	}
	return s, nil
}

// Address returns the bound address of the ingest port.
func (s *Service) Address() netip.AddrPort { return s.pollers[0].socket.Address() }

// NewStatusReader returns a function that lists the status of every camera that has, or recently had, a session with this process.
// One goroutine at a time may call it, and its result is valid until the next call.
func (s *Service) NewStatusReader() func() []CameraStatus {
	var statuses []CameraStatus
	return func() []CameraStatus {
		statuses = statuses[:0]
		s.readShards(func(sh *shard.Shard) { statuses = sh.AppendStatuses(statuses, media.Now()) })
		return statuses
	}
}

// GetPollDelay returns the longest time between a shard's last two polls, or since its last one. It does not wait for a shard.
func (s *Service) GetPollDelay() (delay time.Duration) {
	for _, p := range s.pollers {
		delay = max(delay, time.Duration(p.urgentDelay.Load()), media.Now().Sub(media.Instant(p.urgentHandledAt.Load())))
	}
	return delay
}

// readShards calls read for each shard, between two of its polls.
func (s *Service) readShards(read func(*shard.Shard)) {
	for _, p := range s.pollers {
		p.mutex.Lock()
		read(p.shard)
		p.mutex.Unlock()
	}
}

// Close releases the ingest port. The loop must have stopped.
func (s *Service) Close() {
	for _, p := range s.pollers {
		p.socket.Close()
	}
}
