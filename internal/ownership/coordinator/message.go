package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const messageVersion = 1

// MessageKinds lists the mesh messages for HandleMessage. Seals are small and use the control lane. Records use the urgent
// lane, so that no number of them delays a heartbeat.
var MessageKinds = []mesh.Kind{mesh.KindOwnership, mesh.KindAnnouncement}

type outboxKey struct {
	to   mesh.NodeID
	kind mesh.Kind
}

// message is the CBOR body of a mesh message.
type message struct {
	Version           int           `cbor:"1,keyasint"`
	SealRequests      []cameraEpoch `cbor:"2,keyasint,omitempty"`
	SealConfirmations []cameraEpoch `cbor:"3,keyasint,omitempty"`
	// Announcements are committed records. They spare the receiver the wait for its watch, which may
	// be connected to the node that has just failed.
	Announcements []record.Record   `cbor:"4,keyasint,omitempty"`
	Adoptions     []adoptionRequest `cbor:"5,keyasint,omitempty"`
}

type cameraEpoch struct {
	_      struct{} `cbor:",toarray"`
	Camera media.CameraID
	Epoch  media.Epoch
}

// HandleMessage processes a mesh message of one of MessageKinds. It keeps no reference to data.
func (c *Coordinator) HandleMessage(now media.Instant, from mesh.Member, data []byte) {
	c.now = now
	var received message
	if err := cbor.Unmarshal(data, &received); err != nil || received.Version != messageVersion {
		c.statistics.MalformedMessages++
		return
	}
	for _, announced := range received.Announcements {
		c.applyRecord(&announced)
	}
	for _, request := range received.Adoptions {
		c.handleAdoptionRequest(from.Node, &request)
	}
	for _, request := range received.SealRequests {
		camera := c.getOrCreateCamera(request.Camera)
		c.sealLocally(camera, request.Epoch)
		c.evaluateCamera(camera)
		outgoing := c.getOrCreateOutgoing(from.Node, mesh.KindOwnership)
		outgoing.SealConfirmations = append(outgoing.SealConfirmations, request)
	}
	for _, sealed := range received.SealConfirmations {
		c.handleSealConfirmation(from.Node, sealed)
	}
	c.flushEffects()
}

// announceRecord sends committed to each of nodes once, except to this node and to zero.
func (c *Coordinator) announceRecord(committed *record.Record, nodes ...mesh.NodeID) {
	for index, node := range nodes {
		if node != 0 && node != c.self.Node && !slices.Contains(nodes[:index], node) {
			outgoing := c.getOrCreateOutgoing(node, mesh.KindAnnouncement)
			outgoing.Announcements = append(outgoing.Announcements, *committed)
			c.statistics.Announcements++
		}
	}
}

// getOrCreateOutgoing returns the message of kind that the next flush sends to node.
func (c *Coordinator) getOrCreateOutgoing(node mesh.NodeID, kind mesh.Kind) *message {
	key := outboxKey{node, kind}
	if c.outbox[key] == nil {
		c.outbox[key] = &message{Version: messageVersion}
	}
	return c.outbox[key]
}

func (c *Coordinator) sendOutbox() {
	if len(c.outbox) == 0 {
		return
	}
	compareKeys := func(a, b outboxKey) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.to, b.to)) }
	for _, key := range slices.SortedFunc(maps.Keys(c.outbox), compareKeys) {
		data, _ := cbor.Marshal(c.outbox[key]) // Every field is encodable.
		c.effects.Messages = append(c.effects.Messages, Message{key.to, key.kind, data})
	}
	clear(c.outbox)
}
