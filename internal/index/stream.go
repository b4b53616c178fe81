package index

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/wait"
)

// Origin names one sequence of changes. It is random, so a node that restarts on an old or empty disk never reuses a number.
type Origin uint64

// NewOrigin draws an Origin.
func NewOrigin() Origin { return Origin(rand.Uint64()) }

// Cursors holds the number of changes of each origin. A holder of a change has all earlier ones of its origin, or what
// has superseded them.
type Cursors map[Origin]uint64

// Batch holds the changes of Origin whose zero-based numbers are in [Start, End).
type Batch struct {
	_          struct{} `cbor:",toarray"`
	Origin     Origin
	Start, End uint64
	// Data has the Store's encoding, in at most MaxBatchBytes.
	Data []byte
}

// MaxBatchBytes limits Batch.Data. A Store should aim at a megabyte or less.
const MaxBatchBytes = 16 << 20

const maxPeerReceivers = 2

// Store holds the changes of one Stream on one node. Its methods are called concurrently.
type Store interface {
	// ReadCursors returns the cursors of those of origins that the store has, or of all if origins is nil, in a new map.
	// It fails while the store cannot take changes.
	ReadCursors(origins []Origin) (Cursors, error)
	// ReadBatch returns some of the changes of origin from start on, with an End above start unless there is none.
	ReadBatch(origin Origin, start uint64) (Batch, error)
	// ApplyBatch stores the changes of batch that follow the origin's cursor. It ignores a batch that would leave a gap.
	ApplyBatch(batch Batch) error
	// Sync makes durable what ReadCursors has reported. A store in memory does nothing.
	Sync() error
	// DropSynced permits a node that is no index node to forget the changes that all three have synced. It must
	// forget an origin whole or not at all, and then call Stream.Reset.
	DropSynced(synced Cursors)
}

// StreamConfig configures a Stream.
type StreamConfig struct {
	// Name is part of the routes between nodes, and should carry the version of the Store's encoding, as "audit-v1" does.
	Name  string
	Store Store
	// OnSynced, if set, receives each cursor of this process's origin that another node confirms. Such a stream
	// keeps a receiver in another failure domain, even if no index node works there.
	OnSynced func(node mesh.NodeID, origin Origin, cursor uint64)
}

// Stream forwards the changes in a Store to the index nodes, and applies those that it receives.
type Stream struct {
	service       *Service
	config        StreamConfig
	pushMethod    rpc.Method[pushRequest, pushResponse]
	backlogMethod rpc.Method[backlogRequest, Cursors]
	// generation changes whenever the Store may have lost changes, so that the senders forget its cursors.
	generation atomic.Uint64
	merge      atomic.Pointer[mergeState]
	checks     sharedChecks

	mutex sync.Mutex // A leaf lock.
	// origin and head are the arguments of the last Publish.
	origin     Origin
	head       uint64
	senders    map[mesh.NodeID]*sender
	sources    map[Origin]sourceLease
	receivedAt time.Time
}

// AddStream registers the routes of a stream, which Run then forwards.
func (s *Service) AddStream(config StreamConfig) *Stream {
	prefix := "/index/v1/streams/" + config.Name
	stream := &Stream{
		service: s, config: config, origin: NewOrigin(), senders: map[mesh.NodeID]*sender{}, sources: map[Origin]sourceLease{},
		pushMethod:    rpc.Method[pushRequest, pushResponse]{Path: prefix + "/push", MaxRequestBytes: 2 * MaxBatchBytes},
		backlogMethod: rpc.Method[backlogRequest, Cursors]{Path: prefix + "/backlog", MaxRequestBytes: 1 << 10},
	}
	stream.Reset()
	stream.pushMethod.Handle(s.config.Mesh.Mux(), stream.handlePush)
	stream.backlogMethod.Handle(s.config.Mesh.Mux(), stream.reportBacklog)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams = append(s.streams, stream)
	return stream
}

// Publish says that this process has made head changes under origin, which Store.ReadBatch can return. They are sent at
// once, and at most every 20 ms. It does not block. Calls must not overtake each other.
func (s *Stream) Publish(origin Origin, head uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.origin, s.head = origin, head
	for _, sender := range s.senders {
		wait.Notify(sender.wake)
	}
}

