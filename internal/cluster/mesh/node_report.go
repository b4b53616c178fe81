package mesh

import (
	"cmp"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/wait"
)

// In a divided cluster, each voter reports the state of all nodes to all nodes: in the tick in which a state changes, and
// after reportRefreshTicks, for the clock offsets. A node therefore needs no link in order to know another's state.
const reportRefreshTicks = 100

// reportedNode is a voter's view of one node that it has heard from.
type reportedNode struct {
	_                     struct{} `cbor:",toarray"`
	Node                  NodeID
	Process               ProcessID
	Reachable, WentSilent bool
	Health                Health
	// ClockOffset is the node's wall clock minus cluster time, if HasClockOffset.
	HasClockOffset bool
	ClockOffset    time.Duration
}

func (n reportedNode) toState() PeerState {
	return PeerState{Member: Member{n.Node, n.Process}, Reachable: n.Reachable, WentSilent: n.WentSilent, Health: n.Health, IsReported: true}
}

// nodeReport is sorted by NodeID.
type nodeReport []reportedNode

// reportSender is a voter's state. Only the heartbeat goroutine uses it.
type reportSender struct {
	// view is the one from which report was built, and message is report with the clock offsets, in CBOR.
	view     *view
	report   nodeReport
	message  []byte
	ageTicks int
}

// sendNodeReports runs once per tick.
func (m *Mesh) sendNodeReports() {
	sender := &m.reportSender
	if !m.appliedTopology.isDivided || !m.appliedTopology.self.Voter {
		*sender = reportSender{}
		return
	}
	sender.ageTicks++
	isNew := sender.view == nil || sender.ageTicks >= reportRefreshTicks
	if current := m.view.Load(); current != sender.view {
		report := buildNodeReport(current.states[scopeLinks])
		isNew = isNew || !slices.Equal(report, sender.report)
		sender.view, sender.report = current, report
	}
	if isNew {
		offsets, report := m.ClockOffsets(), slices.Clone(sender.report)
		for index := range report {
			report[index].ClockOffset, report[index].HasClockOffset = offsets[report[index].Node]
		}
		sender.message, _ = cbor.Marshal(report) // Every field is encodable.
		sender.ageTicks = 0
	}
	for _, p := range m.sortedPeers {
		if isNew {
			p.reportedOver = Link{}
		}
		if link := p.published.GetLink(); p.published.Reachable && p.reportedOver != link && p.queues[laneControl].push(kindNodeReport, sender.message) {
			p.reportedOver = link
		}
	}
}

func buildNodeReport(links []PeerState) (report nodeReport) {
	for _, link := range links {
		if link.Member.Process != 0 && (link.Reachable || link.WentSilent || link.Disconnects > 0) {
			report = append(report, reportedNode{
				Node: link.Member.Node, Process: link.Member.Process, Reachable: link.Reachable, WentSilent: link.WentSilent, Health: link.Health,
			})
		}
	}
	return report
}

func (m *Mesh) handleNodeReport(p *peer, message []byte) {
	var report nodeReport
	if err := cbor.Unmarshal(message, &report); err != nil {
		m.config.Logger.Warn("dropped a malformed node report", "peer", p.node, "error", err)
		return
	}
	p.report.Store(&report)
	m.isViewStale.Store(true)
	wait.Notify(m.changed)
}

// voterReports holds the reports of the reachable voters: first of those in this node's domain, then of the others.
type voterReports [2][]nodeReport

func (m *Mesh) collectReports() (reports voterReports) {
	for _, p := range m.sortedPeers {
		report := p.report.Load()
		switch {
		case report == nil || !p.role.isVoter || !p.published.Reachable:
		case p.role.isInSameDomain:
			reports[0] = append(reports[0], *report)
		default:
			reports[1] = append(reports[1], *report)
		}
	}
	return reports
}

// findNode prefers the voters of this node's domain, which share its links to other sites. Among equals it prefers a
// voter that reaches node.
func (r voterReports) findNode(node NodeID) reportedNode {
	best := reportedNode{Node: node}
	for _, reports := range r {
		for _, report := range reports {
			index, found := slices.BinarySearchFunc(report, node, func(entry reportedNode, node NodeID) int { return cmp.Compare(entry.Node, node) })
			if found && !best.Reachable && (best.Process == 0 || report[index].Reachable) {
				best = report[index]
			}
		}
		if best.Process != 0 {
			break
		}
	}
	return best
}
