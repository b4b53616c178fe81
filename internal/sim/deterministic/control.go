package deterministic

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	requestTimeout       = 3 * time.Second
	requestRetryInterval = 50 * time.Millisecond
	// requestTimePerCamera is added to the latency of a request for each camera in it.
	requestTimePerCamera = 100 * time.Microsecond
)

// controlStore models etcd: one linearizable map, which a node can use while it is connected to a
// majority of the voters. The fault fields count overlapping faults.
type controlStore struct {
	sim     *Simulation
	records map[media.CameraID]*record.Record
	// log holds every committed record. The one at index i has revision i+1.
	log []*record.Record

	// outages stop all requests. ambiguousPeriods fail commits that are then applied late, and
	// slowPeriods delay requests and responses.
	outages, ambiguousPeriods, slowPeriods int
	// announcementLosses lose the messages that a node sends on the response to a commit.
	announcementLosses int
}

func newControlStore(s *Simulation) *controlStore {
	return &controlStore{sim: s, records: map[media.CameraID]*record.Record{}}
}

func (c *controlStore) isAvailableTo(n *node) bool {
	balance := 0
	for _, voter := range c.sim.nodes {
		switch {
		case !voter.info.Voter || voter.isRemoved:
		case voter.isRunning() && n.isConnectedTo(voter):
			balance++
		default:
			balance--
		}
	}
	return balance > 0 && c.outages == 0 && n.controlOutages == 0
}

// swapRecord applies a compare-and-swap, through the record's stored form.
func (c *controlStore) swapRecord(proposal *record.Record) bool {
	previous := c.records[proposal.Camera]
	op := record.NewSwapOp(proposal)
	if previous != nil && previous.Revision != op.ExpectedRevision {
		return false
	}
	committed := c.putRecord(op.Key, op.Value)
	if previous != nil && committed != nil {
		c.sim.checkRecordChange(previous, committed)
	}
	return committed != nil
}

// putRecord stores value with no condition. It returns nil if value is malformed.
func (c *controlStore) putRecord(key string, value []byte) *record.Record {
	committed, err := record.Decode(control.Entry{Key: key, Value: value, Revision: control.Revision(len(c.log) + 1)})
	if !c.sim.requireSuccess(err) {
		return nil
	}
	c.records[committed.Camera], c.log = committed, append(c.log, committed)
	return committed
}

func (c *controlStore) drawLatency() time.Duration {
	if c.slowPeriods > 0 {
		return c.sim.drawDuration(0, time.Second)
	}
	// A request and its response each cross to the leader's site, which needs an answer from one more.
	return c.sim.config.SiteRoundTrip + c.sim.drawDuration(time.Millisecond, 10*time.Millisecond)
}

func (c *controlStore) startRequest(p *process, request *coordinator.Request) {
	s := c.sim
	s.activeAt = s.now
	deadline := s.now.Add(requestTimeout)
	respond := func(results []coordinator.Result, err error) {
		s.scheduleAfter(c.drawLatency(), func() {
			p.deliverInput(func() {
				p.losesAnnouncements = c.announcementLosses > 0 && request.Proposals != nil
				p.coordinator.HandleResponse(p.getNow(), request, results, err)
				p.applyCoordinatorEffects()
				p.losesAnnouncements = false
			})
		})
	}
	var attempt func()
	attempt = func() {
		switch isAvailable := c.isAvailableTo(p.node); {
		case isAvailable && request.Proposals != nil && c.ambiguousPeriods > 0:
			respond(nil, control.ErrUnavailable)
			if s.drawBool(0.5) {
				s.scheduleAfter(s.drawDuration(0, 2*time.Second), func() { c.applyRequest(p, request) })
			}
		case isAvailable:
			respond(c.applyRequest(p, request), nil)
		case s.now >= deadline || p.node.process != p:
			respond(nil, control.ErrUnavailable)
		default:
			s.scheduleAfter(requestRetryInterval, attempt)
		}
	}
	s.scheduleAfter(c.drawLatency()+time.Duration(len(request.Cameras))*requestTimePerCamera, attempt)
	if onCommit := s.onCommitRequest; onCommit != nil && request.Proposals != nil {
		s.onCommitRequest = nil
		s.scheduleAfter(0, func() { onCommit(p.node) })
	}
}

func (c *controlStore) applyRequest(p *process, request *coordinator.Request) []coordinator.Result {
	results := make([]coordinator.Result, len(request.Cameras))
	for index, id := range request.Cameras {
		results[index].IsApplied = request.Proposals != nil && c.swapRecord(request.Proposals[index])
		results[index].Record = c.records[id]
		if committed := c.records[id]; results[index].IsApplied {
			c.sim.writeTrace("node %d commits camera %d: %v, previous %v, unsealed %v, revoked %v",
				p.self.Node, id, committed.Configuration, committed.Previous, committed.Unsealed, committed.Revoked)
		}
	}
	return results
}

func (c *controlStore) deliverWatch(p *process) {
	revision := control.Revision(len(c.log))
	if p.watchRevision < revision && p.node.watchStalls == 0 && c.isAvailableTo(p.node) {
		changed := c.log[p.watchRevision:]
		if c.sim.config.WatchesSkipRecords {
			changed = slices.DeleteFunc(slices.Clone(changed), func(logged *record.Record) bool { return logged != c.records[logged.Camera] })
		}
		p.coordinator.ApplyUpdate(p.getNow(), revision, changed, nil)
		p.watchRevision = revision
	}
}
