// Package tunnel is the node's end of the cameras' TLS fallback. It passes the datagrams of each WebSocket to the shards
// as if they had come from a UDP socket, and the replies back.
//
// It imports udpsocket, media and wire. A connection has the HTTP server's goroutine and one for writing. The methods of
// a Server are safe for concurrent use, and only Serve blocks.
package tunnel

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// ConnectionBytes is the memory of one connection: its buffers, TLS state and goroutine stacks.
	ConnectionBytes = 96 << 10
	// shardQueueLength is in datagrams. It holds several polls' worth of a shard's whole load.
	shardQueueLength = 2048
	// maxCameraConnections leaves each path of a camera one connection in use and one that it has left. Beyond it the oldest closes.
	maxCameraConnections = 2 * wire.MaxPaths
)

// endpointPrefix starts the local address in the udpsocket.Endpoint of a connection, and the connection's ID follows.
// It is the discard-only prefix 100::/64 (RFC 6666), which no socket has.
var endpointPrefix = [8]byte{0x01}

// Config configures a Server.
type Config struct {
	ShardCount int
	// MaxConnections limits the authenticated connections. The caller of Serve limits the others.
	MaxConnections int
	Registerer     prometheus.Registerer
}

// Server holds a node's connections.
type Server struct {
	config Config
	queues []chan udpsocket.Datagram
	lastID atomic.Uint64
	// connections maps an ID to its *connection.
	connections sync.Map

	mutex sync.Mutex // A leaf lock.
	// byCamera has the authenticated connections, oldest first.
	byCamera           map[media.CameraID][]*connection
	authenticatedCount int

	gauge                                prometheus.Gauge
	refusals, uplinkDrops, downlinkDrops prometheus.Counter
}

// NewServer returns a Server with no connection.
func NewServer(config Config) *Server {
	factory := promauto.With(config.Registerer)
	drops := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fieldcam_ingest_tls_dropped_datagrams_total", Help: "Datagrams of the TLS fallback that found their queue full.",
	}, []string{"direction"})
	s := &Server{
		config: config, byCamera: map[media.CameraID][]*connection{},
		gauge: factory.NewGauge(prometheus.GaugeOpts{Name: "fieldcam_ingest_tls_connections", Help: "Authenticated connections of the TLS fallback."}),
		refusals: factory.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_ingest_tls_refusals_total", Help: "Connections of the TLS fallback that were refused or closed for a limit.",
		}),
		uplinkDrops: drops.WithLabelValues("uplink"), downlinkDrops: drops.WithLabelValues("downlink"),
	}
	s.lastID.Store(rand.Uint64()) // An owner may still have the endpoints of this node's previous process.
	for range config.ShardCount {
		s.queues = append(s.queues, make(chan udpsocket.Datagram, shardQueueLength))
	}
	return s
}

// ReceiveDatagrams passes the datagrams that wait for a shard to receive. One goroutine at a time may call it for each shard.
func (s *Server) ReceiveDatagrams(shardIndex int, receive func(*udpsocket.Datagram)) {
	queue := s.queues[shardIndex]
	for range len(queue) {
		receive(new(<-queue))
	}
}

func (s *Server) queueDatagram(camera media.CameraID, datagram udpsocket.Datagram) {
	select {
	case s.queues[camera%media.CameraID(len(s.queues))] <- datagram:
	default:
		s.uplinkDrops.Inc()
	}
}

func newEndpoint(remote netip.Addr, id uint64) udpsocket.Endpoint {
	local := binary.BigEndian.AppendUint64(endpointPrefix[:], id)
	return udpsocket.NewEndpoint(netip.AddrPortFrom(remote, 0), netip.AddrFrom16([16]byte(local)))
}

// SendDatagram queues a copy of data, and reports whether to is the endpoint of a connection, which may have ended.
func (s *Server) SendDatagram(to *udpsocket.Endpoint, data []byte) (isTunnel bool) {
	local := to.LocalAddress().As16()
	if [8]byte(local[:]) != endpointPrefix {
		return false
	}
	if found, isOpen := s.connections.Load(binary.BigEndian.Uint64(local[len(endpointPrefix):])); isOpen {
		select {
		case found.(*connection).replies <- bytes.Clone(data):
		default:
			s.downlinkDrops.Inc()
		}
	}
	return true
}

func (s *Server) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.authenticatedCount >= s.config.MaxConnections
}

// admitConnection counts c as authenticated, unless the node has no room for it.
func (s *Server) admitConnection(c *connection, camera media.CameraID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if others := s.byCamera[camera]; len(others) == maxCameraConnections {
		others[0].cancel()
		s.removeLocked(others[0], camera)
		s.refusals.Inc()
	}
	if s.authenticatedCount >= s.config.MaxConnections {
		s.refusals.Inc()
		return false
	}
	s.byCamera[camera] = append(s.byCamera[camera], c)
	s.authenticatedCount++
	s.gauge.Inc()
	return true
}

func (s *Server) releaseConnection(c *connection, camera media.CameraID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(c, camera)
}

func (s *Server) removeLocked(c *connection, camera media.CameraID) {
	index := slices.Index(s.byCamera[camera], c)
	if index < 0 {
		return
	}
	if s.byCamera[camera] = slices.Delete(s.byCamera[camera], index, index+1); len(s.byCamera[camera]) == 0 {
		delete(s.byCamera, camera)
	}
	s.authenticatedCount--
	s.gauge.Dec()
}
