package repair

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// nodeState is what this node knows of one node's store.
type nodeState struct {
	nodePhase
	info control.NodeInfo
	// cursor and tables are those of its last response, with all cameras. The next request asks for what has changed since.
	cursor inventoryCursor
	tables cameraTables
	// current is the last inventory received, or nil, and previous is current as of one round earlier.
	current, previous store.Inventory
	histories         map[media.CameraID]store.CameraHistory
	// catalog and archive are what the node reported in the last round.
	catalog catalog
	archive driver.Report
	disks   []store.DiskStatus
	// These are the fields of the inventoryResponse of the last round.
	unreadable, expired, unlocated store.Inventory
	verification                   archiveVerification
	spareBytes                     int64
	// absentSince is the start of the round in which it last failed to answer after it had answered.
	absentSince time.Time
	// hasComparedSelf is set once the node has compared its catalog with the inventory of this process. Until then, it does not
	// report what this node has lost.
	hasComparedSelf bool
}

func (n *nodeState) id() mesh.NodeID { return n.info.ID }

// isPermanent reports whether the node's copies count toward the required two.
func (n *nodeState) isPermanent() bool { return n.isPresent() && n.info.IsServing() }

// sumFreeBytes is positive if a disk of the node accepts frames.
func (n *nodeState) sumFreeBytes() int64 { return sumFreeBytes(n.disks) }

func sumFreeBytes(disks []store.DiskStatus) (total int64) {
	for _, disk := range disks {
		if !disk.Failed && !disk.Stalled && !disk.Full {
			total += max(disk.FreeBytes, 1)
		}
	}
	return total
}

func (n *nodeState) hasFootage() bool { return len(n.current)+len(n.unreadable) > 0 }

// mayHoldFootage is false for a node that only votes, unless it is known to have recorded before that was set.
func (n *nodeState) mayHoldFootage() bool { return !n.info.VoterOnly || n.hasFootage() }

// findNode returns a new state if nodes lacks id.
func findNode(nodes []*nodeState, id mesh.NodeID) *nodeState {
	if index := slices.IndexFunc(nodes, func(node *nodeState) bool { return node.id() == id }); index >= 0 {
		return nodes[index]
	}
	return &nodeState{absentSince: time.Now()}
}

func cloneNodeStates(nodes []*nodeState) []*nodeState {
	clones := make([]*nodeState, len(nodes))
	for i, node := range nodes {
		clones[i] = new(*node)
	}
	return clones
}

// participant is a reachable storage node. Any change among them may call for repair.
type participant struct {
	member     mesh.Member
	isDraining bool
}

func (s *Service) listParticipants(nodes []control.NodeInfo) (participants []participant) {
	members := map[mesh.NodeID]mesh.Member{s.self: s.config.Mesh.Self()}
	for _, peer := range s.config.Mesh.Peers() {
		if peer.Reachable {
			members[peer.Member.Node] = peer.Member
		}
	}
	for _, node := range nodes {
		if member, isReachable := members[node.ID]; isReachable {
			participants = append(participants, participant{member, !node.IsServing()})
		}
	}
	return participants
}

// applyResponse takes the zero response for a node that has not answered. seen has the fields that do not follow from a response.
func (n *nodeState) applyResponse(info control.NodeInfo, response inventoryResponse, seen observation, repairDelay time.Duration) {
	if n.isPresent() {
		n.absentSince = time.Now()
	}
	unreadableDisks := listUnreadableDisks(response.Disks)
	seen.isServing, seen.isWithinDelay = info.IsServing(), time.Since(n.absentSince) < repairDelay
	seen.hasFault, seen.isFaultRepaired = response.IsIncomplete || len(unreadableDisks) > 0, hasOnlyRepairedFaults(response)
	seen.hasSameDisks = slices.Equal(unreadableDisks, listUnreadableDisks(n.disks))
	if n.nodePhase, n.info, n.previous = n.applyObservation(seen), info, n.current; seen.hasAnswered {
		n.cursor, n.tables = response.Cursor, response.Tables
		n.current, n.histories, n.disks = response.Tables.Readable, response.Tables.Histories, response.Disks
		if n.current == nil {
			n.current = store.Inventory{}
		}
	}
	tables := response.Tables
	n.catalog, n.archive, n.spareBytes = response.Catalog, response.Archive, response.SpareBytes
	n.catalog.ExpiredBefore, n.catalog.Missing, n.catalog.Lost = tables.ExpiredBefore, tables.Missing, tables.Lost
	n.unreadable, n.expired, n.unlocated = tables.Unreadable, tables.Expired, tables.Unlocated
	n.verification = archiveVerification{response.IsVerificationPending, tables.Unverified}
}

// nodeCondition is all that a comparison uses of a node, apart from its entries for each camera.
type nodeCondition struct {
	id                    mesh.NodeID
	domain                string
	presence              presence
	isServing, isWritable bool
}

func (n *nodeState) getCondition() nodeCondition {
	return nodeCondition{n.id(), n.info.FailureDomain, n.presence, n.info.IsServing(), n.sumFreeBytes() > 0}
}

func hasOnlyRepairedFaults(response inventoryResponse) bool {
	return len(response.Catalog.RepairedDisks) > 0 && !slices.ContainsFunc(response.Disks, func(disk store.DiskStatus) bool {
		return (disk.Failed || disk.Stalled || disk.UnreadableFileCount > 0) && !slices.Contains(response.Catalog.RepairedDisks, disk.Directory)
	})
}
