package mesh

import "example.com/fieldcam/internal/eventloop"

// Kind selects a message's handler and its lane.
type Kind uint8

// Message kinds. Kinds that share a lane are delivered in the order in which they were sent.
const (
	// The control lane is written at once, and never waits behind video. It is not for per-frame messages.
	kindHeartbeat Kind = iota
	kindNodeReport
	KindOwnership
	KindFanoutControl
	KindShortageReport
	KindUrgentShortageReport

	// The urgent lane carries what a viewer waits for. It is written in each tick.
	KindUrgentReplication
	KindUrgentUplink
	KindDownlink
	KindPriorityHint
	KindFanout
	KindAnnouncement
	KindTalk

	// The batched lane carries the live video that nobody watches.
	KindReplication
	KindUplink

	// The bulk lane carries the rest.
	KindBackfill
	KindManagement
	kindLoadProbe
	kindLoadProbeEcho
	kindCount
)

func (k Kind) carriesDatagrams() bool {
	return k == KindUrgentUplink || k == KindUplink || k == KindDownlink
}

// lane is one TCP connection to a peer. Separate lanes keep a backlog of lower priority from
// delaying messages of higher priority.
type lane uint8

const (
	laneControl lane = iota
	laneUrgent
	laneBatched
	laneBulk
	laneCount
)

// LaneCount is the number of connections to each peer.
const LaneCount = int(laneCount)

var lanes = [laneCount]struct {
	name                  string
	readPhase, writePhase eventloop.Phase
	// budgetShare is the queue's limit, as a share of the free bytes of the queueBudget.
	budgetShare float64
}{
	laneControl: {name: "control", readPhase: eventloop.PhaseControl, writePhase: eventloop.PhaseControl},
	laneUrgent:  {name: "urgent", readPhase: eventloop.PhaseUrgentRead, writePhase: eventloop.PhaseUrgentWrite, budgetShare: 1},
	laneBatched: {name: "batched", readPhase: eventloop.PhaseBatchRead, writePhase: eventloop.PhaseBatchWrite, budgetShare: 0.5},
	laneBulk:    {name: "bulk", readPhase: eventloop.PhaseBatchRead, writePhase: eventloop.PhaseBatchWrite, budgetShare: 0.25},
}

func (l lane) String() string { return lanes[l].name }

// LaneIndex returns the index of the kind's lane. A lower index is a higher priority.
func (k Kind) LaneIndex() int {
	switch {
	case k < KindUrgentReplication:
		return int(laneControl)
	case k < KindReplication:
		return int(laneUrgent)
	case k < KindBackfill:
		return int(laneBatched)
	default:
		return int(laneBulk)
	}
}
