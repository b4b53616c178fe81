package coordinator

import (
	"errors"
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/wire"
)

// maxRequestedEpoch is the highest epoch that an agent can make the cluster skip to, so that no agent
// can exhaust its camera's epochs.
const maxRequestedEpoch = media.MaxEpoch / 2

var (
	// ErrUnknownCamera reports a camera that has no record.
	ErrUnknownCamera = errors.New("camera does not exist")
	// ErrWrongKey reports a key that is not the camera's current one.
	ErrWrongKey = errors.New("stream key is not the camera's current key")
)

// intents are the changes that this process has been asked to make to one camera's record.
type intents struct {
	isClaimed bool
	// newSpool is an authenticated spool that the record did not list.
	newSpool media.SpoolID
	// requestedPair is the pair that should follow the current one, for requestedReason.
	requestedPair   record.Pair
	requestedReason Reason
	commands        []command
	// readCommandCount counts the commands that were submitted before the current read started. Only
	// for those is the read linearizable.
	readCommandCount int
}

type command struct {
	edit   record.Edit
	onDone func(*record.Record, error)
}

// Claim asks for an unassigned camera to be assigned, after spool has authenticated with its key.
func (c *Coordinator) Claim(now media.Instant, id media.CameraID, spool media.SpoolID) {
	c.now = now
	camera := c.cameras[id]
	if camera == nil || camera.record == nil || camera.record.IsAssigned() || camera.record.Revoked || camera.isClaimed {
		return
	}
	camera.isClaimed, camera.newSpool = true, spool
	c.evaluateCamera(camera)
}

// Admit authorizes a Hello that was authenticated with publicKey, and returns the terms of its session.
func (c *Coordinator) Admit(now media.Instant, id media.CameraID, publicKey wire.PublicKey, hello wire.Hello) (replication.Grant, error) {
	c.now = now
	camera := c.cameras[id]
	switch {
	case camera == nil || camera.record == nil:
		return replication.Grant{}, ErrUnknownCamera
	case camera.record.PublicKey != publicKey:
		return replication.Grant{}, ErrWrongKey
	case camera.record.Revoked:
		return replication.Grant{}, record.ErrRevoked
	case camera.record.Owner != c.config.Self:
		c.Claim(now, id, hello.Spool)
		return replication.Grant{}, replication.ErrRetry
	}
	// Either this process's record is stale, which the read shows, or the control state was restored.
	if seen := max(hello.HighestEpoch, hello.Incarnation.Epoch()); seen > camera.record.Epoch {
		if seen < maxRequestedEpoch {
			c.requestRenewal(camera, seen+1)
		}
		return replication.Grant{}, replication.ErrRetry
	}
	grant, err := c.replicator.GrantSession(id, hello)
	if errors.Is(err, replication.ErrIncarnationsExhausted) {
		c.requestRenewal(camera, camera.record.Epoch+1)
		return grant, replication.ErrRetry
	}
	if err == nil && !camera.record.KnowsSpool(hello.Spool) {
		camera.newSpool = hello.Spool
		c.evaluateCamera(camera)
	}
	return grant, err
}

// AcceptsBackfill reports whether both members can store the camera's backfill now.
func (c *Coordinator) AcceptsBackfill(id media.CameraID) bool {
	if !c.replicator.AcceptsBackfill(id) {
		return false
	}
	pair := c.cameras[id].record.Pair
	owner, replica := c.view.GetNode(pair.Owner.Node), c.view.GetNode(pair.Replica.Node)
	return owner != nil && replica != nil && owner.IsWritable() && replica.IsWritable()
}

func (c *Coordinator) requestRenewal(camera *cameraState, epoch media.Epoch) {
	pair := camera.record.Pair
	pair.Epoch = epoch
	c.requestPair(camera, pair, ReasonRenewal)
}

func (c *Coordinator) requestPair(camera *cameraState, pair record.Pair, reason Reason) {
	camera.requestedPair, camera.requestedReason = pair, reason
	c.updateLoad(camera)
	c.evaluateCamera(camera)
}

// SubmitEdit applies edit to a camera's record. onDone receives a committed record that includes the
// edit, or an error. After an error from the control store, the edit may still take effect.
func (c *Coordinator) SubmitEdit(now media.Instant, id media.CameraID, edit record.Edit, onDone func(*record.Record, error)) {
	c.now = now
	camera := c.getCamera(id)
	camera.commands = append(camera.commands, command{edit, onDone})
	c.evaluateCamera(camera)
}

// completeCommands ends the commands that a linearizable response settles: all of them if it is an
// error, and otherwise those that fail or have nothing left to change.
func (c *Coordinator) completeCommands(camera *cameraState, exists bool, responseErr error) {
	for ; camera.readCommandCount > 0; camera.readCommandCount-- {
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
		camera.commands = camera.commands[1:]
		first.onDone(camera.record, err)
	}
}
