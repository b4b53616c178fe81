// Package cameraroute carries messages about one camera between any node and that camera's owner, for talk-back and management.
// A request goes to all members, of which only the owner acts, because a node of another subcluster learns of a takeover a second
// late. The ID of a request names its node, so the owner keeps no state for the replies.
//
// A Route is safe for concurrent use and starts no goroutine. The package imports mesh and media.
package cameraroute

import (
	"encoding/binary"
	"math/rand/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// nodeShift is the position of the requesting node in a request's ID.
	nodeShift = 48
	// A mesh message is the camera's ID, big-endian, and the body.
	cameraSize = 4
)

// Mesh is the part of mesh.Mesh that a Route uses.
type Mesh interface {
	Self() mesh.Member
	Send(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool
	Handle(kind mesh.Kind, handler mesh.Handler)
}

// Handler takes a message from this or another node. It must not block or modify body.
type Handler func(from mesh.Member, camera media.CameraID, body []byte)

// Route sends and receives the messages of one mesh.Kind. It may lose any.
type Route struct {
	mesh   Mesh
	self   mesh.Member
	kind   mesh.Kind
	handle Handler
}

// New returns a Route, and registers handle with network.
func New(network Mesh, kind mesh.Kind, handle Handler) *Route {
	network.Handle(kind, func(from mesh.Member, message []byte) {
		if len(message) >= cameraSize {
			handle(from, media.CameraID(binary.BigEndian.Uint32(message)), message[cameraSize:])
		}
	})
	return &Route{mesh: network, self: network.Self(), kind: kind, handle: handle}
}

// DrawRequestID returns a random ID that names this node.
func (r *Route) DrawRequestID() uint64 {
	return uint64(r.self.Node)<<nodeShift | rand.Uint64N(1<<nodeShift)
}

// SendRequest sends body to each of the camera's members.
func (r *Route) SendRequest(members []mesh.Member, camera media.CameraID, body []byte) {
	for _, member := range members {
		r.sendToNode(member.Node, camera, body)
	}
}

// SendReply sends body to the node that drew requestID.
func (r *Route) SendReply(requestID uint64, camera media.CameraID, body []byte) {
	r.sendToNode(mesh.NodeID(requestID>>nodeShift), camera, body)
}

func (r *Route) sendToNode(node mesh.NodeID, camera media.CameraID, body []byte) {
	if node == r.self.Node {
		r.handle(r.self, camera, body)
	} else {
		r.mesh.Send(node, r.kind, append(binary.BigEndian.AppendUint32(nil, uint32(camera)), body...))
	}
}
