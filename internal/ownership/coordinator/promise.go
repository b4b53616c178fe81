package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// A member's promise is the epoch of its copy of the record: it serves only that one. Only promiseEpoch creates a higher epoch, and
// never one that this process owns. So every epoch that a process learns, from any source, has a promise besides its owner's, and
// adopting it is always safe. Two members that have adopted an epoch leave no two for a lower one.
const (
	// proposalRetryInterval is the time between two proposals of one epoch.
	proposalRetryInterval = 200 * time.Millisecond
	// proposalLifetime is how long a member that still hears the owner keeps a proposal. It exceeds the difference between two
	// nodes' suspicions of one failure.
	proposalLifetime = 2 * proposalRetryInterval
	// Each proposalInterval sends up to maxBackgroundProposals for unwatched cameras, whose handshakes follow the watched ones'.
	proposalInterval       = 10 * time.Millisecond
	maxBackgroundProposals = 64
	// A member whose data plane has no contact with the others compares its state with theirs after minSyncInterval, and then at
	// intervals that double up to maxSyncInterval.
	minSyncInterval = 500 * time.Millisecond
	maxSyncInterval = 8 * time.Second
)

// proposal asks for the promise of an epoch that its sender owns.
type proposal struct {
	_     struct{} `cbor:",toarray"`
	Epoch media.Epoch
	// IsHandOver says that the sender does not miss the current owner.
	IsHandOver bool
}

// promises is a camera's state for leaving its current epoch. A change of epoch resets it.
type promises struct {
	// minEpoch, if not zero, is the lowest epoch that the data plane can serve.
	minEpoch media.Epoch
	// ownerMissedUntil ends the validity of the last Report.IsOwnerMissed.
	ownerMissedUntil         media.Instant
	nextProposalAt, syncedAt media.Instant
	// received is another member's proposal, which this process may promise until receivedUntil.
	received      proposal
	receivedUntil media.Instant
}

// proposalQueue paces the proposals for unwatched cameras.
type proposalQueue struct {
	// cameras holds the active cameras, then the idle ones.
	cameras      [2][]*cameraState
	tokenCount   int
	nextTokensAt media.Instant
}

func (q *proposalQueue) isEmpty() bool { return len(q.cameras[0])+len(q.cameras[1]) == 0 }

// advanceEpoch adopts epoch if it is a later one of the camera's configuration.
func (c *Coordinator) advanceEpoch(camera *cameraState, epoch media.Epoch) {
	if advanced := camera.record.AtEpoch(epoch); advanced != camera.record {
		c.replaceRecord(camera, advanced)
	}
}

// promiseEpoch promises an epoch that another member owns, and tells both other members.
func (c *Coordinator) promiseEpoch(camera *cameraState, epoch media.Epoch) {
	c.advanceEpoch(camera, epoch)
	c.notifyMembers(camera, noticeOptions{})
}

// receiveProposal keeps a proposal that was made against this process's epoch. The reply corrects any other sender.
func (c *Coordinator) receiveProposal(camera *cameraState, from mesh.Member, received *notice) {
	current, proposed := camera.record, received.Proposal.Epoch
	if proposed > current.Epoch && received.Epoch == current.Epoch && current.HasMember(c.self) && from != c.self &&
		current.Reserves(proposed) && current.Configuration.AtEpoch(proposed).Owner == from {
		camera.received, camera.receivedUntil = received.Proposal, c.now.Add(proposalLifetime)
	}
}

// shouldPromise reports whether this member misses the owner too, or the owner asks: by its own proposal, by answering that of
// a hand-over, or by heartbeats that declare it unfit. One cut link therefore moves nothing.
func (c *Coordinator) shouldPromise(current *record.Record, received proposal) bool {
	switch owner := current.Owner; {
	case owner == c.self:
		return received.IsHandOver
	case !c.view.IsAlive(owner) || c.isLate(owner) || current.Configuration.AtEpoch(received.Epoch).Owner == owner:
		return true
	default:
		return received.IsHandOver && c.view.Node(owner.Node).Penalty() > 0
	}
}

// evaluatePromises takes the steps of a member that need no control store.
func (c *Coordinator) evaluatePromises(camera *cameraState) {
	if c.now < camera.receivedUntil && c.shouldPromise(camera.record, camera.received) {
		c.promiseEpoch(camera, camera.received.Epoch)
	}
	c.synchronizeMembers(camera)
	next := c.planProposal(camera)
	switch current := camera.record; {
	case next.Epoch == 0 || !c.checkOrSchedule(camera, camera.nextProposalAt):
	case next.IsHandOver && !camera.requestedConfiguration.IsAssigned() && !c.takeHandOverToken(camera):
	case current.Configuration.AtEpoch(next.Epoch).Owner != c.self:
		c.promiseEpoch(camera, next.Epoch)
	case next.IsHandOver || camera.isWatched() || c.takeProposalToken(camera):
		for _, member := range current.ListMembers() {
			if c.view.IsAlive(member) {
				c.queueNotice(member.Node, camera.id, noticeOptions{proposal: next, needsReply: true})
			}
		}
		camera.nextProposalAt = c.now.Add(proposalRetryInterval)
		c.checkOrSchedule(camera, camera.nextProposalAt)
	}
}

