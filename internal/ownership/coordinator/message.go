package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const messageVersion = 2

// MessageKinds lists the mesh messages for HandleMessage. Notices without a record are small and use the control lane. Records use
// the urgent lane, so that no number of them delays a heartbeat.
var MessageKinds = []mesh.Kind{mesh.KindOwnership, mesh.KindAnnouncement}

// message is the CBOR body of a mesh message.
type message struct {
	Version   int               `cbor:"1,keyasint"`
	Notices   []notice          `cbor:"2,keyasint,omitempty"`
	Adoptions []adoptionRequest `cbor:"3,keyasint,omitempty"`
}

// notice is its sender's state of one camera. The sender has promised Epoch, if it is a member, and has sealed every
// configuration before that of FirstEpoch. All of that stays true, so a notice may be repeated, delayed or reordered.
type notice struct {
	_                 struct{} `cbor:",toarray"`
	Camera            media.CameraID
	Revision          control.Revision
	FirstEpoch, Epoch media.Epoch
	// EndedEpochs are the first epochs of the listed configurations that the sender knows to have ended.
	EndedEpochs []media.Epoch
	// Proposal, if its Epoch is not zero, asks for a promise.
	Proposal   proposal
	NeedsReply bool
	// HasWaitingViewer passes on that of a Report.
	HasWaitingViewer bool
	// Record, if set, spares the receiver the wait for its watch, which may be connected to a node that has just failed.
	Record *record.Record
}

// noticeOptions select the optional fields of a notice.
type noticeOptions struct {
	proposal                                     proposal
	needsReply, includesRecord, hasWaitingViewer bool
}

type noticeKey struct {
	to     mesh.NodeID
	camera media.CameraID
}

type messageKey struct {
	to   mesh.NodeID
	kind mesh.Kind
}

// outbox holds what the next flush sends: one message for each node and lane, with at most one notice for each camera.
type outbox struct {
	noticeKeys []noticeKey
	notices    map[noticeKey]noticeOptions
	messages   map[messageKey]*message
}

// HandleMessage processes a mesh message of one of MessageKinds. It keeps no reference to data.
func (c *Coordinator) HandleMessage(now media.Instant, from mesh.Member, data []byte) {
	c.now = now
	var received message
	if err := cbor.Unmarshal(data, &received); err != nil || received.Version != messageVersion {
		c.statistics.MalformedMessages++
		return
	}
	for index := range received.Notices {
		c.handleNotice(from, &received.Notices[index])
	}
	for _, request := range received.Adoptions {
		c.handleAdoptionRequest(from.Node, &request)
	}
	c.flushEffects()
}

func (c *Coordinator) handleNotice(from mesh.Member, received *notice) {
	camera := c.getOrCreateCamera(received.Camera)
	if received.Record != nil && received.Record.Camera == camera.id {
		c.mergeRecord(camera, received.Record)
	}
	current := camera.record
	if current != nil {
		if received.FirstEpoch == current.GetFirstEpoch() && current.HasMember(from) {
			c.advanceEpoch(camera, received.Epoch)
		}
		c.noteSeals(camera, from.Node, received)
		c.receiveProposal(camera, from, received)
	}
	if received.HasWaitingViewer {
		camera.status.Demand |= media.DemandWatched
	}
	isSenderBehind := current != nil && received.Revision < current.Revision
	if received.NeedsReply || isSenderBehind && received.FirstEpoch != current.GetFirstEpoch() {
		c.queueNotice(from.Node, camera.id, noticeOptions{includesRecord: isSenderBehind})
	}
	c.evaluateCamera(camera)
}

// queueNotice ignores this node and zero.
func (c *Coordinator) queueNotice(to mesh.NodeID, camera media.CameraID, options noticeOptions) {
	if to == 0 || to == c.self.Node {
		return
	}
	key := noticeKey{to, camera}
	queued, isQueued := c.outbox.notices[key]
	if !isQueued {
		c.outbox.noticeKeys = append(c.outbox.noticeKeys, key)
	}
	c.outbox.notices[key] = noticeOptions{
		proposal:         cmp.Or(options.proposal, queued.proposal),
		needsReply:       options.needsReply || queued.needsReply,
		includesRecord:   options.includesRecord || queued.includesRecord,
		hasWaitingViewer: options.hasWaitingViewer || queued.hasWaitingViewer,
	}
}

// notifyMembers queues a notice for the other members of the camera's current configuration.
func (c *Coordinator) notifyMembers(camera *cameraState, options noticeOptions) {
	for _, member := range camera.record.ListMembers() {
		c.queueNotice(member.Node, camera.id, options)
	}
}

// announceRecord sends the camera's record to each of nodes.
func (c *Coordinator) announceRecord(camera media.CameraID, nodes ...mesh.NodeID) {
	for _, node := range nodes {
		c.queueNotice(node, camera, noticeOptions{includesRecord: true})
	}
}

// getOrCreateOutgoing returns the message of kind that the next flush sends to node.
func (c *Coordinator) getOrCreateOutgoing(node mesh.NodeID, kind mesh.Kind) *message {
	key := messageKey{node, kind}
	if c.outbox.messages[key] == nil {
		c.outbox.messages[key] = &message{Version: messageVersion}
	}
	return c.outbox.messages[key]
}

// buildNotice describes the current state, which the data plane receives before the notice leaves.
func (c *Coordinator) buildNotice(id media.CameraID, options noticeOptions) notice {
	built := notice{Camera: id, Proposal: options.proposal, NeedsReply: options.needsReply, HasWaitingViewer: options.hasWaitingViewer}
	if current := c.records.Get(id); current != nil {
		built.Revision, built.FirstEpoch, built.Epoch = current.Revision, current.GetFirstEpoch(), current.Epoch
		if options.includesRecord {
			built.Record = current
		}
	}
	if camera := c.cameras[id]; camera != nil {
		built.EndedEpochs = camera.endedEpochs
	}
	return built
}

func (c *Coordinator) sendOutbox() {
	for _, key := range c.outbox.noticeKeys {
		built, kind := c.buildNotice(key.camera, c.outbox.notices[key]), mesh.KindOwnership
		if delete(c.outbox.notices, key); built.Record != nil {
			kind = mesh.KindAnnouncement
			c.statistics.Announcements++
		}
		outgoing := c.getOrCreateOutgoing(key.to, kind)
		outgoing.Notices = append(outgoing.Notices, built)
	}
	if c.outbox.noticeKeys = c.outbox.noticeKeys[:0]; len(c.outbox.messages) == 0 {
		return
	}
	compareKeys := func(a, b messageKey) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.to, b.to)) }
	for _, key := range slices.SortedFunc(maps.Keys(c.outbox.messages), compareKeys) {
		data, _ := cbor.Marshal(c.outbox.messages[key]) // Every field is encodable.
		c.effects.Messages = append(c.effects.Messages, Message{key.to, key.kind, data})
	}
	clear(c.outbox.messages)
}
