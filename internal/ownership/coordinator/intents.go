package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
)

// ErrUnknownCamera reports a camera that has no record. A registered camera lacks one only if it was recovered from the archive.
var ErrUnknownCamera = errors.New(`a camera that was recovered from the archive has no stream key; ` +
	`run "fieldcam camera rotate" or "fieldcam camera revoke" first`)

// intents are the changes that this process has been asked to make to one camera's record.
type intents struct {
	isClaimed bool
	// isSending is set if the camera's agent has sent to this node while the members did not work.
	isSending bool
	adoption  adoption
	// newSpool is an authenticated spool that the record did not list.
	newSpool media.SpoolID
	// hasCopiedSpool is set until the record says that the key is shared.
	hasCopiedSpool bool
	// requestedConfiguration has the members and roles that should follow the current one, for requestedReason.
	requestedConfiguration record.Configuration
	requestedReason        Reason
	commands               []command
	// readCommandCount counts the commands that were submitted before the current read started. Only
	// for those is the read linearizable.
	readCommandCount int
	// committedCommands have taken effect, and wait for the end of the configurations that they replaced.
	committedCommands []command
}

type command struct {
	origin any
	edit   record.Edit
	onDone func(*record.Record, error)
	// firstEpoch is that of a configuration that includes the edit, once it is committed.
	firstEpoch media.Epoch
}

// requestMembers moves a working camera: by a promise if only the owner changes among the current members, and otherwise by a commit.
// Call it on the owner, or on the member that should become the owner.
func (c *Coordinator) requestMembers(camera *cameraState, members placement.Members, reason Reason) {
	camera.requestedConfiguration, camera.requestedReason = c.newConfiguration(camera, members), reason
	c.updateLoad(camera)
	c.evaluateCamera(camera)
}

// SubmitEdit applies edit to a camera's record. onDone receives a committed record that includes the
// edit, or an error. Every configuration before the edit has then ended, or is in Record.Unsealed.
// After an error from the control store, the edit may still take effect.
func (c *Coordinator) SubmitEdit(now media.Instant, id media.CameraID, edit record.Edit, onDone func(*record.Record, error)) {
	c.SubmitEditFrom(now, nil, id, edit, onDone)
}

// SubmitEditFrom is SubmitEdit for an edit whose commit has the given Request.Origin, which must be comparable.
func (c *Coordinator) SubmitEditFrom(now media.Instant, origin any, id media.CameraID, edit record.Edit, onDone func(*record.Record, error)) {
	c.now = now
	camera := c.getOrCreateCamera(id)
	camera.commands = append(camera.commands, command{origin: origin, edit: edit, onDone: onDone})
	c.evaluateCamera(camera)
}

// completeCommands ends the commands that a linearizable response settles: all of them if it is an
// error, and otherwise those that fail or have nothing left to change.
func (c *Coordinator) completeCommands(camera *cameraState, exists bool, responseErr error) {
	for camera.readCommandCount > 0 {
		first, err := camera.commands[0], responseErr
		if err == nil && (!exists || camera.record == nil) {
			err = fmt.Errorf("camera %d: %w", camera.id, ErrUnknownCamera)
		}
		if err == nil {
			var isChanged bool
			if isChanged, err = first.edit(camera.record.Clone()); isChanged {
				return
			}
		}
		c.completeFirstCommand(camera, err)
	}
}

func (c *Coordinator) completeFirstCommand(camera *cameraState, err error) {
	first := camera.commands[0]
	camera.commands = camera.commands[1:]
	camera.readCommandCount--
	if err != nil || camera.record == nil {
		c.emitCompletion(camera, first, err)
		return
	}
	first.firstEpoch = camera.record.GetFirstEpoch()
	camera.committedCommands = append(camera.committedCommands, first)
}

// completeCommittedCommands ends the committed commands that no longer wait, or all of them if err is not nil.
func (c *Coordinator) completeCommittedCommands(camera *cameraState, err error) {
	camera.committedCommands = slices.DeleteFunc(camera.committedCommands, func(committed command) bool {
		precedesEdit := func(listed record.Configuration) bool { return listed.Epoch < committed.firstEpoch }
		if err == nil && camera.record != nil && slices.ContainsFunc(camera.record.Previous, precedesEdit) {
			return false
		}
		c.emitCompletion(camera, committed, err)
		return true
	})
}

func (c *Coordinator) emitCompletion(camera *cameraState, completed command, err error) {
	result := camera.record
	if err == nil && result == nil {
		err = fmt.Errorf("camera %d: %w", camera.id, ErrUnknownCamera)
	}
	c.effects.Completions = append(c.effects.Completions, func() { completed.onDone(result, err) })
}

// getOrigin returns the Request.Origin of the camera's proposal.
func (s *cameraState) getOrigin() any {
	if s.reason != ReasonEdit {
		return nil
	}
	return s.commands[0].origin
}
