package replication

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// Effects lists what a Replicator's caller must do, each list in order.
type Effects struct {
	// Messages may be lost.
	Messages []Message
	// Appends go to the store. HandleCommit must report each one, also if the store refuses it.
	Appends []Append
	// Publications are the accepted live frames on the owner, in rising order within each series. A replica
	// that is promoted first publishes the history of the epoch that has ended.
	Publications []Publication
	Events       []Event

	// headers backs the headers of Messages.
	headers []byte
}

// Reset empties e and keeps its capacity.
func (e *Effects) Reset() {
	clear(e.Messages)
	clear(e.Appends)
	clear(e.Publications)
	*e = Effects{e.Messages[:0], e.Appends[:0], e.Publications[:0], e.Events[:0], e.headers[:0]}
}

// Message is a mesh message whose body is Header, Payload and Trailer.
type Message struct {
	To                       mesh.NodeID
	Kind                     mesh.Kind
	Header, Payload, Trailer []byte
}

// Append is a frame that the replica has accepted under Epoch.
type Append struct {
	Epoch media.Epoch
	Frame media.Frame
}

// Publication is a live frame that the replica has accepted under Epoch.
type Publication struct {
	Epoch    media.Epoch
	Delivery media.Delivery
}

// EventKind says what an Event reports.
type EventKind uint8

const (
	// EventDurable reports submitted frames that both members have synced.
	EventDurable EventKind = iota
	// EventDropped reports submitted frames that will not be durable unless they are submitted again.
	EventDropped
	// EventEpochEnded reports, once, that an epoch that this process owned takes no more frames.
	EventEpochEnded
	// EventStatusChanged reports a change of the camera's Status.
	EventStatusChanged
)

// Event is a change in one epoch of one camera.
type Event struct {
	Kind      EventKind
	Camera    media.CameraID
	Epoch     media.Epoch
	Sequences media.SequenceRange
}

func (r *Replicator) emitEvent(s *stream, kind EventKind, sequences media.SequenceRange) {
	r.effects.Events = append(r.effects.Events, Event{kind, s.record.Camera, s.record.Epoch, sequences})
}

// sendMessage fills in m's camera and epoch and addresses it to the stream's partner. Probes follow the live
// frames on their lane. A replica's answers are small, so all are urgent.
func (r *Replicator) sendMessage(s *stream, m *message) {
	m.camera, m.epoch = s.record.Camera, s.record.Epoch
	kind := s.selectLiveKind()
	if m.kind == typeBackfill {
		kind = mesh.KindBackfill
	} else if s.role == roleReplica {
		kind = mesh.KindUrgentReplication
	}
	e := r.effects
	start := len(e.headers)
	e.headers = m.appendHeader(e.headers)
	end := len(e.headers)
	e.headers = m.appendTrailer(e.headers)
	e.Messages = append(e.Messages, Message{s.partner.Node, kind, e.headers[start:end], m.frame.Payload, e.headers[end:]})
}

func (s *stream) selectLiveKind() mesh.Kind {
	if s.isWatched() {
		return mesh.KindUrgentReplication
	}
	return mesh.KindReplication
}
