package ingest

import (
	"crypto/rand"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/ingest/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxBatchesPerPoll keeps a flood on the socket from starving relayed datagrams and timers.
const maxBatchesPerPoll = 64

// shard serves the cameras whose ID modulo shardCount is its index.
type shard struct {
	*Service
	index  byte
	socket *udpsocket.Socket
	inbox  inbox

	// mutex is held during a poll. It is taken before the locks of the inbox, ownership and fanout.
	mutex    sync.Mutex
	now      media.Instant
	ackClock ackClock
	// oldestArrival is that of the datagrams of the current poll.
	oldestArrival media.Instant
	peers         peerView
	isPartitioned bool
	outboxes      map[outboxKey]*outbox
	cameras       map[media.CameraID]*camera
	// cameraList holds the values of cameras, for a fast scan of their deadlines.
	cameraList []*camera
	routeCache [routeCacheSize]routeEntry

	tokenKey        [32]byte
	queuedHellos    []queuedHello
	unknownKeyLimit *rate.Limiter
	plaintext       [wire.MaxPlaintextSize]byte
	datagram        [wire.MaxDatagramSize]byte

	// Run reads these between polls.
	datagramCount int
	pollDuration  time.Duration
	// queueDelay is the total time that the datagrams of the last poll waited in the cluster.
	queueDelay time.Duration
}

func newShard(service *Service, index byte, socket *udpsocket.Socket) *shard {
	s := &shard{
		Service: service, index: index, socket: socket, outboxes: map[outboxKey]*outbox{}, cameras: map[media.CameraID]*camera{},
		unknownKeyLimit: rate.NewLimiter(unknownKeyHellosPerSecond, unknownKeyHellosPerSecond),
	}
	s.inbox.limitBytes = service.config.InboxBytes / shardCount / 2 // One buffer fills while the other is read.
	rand.Read(s.tokenKey[:])
	return s
}

// poll handles all input that is waiting, runs the timers that are due, and sends the output.
func (s *shard) poll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startedAt := media.Now()
	s.now, s.oldestArrival, s.datagramCount, s.queueDelay = startedAt, startedAt, 0, 0
	s.refreshPeers()

	input := s.inbox.swap()
	for _, e := range input.events {
		if e.kind == eventRecord {
			s.locateRouteEntry(e.camera).isValid = false
		} else if c := s.cameras[e.camera]; c != nil {
			c.handleEvent(e)
		}
	}
	s.readSocket()
	for _, batch := range input.batches {
		s.handleBatch(batch.from, batch.kind, batch.entries)
	}
	s.inbox.release()

	s.now = media.Now()
	s.ackClock.advance(s.now, s.now.Sub(s.oldestArrival))
	s.readQueuedHellos()
	for _, c := range s.cameraList {
		if c.deadline <= s.now {
			c.runTimers()
		}
	}

	s.flushOutboxes()
	s.metrics.countDrops(dropSendError, s.socket.Flush())
	s.pollDuration = media.Now().Sub(startedAt)
}

func (s *shard) readSocket() {
	for range maxBatchesPerPoll {
		datagrams := s.socket.Receive()
		s.metrics.receivedDatagrams.Add(float64(len(datagrams)))
		for index := range datagrams {
			received := &datagrams[index]
			s.handleDatagram(&datagram{data: received.Data, route: route{s.peers.self.Node, received.From}, arrivedAt: received.ArrivedAt}, 0)
		}
		if len(datagrams) < udpsocket.BatchSize {
			return
		}
	}
}
