package shard

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/prefetch"
	"example.com/fieldcam/internal/store"
)

// Effects lists what the caller of Poll must do. Shard.ApplyEffects does it.
type Effects struct {
	replication.Effects
	// outboxes holds the relay messages that have an entry.
	outboxes []*outbox
	hints    []outgoingHint
	// replies are datagrams for this node's socket. replyData backs them.
	replies   []reply
	replyData eventloop.ChunkQueue
	// routes and connections are changes for fan-out.
	routes      []coordinator.Update
	connections []connection
	reports     []coordinator.Report
	// agentMessages are from the agents.
	agentMessages []agentMessage
}

type outgoingHint struct {
	priorityHint
	edge mesh.NodeID
}

type reply struct {
	to   udpsocket.Endpoint
	data []byte
}

type connection struct {
	camera      media.CameraID
	isConnected bool
}

// Outputs are the receivers of a shard's effects. None of them blocks or calls a Shard. One that keeps a
// payload calls media.Frame.RetainPayload.
type Outputs struct {
	// SendDatagram and SendMessage keep no reference to their data.
	SendDatagram func(to *udpsocket.Endpoint, data []byte)
	SendMessage  func(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool
	// AppendFrame is that of a store that reports its commits to Group.HandleCommit.
	AppendFrame  func(media.Frame, media.Epoch) error
	Fanout       Fanout
	HandleReport func(coordinator.Report)
	// HandleAgentMessage, which may be nil, takes a wire.SpeechReceipt, AlertQuery, Read or Chunk.
	HandleAgentMessage func(camera media.CameraID, message []byte)
}

// Fanout is the part of fanout.Hub that receives effects.
type Fanout interface {
	Publish(media.Epoch, media.Delivery)
	PublishAccepted(media.Epoch, media.Delivery)
	PublishRecovered(media.Epoch, media.Delivery)
	SetMembers(camera media.CameraID, epoch media.Epoch, owner, replica, standby mesh.NodeID)
	SetConnected(media.CameraID, bool)
	RemoveCamera(media.CameraID)
}

// ApplyEffects passes e, the result of the last Poll, to outputs, and empties it.
func (s *Shard) ApplyEffects(e *Effects, outputs *Outputs) {
	for _, m := range e.Messages {
		outputs.SendMessage(m.To, m.Kind, m.Parts...)
	}
	for _, hint := range e.hints {
		outputs.SendMessage(hint.edge, mesh.KindPriorityHint, hint.encode())
	}
	for _, box := range e.outboxes {
		s.messageParts[0] = box.message
		if !outputs.SendMessage(box.to, box.kind, s.messageParts[:]...) {
			s.group.CountDrops(DropQueueFull, box.entryCount)
		}
		box.reset()
	}
	for index := range e.replies {
		outputs.SendDatagram(&e.replies[index].to, e.replies[index].data)
	}
	for index := range e.Appends {
		prefetch.Value(e.Appends[index].Frame.GetBuffer())
	}
	// A promoted member's history precedes the route that ends its epoch.
	for _, p := range e.Publications {
		switch p.Kind {
		case replication.PublicationReleased:
			outputs.Fanout.Publish(p.Epoch, p.Delivery)
		case replication.PublicationAccepted:
			outputs.Fanout.PublishAccepted(p.Epoch, p.Delivery)
		case replication.PublicationRecovered:
			outputs.Fanout.PublishRecovered(p.Epoch, p.Delivery)
		}
	}
	for _, c := range e.connections {
		outputs.Fanout.SetConnected(c.camera, c.isConnected)
	}
	for _, route := range e.routes {
		if current := route.Record; current == nil {
			outputs.Fanout.RemoveCamera(route.Camera)
		} else {
			outputs.Fanout.SetMembers(route.Camera, current.Epoch, current.Owner.Node, current.Replica.Node, current.Standby.Node)
		}
	}
	for _, a := range e.Appends {
		if err := outputs.AppendFrame(a.Frame, a.Epoch); err != nil {
			s.group.HandleCommit([]store.Commit{{Camera: a.Frame.Camera, Epoch: a.Epoch, Range: a.Frame.Sequence.ToRange()}}, err)
		}
	}
	for _, report := range e.reports {
		outputs.HandleReport(report)
	}
	for _, m := range e.agentMessages {
		if outputs.HandleAgentMessage != nil {
			outputs.HandleAgentMessage(m.camera, m.data)
		}
	}
	e.reset()
}

func (e *Effects) reset() {
	e.Reset()
	e.outboxes = truncate(e.outboxes)
	e.hints = truncate(e.hints)
	e.replies = truncate(e.replies)
	e.replyData.Reset()
	e.routes = truncate(e.routes)
	e.connections = truncate(e.connections)
	e.reports = truncate(e.reports)
	e.agentMessages = truncate(e.agentMessages)
}
