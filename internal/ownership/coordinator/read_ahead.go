package coordinator

import (
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// A member reads the records of its watched cameras as soon as their other member is late. The read then overlaps the wait
// for the suspicion, and a takeover needs only its commit. Such a read starts after the partner fell silent, so it still
// shows a quorum without the partner. See journal/site-takeover.md.
const (
	// readAheadLifetime exceeds the time from a late heartbeat to a suspicion.
	readAheadLifetime = 400 * time.Millisecond
	// readAheadInterval limits the reads that a node causes which is often late.
	readAheadInterval = time.Second
)

// lastRead describes a camera's latest successful read.
type lastRead struct {
	revision  control.Revision
	startedAt media.Instant
}

func (c *Coordinator) isLate(member mesh.Member) bool {
	return c.view.IsAlive(member) && c.view.Node(member.Node).IsLate
}

func (c *Coordinator) shouldReadAhead(camera *cameraState) bool {
	current, read := camera.record, camera.lastRead
	return current != nil && camera.isWatched() && current.HasMember(c.self) && c.isLate(current.GetPartner(c.self)) &&
		(read.revision != current.Revision || c.now.Sub(read.startedAt) >= readAheadInterval)
}

// hasReadAhead reports whether the last read can serve as that of a change for reason.
func (c *Coordinator) hasReadAhead(camera *cameraState, reason Reason) bool {
	return reason == ReasonTakeover && camera.isWatched() && camera.lastRead.revision == camera.record.Revision &&
		c.now.Sub(camera.lastRead.startedAt) < readAheadLifetime
}
