// Package management is the nodes' side of the channel over which agents are managed. Any node calls a method of an agent through the
// camera's owner. The owner offers the agent its desired state, and serves that and files. docs/protocol.md has the messages.
//
// Service is safe for concurrent use. A call runs on its caller's goroutine, and Run owns those that serve the agents' reads. The
// package imports apierror, cameraroute, mesh, record, transfer, media and wire.
package management

import (
	"context"
	"io"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cameraroute"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// Agents is the part of shard.Group that a Service uses.
type Agents interface {
	SendRead(media.CameraID, wire.Read)
	SendChunk(media.CameraID, wire.Chunk)
	ReviewCameras([]media.CameraID)
}

// Config configures a Service.
type Config struct {
	Mesh         cameraroute.Mesh
	Agents       Agents
	LookupRecord func(media.CameraID) (*record.Record, bool)
	// RenewKey is that of ownership.Service.
	RenewKey   func(ctx context.Context, holder *record.Record, newKey wire.PublicKey) (isPending bool, err error)
	Registerer prometheus.Registerer
}

// DesiredState supplies one topic for every camera.
type DesiredState struct {
	// GetRevision returns zero if the camera has no desired state. Revisions are compared only for equality. The event loop calls it,
	// so it must not block.
	GetRevision func(media.CameraID) uint64
	// GetDocument returns at most wire.MaxDocumentSize bytes, which it never modifies.
	GetDocument func(media.CameraID) (revision uint64, document []byte)
}

// File is an object that an agent may read.
type File struct {
	Content io.ReaderAt
	Size    int64
	// Version changes with the content, and is the same on every node.
	Version uint64
	// Close may be nil.
	Close func()
}

// FileOpener opens the file whose name follows a prefix, for the enrolled agent of camera. That agent gets the text of an error.
type FileOpener func(ctx context.Context, camera media.CameraID, name string) (File, error)

// Service is one node's management channel.
type Service struct {
	config      Config
	route       *cameraroute.Route
	topics      [wire.TopicCount]DesiredState
	fileOpeners map[string]FileOpener
	// newDownloads has those of downloads for which Run has not started a goroutine.
	newDownloads chan *download
	fileLimiter  *rate.Limiter

	callCounts   *prometheus.CounterVec
	servedBytes  prometheus.Counter
	droppedCount prometheus.Counter

	mutex     sync.Mutex // A leaf lock.
	calls     map[wire.ReadID]*call
	downloads map[media.CameraID]*download
}

// New returns a Service and registers its handler with config.Mesh.
func New(config Config) *Service {
	metrics := promauto.With(config.Registerer)
	s := &Service{
		config: config, fileOpeners: map[string]FileOpener{}, calls: map[wire.ReadID]*call{}, downloads: map[media.CameraID]*download{},
		newDownloads: make(chan *download, maxDownloads), fileLimiter: rate.NewLimiter(maxFileChunksPerSecond, maxFileChunkBurst),
		callCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "fieldcam_management_calls_total", Help: "Calls from this node to agents, by result.",
		}, []string{"result"}),
		servedBytes: metrics.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_management_served_bytes_total", Help: "Bytes of desired states and files that this node has sent to agents.",
		}),
		droppedCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_management_dropped_messages_total", Help: "Reads and chunks that a full queue dropped. Their reader asks again.",
		}),
	}
	s.route = cameraroute.New(config.Mesh, mesh.KindManagement, s.handleRoutedMessage)
	return s
}

// SetDesiredState sets the source of topic. Call it before the node runs.
func (s *Service) SetDesiredState(topic wire.Topic, source DesiredState) { s.topics[topic] = source }

// ServeFiles lets agents read the files whose names start with prefix. Call it before the node runs.
func (s *Service) ServeFiles(prefix string, open FileOpener) { s.fileOpeners[prefix] = open }

// MarkChanged says that a DesiredState.GetRevision may have changed for cameras, or for any camera if that is nil. It does not block.
func (s *Service) MarkChanged(cameras []media.CameraID) { s.config.Agents.ReviewCameras(cameras) }

// GetDesiredRevisions is a shard.Config.DesiredRevisions.
func (s *Service) GetDesiredRevisions(camera media.CameraID) (revisions [wire.TopicCount]uint64) {
	for topic, source := range s.topics {
		if source.GetRevision != nil {
			revisions[topic] = source.GetRevision(camera)
		}
	}
	return revisions
}

// HandleAgentMessage takes a wire.Read or a wire.Chunk from a shard. It does not block.
func (s *Service) HandleAgentMessage(camera media.CameraID, message []byte) {
	if chunk, isChunk := wire.ParseChunk(message); isChunk {
		s.route.SendReply(uint64(chunk.ID), camera, message)
	} else if read, isRead := wire.ParseRead(message); isRead {
		s.queueRead(camera, read)
	}
}

func (s *Service) handleRoutedMessage(_ mesh.Member, camera media.CameraID, message []byte) {
	if read, isRead := wire.ParseRead(message); isRead {
		s.config.Agents.SendRead(camera, read)
	} else if chunk, isChunk := wire.ParseChunk(message); isChunk {
		s.queueChunk(camera, chunk)
	}
}
