package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// Only a subcluster's own nodes know its health in detail, so only they choose its members. Any other node asks one of them to
// adopt the camera. A request is soft state: its sender repeats it while the reason lasts.
const (
	adoptionRetryInterval = 500 * time.Millisecond
	adoptionTimeout       = 3 * adoptionRetryInterval
)

// adoptionRequest asks for members in the receiver's subcluster, as long as the camera has the configuration and key of Record.
type adoptionRequest struct {
	_      struct{} `cbor:",toarray"`
	Record record.Record
	// Spool is that of Report.
	Spool     media.SpoolID
	IsWatched bool
}

// adoption is a camera's part in the requests of either side.
type adoption struct {
	// expiresAt ends the last request to this process, which requester made.
	expiresAt media.Instant
	requester mesh.NodeID
	isWatched bool
	// nextRequestAt is when this process may repeat its own request.
	nextRequestAt media.Instant
}

// delegateCamera asks for the adoption of a claimed camera that belongs in another subcluster, or of one that a drain leaves
// no members here.
func (c *Coordinator) delegateCamera(camera *cameraState) {
	current := camera.record
	switch {
	case current == nil || current.Revoked:
	case camera.isClaimed:
		if target := c.view.ChooseSubcluster(c.now, current); target != c.view.Subcluster() {
			c.repeatAdoptionRequest(camera, target)
		}
	case current.HasMember(c.self) && c.checkOrSchedule(camera, c.getDrainTime(current.Configuration)):
		if c.now < camera.adoption.nextRequestAt || c.takeHandOverToken(camera) {
			c.repeatAdoptionRequest(camera, c.view.ChooseSubcluster(c.now, current))
		}
	}
}

func (c *Coordinator) repeatAdoptionRequest(camera *cameraState, target control.SubclusterID) {
	if c.now >= camera.adoption.nextRequestAt {
		camera.adoption.nextRequestAt = c.now.Add(adoptionRetryInterval)
		c.requestAdoption(camera, target)
	}
	c.checkOrSchedule(camera, camera.adoption.nextRequestAt)
}

// getDrainTime returns when this member of current sends its cameras to other subclusters although no agent asks, or media.Never.
func (c *Coordinator) getDrainTime(current record.Configuration) media.Instant {
	isDraining := func(member mesh.Member) bool { return c.view.IsAlive(member) && c.view.Node(member.Node).Info.Draining }
	if !slices.ContainsFunc(current.ListMembers(), isDraining) || current.Owner != c.self && c.view.IsAlive(current.Owner) {
		return media.Never
	}
	return c.view.GetEvacuationTime(c.view.Subcluster())
}

// evacuateCamera acts on a camera whose agent sends to this node, while its members do not work or have no space. Cameras
// that are offline stay, and so keep their footage in one subcluster if it recovers.
func (c *Coordinator) evacuateCamera(camera *cameraState) {
	if current := camera.record; current.IsAssigned() && c.now >= c.view.GetEvacuationTime(current.Subcluster) {
		c.requestAdoption(camera, c.view.ChooseSubcluster(c.now, current))
	}
}

func (c *Coordinator) requestAdoption(camera *cameraState, target control.SubclusterID) {
	request := adoptionRequest{Record: *camera.record, Spool: camera.newSpool, IsWatched: camera.isWatched()}
	switch adopter := c.view.ChooseAdopter(target, camera.id); {
	case adopter == nil:
	case adopter.Info.ID == c.self.Node:
		c.acceptAdoption(camera, c.self.Node, &request)
	default:
		outgoing := c.getOrCreateOutgoing(adopter.Info.ID, mesh.KindAnnouncement)
		outgoing.Adoptions = append(outgoing.Adoptions, request)
	}
}

func (c *Coordinator) handleAdoptionRequest(from mesh.NodeID, request *adoptionRequest) {
	c.applyRecord(&request.Record)
	camera := c.getOrCreateCamera(request.Record.Camera)
	switch current := camera.record; {
	case current == nil:
	case current.GetFirstEpoch() != request.Record.GetFirstEpoch() || current.KeyGeneration != request.Record.KeyGeneration:
		c.announceRecord(current.Camera, from)
	default:
		c.acceptAdoption(camera, from, request)
	}
	c.evaluateCamera(camera)
}

func (c *Coordinator) acceptAdoption(camera *cameraState, from mesh.NodeID, request *adoptionRequest) {
	camera.adoption.expiresAt, camera.adoption.requester, camera.adoption.isWatched = c.now.Add(adoptionTimeout), from, request.IsWatched
	if request.Spool != 0 {
		camera.newSpool = request.Spool
	}
}

// shouldAdopt takes a camera from another subcluster only if this process's view confirms the requester's.
func (c *Coordinator) shouldAdopt(camera *cameraState) bool {
	current := camera.record
	switch {
	case c.now >= camera.adoption.expiresAt || current.Revoked:
		return false
	case current.IsUnplaced || current.Subcluster == c.view.Subcluster():
		return !current.IsAssigned()
	default:
		if target, returns := c.view.ChooseReturn(c.now, current); returns && target == c.view.Subcluster() {
			return true
		}
		return c.checkOrSchedule(camera, min(c.view.GetEvacuationTime(current.Subcluster), camera.adoption.expiresAt))
	}
}
