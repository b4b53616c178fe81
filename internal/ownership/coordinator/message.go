package coordinator

import (
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const messageVersion = 1

// message is the CBOR body of a mesh message of KindOwnership.
type message struct {
	Version           int           `cbor:"1,keyasint"`
	SealRequests      []cameraEpoch `cbor:"2,keyasint,omitempty"`
	SealConfirmations []cameraEpoch `cbor:"3,keyasint,omitempty"`
	// Announcements are committed records. They spare the receiver the wait for its watch, which may
	// be connected to the node that has just failed.
	Announcements []record.Record `cbor:"4,keyasint,omitempty"`
}

type cameraEpoch struct {
	_      struct{} `cbor:",toarray"`
	Camera media.CameraID
	Epoch  media.Epoch
}

// HandleMessage processes a mesh message of KindOwnership. It keeps no reference to data.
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
	for _, request := range received.SealRequests {
		c.sealLocally(c.getOrCreateCamera(request.Camera), request.Epoch)
		outgoing := c.getOrCreateOutgoing(from.Node)
		outgoing.SealConfirmations = append(outgoing.SealConfirmations, request)
	}
	for _, sealed := range received.SealConfirmations {
		c.handleSealConfirmation(from.Node, sealed)
	}
	c.flushEffects()
}

// getOrCreateOutgoing returns the message that the next flush sends to node.
func (c *Coordinator) getOrCreateOutgoing(node mesh.NodeID) *message {
	if c.outbox[node] == nil {
		c.outbox[node] = &message{Version: messageVersion}
	}
	return c.outbox[node]
}

func (c *Coordinator) sendOutbox() {
	if len(c.outbox) == 0 {
		return
	}
	for _, node := range slices.Sorted(maps.Keys(c.outbox)) {
		data, _ := cbor.Marshal(c.outbox[node]) // Every field is encodable.
		c.effects.Messages = append(c.effects.Messages, Message{node, data})
	}
	clear(c.outbox)
}
