package replication

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

// Effects lists what a Replicator's caller must do, each list in order.
type Effects struct {
	// Messages may be lost.
	Messages []Message
	// Appends go to the store. HandleCommit must report each one, also if the store refuses it.
	Appends []Append
	// Publications are the accepted live frames: on the owner, in rising order within each series, and on a follower those of
	// watched cameras. A follower that is promoted first publishes its history.
	Publications []Publication
	Events       []Event

	// parts backs the Parts of Messages, and headers those parts that are no payloads.
	parts   [][]byte
	headers []byte
	// expired holds references that end once the effects, which may refer to their payloads, have been applied.
	expired []media.Frame
}

// Reset empties e and keeps its capacity. The payloads in e are valid until then.
func (e *Effects) Reset() {
	for index := range e.expired {
		prefetch.Value(e.expired[index].GetBuffer())
	}
	for index := range e.expired {
		e.expired[index].ReleasePayload()
	}
	clear(e.Messages)
	clear(e.parts)
	clear(e.Appends)
	clear(e.Publications)
	*e = Effects{e.Messages[:0], e.Appends[:0], e.Publications[:0], e.Events[:0], e.parts[:0], e.headers[:0], e.expired[:0]}
}

// Message is a mesh message whose body is the concatenation of Parts.
type Message struct {
	To    mesh.NodeID
	Kind  mesh.Kind
	Parts [][]byte
}

// Append is a frame that a follower has accepted under Epoch.
type Append struct {
	Epoch media.Epoch
	Frame media.Frame
}

// PublicationKind says how a process has come to publish a frame.
type PublicationKind uint8

const (
	// PublicationReleased is on the owner, of a frame that a follower has accepted under the epoch.
	PublicationReleased PublicationKind = iota
	// PublicationAccepted is on that follower, which may lack earlier frames or get them twice.
	PublicationAccepted
	// PublicationRecovered is on a new owner, of a frame that a follower accepted under Publication.Epoch or an earlier one.
	PublicationRecovered
)

// Publication is an accepted live frame.
type Publication struct {
	Kind     PublicationKind
	Epoch    media.Epoch
	Delivery media.Delivery
}

// EventKind says what an Event reports.
type EventKind uint8

const (
	// EventDurable reports submitted frames that the owner and a follower have synced.
	EventDurable EventKind = iota
	// EventDropped reports submitted frames that will not be durable unless they are submitted again.
	EventDropped
	// EventEpochEnded reports, once, that an epoch that this process owned replicates no more frames.
	EventEpochEnded
	// EventEpochStarted reports that this process starts to serve an epoch. If CanSubmit is still true for an earlier one,
	// the outcomes of its frames follow under this epoch.
	EventEpochStarted
	// EventPeerEpoch reports that Peer uses an epoch that is not running here. The camera may have no stream.
	EventPeerEpoch
	// EventStatusChanged reports a change of the camera's Status.
	EventStatusChanged
)

// Event is a change in one epoch of one camera.
type Event struct {
	Kind      EventKind
	Peer      mesh.NodeID
	Camera    media.CameraID
	Epoch     media.Epoch
	Sequences media.SequenceRange
}

func (r *Replicator) emitEvent(s *stream, kind EventKind, sequences media.SequenceRange) {
	r.effects.Events = append(r.effects.Events, Event{Kind: kind, Camera: s.record.Camera, Epoch: s.record.Epoch, Sequences: sequences})
}

// sendMessage fills in m's camera and epoch and addresses it. frames are those of a live or history message.
func (r *Replicator) sendMessage(s *stream, to mesh.Member, m *message, frames ...liveFrame) {
	m.camera, m.epoch = s.record.Camera, s.record.Epoch
	e := r.effects
	firstPart, start := len(e.parts), len(e.headers)
	e.headers = m.appendHeader(e.headers)
	for index := range frames {
		frame := &frames[index]
		e.headers = appendEntryHeader(e.headers, &frame.Delivery, s.Demand)
		e.parts, start = append(e.parts, e.headers[start:], frame.Payload), len(e.headers)
		e.headers = append(e.headers, byte(frame.SourceDelay))
	}
	e.parts = append(e.parts, e.headers[start:], m.frame.Payload)
	e.Messages = append(e.Messages, Message{to.Node, s.selectKind(m.kind), e.parts[firstPart:]})
}

// selectKind puts probes on the lane of the live frames. A follower's answers share the urgent lane's writes.
func (s *stream) selectKind(t messageType) mesh.Kind {
	switch t {
	case typeLive, typeProbe:
		return s.selectLiveKind()
	case typeBackfill:
		return mesh.KindBackfill
	default:
		return mesh.KindUrgentReplication
	}
}

func (s *stream) selectLiveKind() mesh.Kind {
	if s.isWatched() {
		return mesh.KindUrgentReplication
	}
	return mesh.KindReplication
}
