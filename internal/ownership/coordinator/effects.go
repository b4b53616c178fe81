package coordinator

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// Effects lists what a Coordinator's caller must do, in the order of the fields.
type Effects struct {
	// Updates go to the data plane. It must apply an Update before it handles any frame that it receives
	// after it was given that Update, because the later effects rely on the promises and seals among them.
	Updates []Update
	// Messages may be lost: requests are repeated, and the watch repeats
	// announcements.
	Messages []Message
	// Requests go to the control store. HandleResponse must follow each, once.
	Requests []*Request
	// Completions call the onDone functions of SubmitEdit.
	Completions []func()
}

// Update is the new state of one camera.
type Update struct {
	Camera media.CameraID
	// Record is nil if the camera was deleted. A member has promised its epoch, and serves no other.
	Record *record.Record
	// IsWaiting is set on the owner of Record's epoch while a configuration in Record.Previous is not known to have ended. The
	// earlier configurations are sealed, as by any Update, and the owner must not yet serve the new one.
	IsWaiting bool
}

// Message is a mesh message for HandleMessage on another node.
type Message struct {
	To mesh.NodeID
	// Kind is one of MessageKinds.
	Kind mesh.Kind
	Body []byte
}

// TakeEffects returns the effects of all calls since the last TakeEffects.
func (c *Coordinator) TakeEffects() Effects {
	effects := c.effects
	c.effects = Effects{}
	return effects
}

func (c *Coordinator) emitUpdate(camera *cameraState) {
	camera.awaitsSeals = camera.record != nil && camera.record.Owner == c.self && !camera.hasPreviousEnded()
	c.effects.Updates = append(c.effects.Updates, Update{Camera: camera.id, Record: camera.record, IsWaiting: camera.awaitsSeals})
}
