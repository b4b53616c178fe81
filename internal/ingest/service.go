package ingest

import (
	"crypto/rand"
	"log/slog"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ingest/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

// shardCount is part of the relay format: a batch goes to the shard with the sender's index.
const shardCount = 4

// Ownership is the part of ownership.Service that ingest uses.
type Ownership interface {
	Lookup(media.CameraID) (*ownership.Record, bool)
	Claim(media.CameraID, media.SpoolID)
	Admit(media.CameraID, ownership.Request) (ownership.Grant, error)
	Submit(media.Epoch, media.Delivery) error
	AcceptsBackfill(media.CameraID) bool
}

// Viewers is the part of fanout.Hub that ingest uses.
type Viewers interface {
	IsWatched(media.CameraID) bool
	SetConnected(media.CameraID, bool)
}

// Config configures a Service.
type Config struct {
	ListenAddress string
	ClusterKey    wire.PrivateKey
	Mesh          *mesh.Mesh
	Viewers       Viewers
	// GetAddresses returns the ingest addresses that agents should know.
	GetAddresses func() []string
	// ReorderBytes limits the reorder buffers of all sessions together.
	ReorderBytes int64
	// InboxBytes limits the relayed datagrams that wait for a poll.
	InboxBytes int
	// QueueBytes limits the datagrams of unwatched cameras that wait to be handled together.
	QueueBytes int
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is one node's edge, and the sessions of the cameras that it owns.
type Service struct {
	config    Config
	ownership Ownership
	responder *wire.Responder
	budget    *bond.Budget
	metrics   *metrics
	shedder   shedder
	shards    [shardCount]*shard
}

// New binds the ingest port. Close releases it.
func New(config Config) (*Service, error) {
	sockets, err := udpsocket.Listen(udpsocket.Config{
		Network: "udp", Address: config.ListenAddress, Count: shardCount, KeyOffset: wire.CameraOffset, MaxDatagramSize: wire.MaxDatagramSize,
	})
	if err != nil {
		return nil, err
	}
	s := &Service{config: config, responder: wire.NewResponder(config.ClusterKey, rand.Reader), budget: bond.NewBudget(config.ReorderBytes)}
	s.metrics = newMetrics(config.Registerer, s.budget, &s.shedder)
	for index, socket := range sockets {
		s.shards[index] = newShard(s, byte(index), socket)
	}
	config.Mesh.Handle(mesh.KindUplink, func(from mesh.Member, message []byte) { s.receiveBatch(from, mesh.KindUplink, message) })
	config.Mesh.Handle(mesh.KindDownlink, func(from mesh.Member, message []byte) { s.receiveBatch(from, mesh.KindDownlink, message) })
	return s, nil
}

// Address returns the bound address of the ingest port.
func (s *Service) Address() netip.AddrPort { return s.shards[0].socket.Address() }

// IsOverloaded reports whether the node is shedding live video.
func (s *Service) IsOverloaded() bool { return s.shedder.isSheddingLive() }

// HandleDurable acknowledges frames that are on two disks. It does not block.
func (s *Service) HandleDurable(camera media.CameraID, epoch media.Epoch, frames media.SequenceRange) {
	s.getShard(camera).inbox.pushEvent(event{kind: eventDurable, camera: camera, epoch: epoch, frames: frames})
}

// HandleDropped asks the agent to send frames again later. It does not block.
func (s *Service) HandleDropped(camera media.CameraID, epoch media.Epoch, frames media.SequenceRange) {
	s.getShard(camera).inbox.pushEvent(event{kind: eventDropped, camera: camera, epoch: epoch, frames: frames})
}

// HandleEpochEnd ends the camera's session under epoch. It does not block.
func (s *Service) HandleEpochEnd(camera media.CameraID, epoch media.Epoch) {
	s.getShard(camera).inbox.pushEvent(event{kind: eventEpochEnd, camera: camera, epoch: epoch})
}

// HandleRecord reports that the camera's ownership record has changed. It does not block.
func (s *Service) HandleRecord(camera media.CameraID) {
	s.getShard(camera).inbox.pushEvent(event{kind: eventRecord, camera: camera})
}

func (s *Service) getShard(camera media.CameraID) *shard { return s.shards[camera%shardCount] }

// Close releases the ingest port. Run must have returned.
func (s *Service) Close() {
	for _, sh := range s.shards {
		sh.socket.Close()
	}
}