// RequestRelay forwards the changes of other processes without the usual delay, to the index nodes that lack them.
func (s *Stream) RequestRelay() {
	for _, sender := range s.copySenders() {
		sender.requestRelay()
	}
}

// Reset must follow each time that the Store may have lost changes. The other holders then send them again.
func (s *Stream) Reset() {
	s.generation.Store(rand.Uint64())
	s.merge.Store(nil)
}

// GetHead returns the arguments of the last Publish.
func (s *Stream) GetHead() (Origin, uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.origin, s.head
}

func (s *Stream) copySenders() map[mesh.NodeID]*sender {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.senders)
}

// readHeldCursors returns what this node can send. A failed Store still has this process's new changes.
func (s *Stream) readHeldCursors() (Cursors, error) {
	held, err := s.config.Store.ReadCursors(nil)
	if err != nil {
		held = Cursors{}
	}
	if origin, head := s.GetHead(); head > 0 {
		held[origin] = head
	}
	return held, err
}

// chooseReceivers returns the reachable index nodes. If there is none, it adds a node of the subcluster, which forwards the
// changes. A stream that needs copies also does that while none in another domain works.
func (s *Stream) chooseReceivers(senders map[mesh.NodeID]*sender) (receivers []mesh.NodeID) {
	current, holders := s.service.membership.Load(), s.service.ListPossibleHolders()
	needsCopies := s.config.OnSynced != nil
	hasReceiver := !needsCopies && slices.Contains(current.members, s.service.self)
	hasOtherDomain := !needsCopies
	isElsewhere := func(node mesh.NodeID) bool { return current.getDomain(node) != current.getDomain(s.service.self) }
	addReceiver := func(node mesh.NodeID) {
		receivers = append(receivers, node)
		if !needsCopies || senders[node] == nil || senders[node].isWorking() {
			hasReceiver, hasOtherDomain = true, hasOtherDomain || isElsewhere(node)
		}
	}
	var peers []mesh.NodeID
	for _, node := range holders {
		if slices.Contains(current.members, node) {
			addReceiver(node)
		} else {
			peers = append(peers, node)
		}
	}
	// Starting after this node's ID spreads the copies over the peers.
	next, _ := slices.BinarySearch(peers, s.service.self)
	peers = slices.Concat(peers[next:], peers[:next])
	// The limit keeps an overload, in which no receiver works, from multiplying the traffic.
	limit := len(receivers) + maxPeerReceivers
	for _, node := range peers {
		if isElsewhere(node) && (!hasReceiver || !hasOtherDomain) && len(receivers) < limit {
			addReceiver(node)
		}
	}
	for _, node := range peers {
		if !isElsewhere(node) && !hasReceiver && len(receivers) < limit {
			addReceiver(node)
		}
	}
	if slices.Contains(current.members, s.service.self) {
		receivers = s.service.addIntermediaries(receivers, current.members)
	}
	return receivers
}

// addIntermediaries adds, for each of members that neither this node nor any of receivers reaches, a node that does. Only an
// index node needs that: any other's changes reach a cut-off index node directly.
func (s *Service) addIntermediaries(receivers, members []mesh.NodeID) []mesh.NodeID {
	for _, member := range members {
		if s.config.Mesh.IsReachable(member) {
			continue
		}
		var intermediaries []mesh.NodeID
		for _, link := range s.config.Mesh.Links() {
			if link.Reachable && slices.Contains(link.Reaches, member) {
				intermediaries = append(intermediaries, link.Member.Node)
			}
		}
		if len(intermediaries) > 0 && !slices.ContainsFunc(intermediaries, func(node mesh.NodeID) bool { return slices.Contains(receivers, node) }) {
			receivers = append(receivers, intermediaries[len(intermediaries)-1]) // The first nodes are often voters.
		}
	}
	return receivers
}

// reconcileSenders runs one sender for each receiver. Only Service.Run calls it.
func (s *Stream) reconcileSenders(ctx context.Context, workers *sync.WaitGroup) {
	receivers := s.chooseReceivers(s.copySenders())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for node, sender := range s.senders {
		if !slices.Contains(receivers, node) {
			sender.stop()
			delete(s.senders, node)
		}
	}
	for _, node := range receivers {
		if s.senders[node] == nil {
			sending, stop := context.WithCancel(ctx)
			sender := newSender(s, node, stop)
			s.senders[node] = sender
			workers.Go(func() { sender.run(sending) })
		}
	}
}