// planProposal returns the reserved epoch that should follow the current one, or zero. Its owner is this process, unless this
// process is the current owner and hands the camera over.
func (c *Coordinator) planProposal(camera *cameraState) proposal {
	current := camera.record
	switch {
	case !current.HasStandby() || c.countAliveMembers(current.Configuration) < 2:
		return proposal{}
	case current.Replica == c.self && current.Reserves(current.Epoch+1) && c.checkOrSchedule(camera, c.getTakeoverTime(camera)):
		return proposal{Epoch: current.Epoch + 1}
	case camera.minEpoch != 0:
		return proposal{Epoch: current.FindEpochOf(c.self, camera.minEpoch)}
	default:
		desired, _ := c.planMove(camera)
		return proposal{Epoch: c.findHandOverEpoch(current.Configuration, desired), IsHandOver: true}
	}
}

// findHandOverEpoch returns the reserved epoch that gives another member of current the camera as desired asks, or zero if this
// process needs a commit for that.
func (c *Coordinator) findHandOverEpoch(current, desired record.Configuration) media.Epoch {
	isNewMember := func(member mesh.Member) bool { return !current.HasMember(member) }
	if !desired.HasStandby() || slices.ContainsFunc(desired.ListMembers(), isNewMember) ||
		desired.Owner == current.Owner || c.self != current.Owner && c.self != desired.Owner {
		return 0
	}
	return current.FindEpochOf(desired.Owner, current.Epoch+1)
}

// getTakeoverTime returns when the replica of a configuration with a standby asks for the next epoch, or media.Never.
func (c *Coordinator) getTakeoverTime(camera *cameraState) media.Instant {
	current := camera.record
	switch {
	case !c.view.IsAlive(current.Standby):
		return media.Never
	// A watched camera does not wait for the suspicion if a second sign confirms a late heartbeat.
	case camera.isWatched() && (c.isLate(current.Owner) && c.now < camera.ownerMissedUntil || c.isLateWithItsDomain(current.Owner)):
		return max(c.view.MajorityReachedAt().Add(partialPartitionDelay), c.getToleranceEnd(camera, c.view.Node(current.Owner.Node)))
	case !c.mayStandbyMissOwner(current.Configuration):
		return media.Never
	default:
		return c.getSuspicionTime(camera, current.Owner)
	}
}

// mayStandbyMissOwner reports whether the owner is not alive for this process, and the standby's heartbeats have not had the time to
// contradict that.
func (c *Coordinator) mayStandbyMissOwner(current record.Configuration) bool {
	owner, standby := c.view.Node(current.Owner.Node), c.view.Node(current.Standby.Node)
	return !c.view.IsAlive(current.Owner) && standby != nil &&
		(owner == nil || owner.Reachable || !standby.Hears(current.Owner.Node) || c.now < owner.ChangedAt.Add(proposalLifetime))
}

func (c *Coordinator) takeProposalToken(camera *cameraState) bool {
	q := &c.proposals
	if q.tokenCount > 0 {
		q.tokenCount--
		return true
	}
	if index := 1; !camera.isAwaitingProposalToken {
		if camera.getPriority(ReasonTakeover) != priorityIdle {
			index = 0
		}
		camera.isAwaitingProposalToken, q.cameras[index] = true, append(q.cameras[index], camera)
	}
	return false
}

// runProposalQueue is the only source of tokens, so the queue's order holds for all proposals.
func (c *Coordinator) runProposalQueue() {
	q := &c.proposals
	if q.isEmpty() || c.now < q.nextTokensAt {
		return
	}
	q.tokenCount, q.nextTokensAt = maxBackgroundProposals, c.now.Add(proposalInterval)
	for index := range q.cameras {
		for queue := &q.cameras[index]; len(*queue) > 0 && q.tokenCount > 0; {
			camera := (*queue)[0]
			(*queue)[0], *queue, camera.isAwaitingProposalToken = nil, (*queue)[1:], false
			c.evaluateListedCamera(camera)
		}
	}
	q.tokenCount = 0
}

// synchronizeMembers repairs the loss of a promise or an announcement without the control store.
func (c *Coordinator) synchronizeMembers(camera *cameraState) {
	getSyncTime := func() media.Instant {
		last := max(camera.syncedAt, camera.epochAppliedAt)
		return last.Add(min(max(last.Sub(camera.epochAppliedAt), minSyncInterval), maxSyncInterval))
	}
	if !camera.status.IsSynchronized && c.checkOrSchedule(camera, getSyncTime()) {
		camera.syncedAt = c.now
		c.notifyMembers(camera, noticeOptions{needsReply: true})
		c.checkOrSchedule(camera, getSyncTime())
	}
}
