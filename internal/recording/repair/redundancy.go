package repair

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// redundancy is the result of comparing the inventories of a subcluster's nodes. Its cost is proportional to the
// number of spans of the compared cameras, which does not grow while a camera records without interruption.
type redundancy struct {
	catalog
	// uniqueBytes counts every readable frame once.
	uniqueBytes, underReplicatedBytes int64
	// singleDomainBytes counts the frames that have two copies, all in one of several domains, and toSpread holds those of
	// them that this node must send to another domain.
	singleDomainBytes int64
	toSpread          store.Inventory
	// unarchivedBytes counts the readable frames that the archive lacks, of which oldestUnarchived is the earliest capture time.
	unarchivedBytes  int64
	oldestUnarchived media.Timestamp
	// toCopy holds the frames that this node must send to another, unless they have expired.
	toCopy store.Inventory
	// unlocated is the footage that any node's catalog lists, that no node can read, and that is not known to be lost.
	unlocated store.Inventory
	// isNeeded is set for the nodes that hold a readable frame without two copies on other nodes. It is computed
	// only for nodes that are absent or out of service.
	isNeeded map[mesh.NodeID]bool
	// lacksTarget is set for those of them with such a frame that too few nodes have or can write.
	lacksTarget map[mesh.NodeID]bool
	// isRepairBlocked is set if too few nodes have or can write some frame of any node.
	isRepairBlocked bool
	// openCameras are those that add to any field but Readable, ExpiredBefore and uniqueBytes, or would under another policy.
	openCameras footage.CameraSet
}

// listAllCameras returns the cameras of which nodes or previous know anything.
func listAllCameras(nodes []*nodeState, previous catalog) footage.CameraSet {
	cameras, inventories := footage.CameraSet{}, []store.Inventory{previous.Readable, previous.Missing}
	cameras.AddAll(maps.Keys(previous.ExpiredBefore))
	for _, node := range nodes {
		inventories = append(inventories, node.current, node.unreadable, node.unlocated, node.catalog.Missing)
		cameras.AddAll(maps.Keys(node.histories))
		cameras.AddAll(maps.Keys(node.catalog.ExpiredBefore))
	}
	for _, inventory := range inventories {
		cameras.AddAll(maps.Keys(inventory))
	}
	return cameras
}

// archiveState is the part in a comparison of the archive, and of the subclusters to which this one is drained.
type archiveState struct {
	// Spans is nil in a cluster without an archive.
	archive.Inventory
	// replacesCopies is set if an archived frame needs no copy on a node.
	replacesCopies bool
	// awaitsTakeOver is set while Inherited may have spans.
	awaitsTakeOver bool
	outside        outsideCopies
}

// compareInventories is compareCameras for all cameras.
func compareInventories(
	nodes []*nodeState, archived archiveState, self mesh.NodeID, previous catalog, policy store.Policy, filter retention.DeletionFilter,
) redundancy {
	return compareCameras(listAllCameras(nodes, previous), nodes, archived, self, previous, policy, filter)
}

// compareCameras finds the frames of cameras with fewer than two copies. nodes are sorted by ID, and previous is the result of the
// previous comparison. The result has only cameras.
func compareCameras(
	cameras footage.CameraSet, nodes []*nodeState, archived archiveState, self mesh.NodeID, previous catalog, policy store.Policy, filter retention.DeletionFilter,
) redundancy {
	known := []store.Inventory{previous.Readable, previous.Missing}
	// A node that does not reach all others may report footage that they have deleted, so that enters no catalog.
	var reported []store.Inventory
	var serving []control.NodeInfo
	for _, node := range nodes {
		if known, reported = append(known, node.catalog.Missing), append(reported, node.unlocated); node.info.IsServing() {
			serving = append(serving, node.info)
		}
	}
	hasSeveralDomains := len(control.ListDomains(serving)) > 1
	writableDomains, expectedDomains := listTargetDomains(nodes)
	result := redundancy{
		catalog: catalog{
			Readable: make(store.Inventory, len(cameras)), Missing: store.Inventory{}, Lost: store.Inventory{}, Nodes: listWitnessedNodes(previous, nodes),
			ExpiredBefore: map[media.CameraID]media.Timestamp{}, SeenAt: map[media.CameraID]media.Timestamp{}, Subcluster: previous.Subcluster,
		},
		toCopy: store.Inventory{}, toSpread: store.Inventory{}, unlocated: store.Inventory{}, openCameras: footage.CameraSet{},
		isNeeded: map[mesh.NodeID]bool{}, lacksTarget: map[mesh.NodeID]bool{},
	}
	var holders []*nodeState
	for camera := range cameras {
		holders = holders[:0]
		for _, node := range nodes {
			if len(node.current[camera])+len(node.unreadable[camera]) > 0 {
				holders = append(holders, node)
			}
		}
		if end := max(mergeExpiredBefore(camera, previous, nodes), archived.ExpiredBefore[camera]); end != 0 {
			result.ExpiredBefore[camera] = end
		}
		c := cameraCopies{
			camera: camera, holders: holders, expiry: policy(camera),
			writableDomains: writableDomains, expectedDomains: expectedDomains, hasSeveralDomains: hasSeveralDomains,
		}
		if archived.replacesCopies {
			c.replaced = c.removeUnverified(archived.Spans[camera])
			if inherited := archived.Inherited[camera]; len(inherited) > 0 {
				c.replaced = slices.Clone(c.replaced).Remove(inherited...)
			}
		}
		if c.received = archived.outside.Received[camera]; len(c.received) > 0 {
			c.replaced = slices.Clone(c.replaced).Add(archived.outside.Replicated[camera]...)
		}
		deleted := store.Expiry{Before: result.ExpiredBefore[camera]}
		c.expiry.Estimates = listEstimates(nodes, camera)
		result.markNeededNodes(c, result.addCopies(c, self))
		if archived.Spans != nil {
			unarchived := slices.Clone(result.Readable[camera]).Remove(archived.Spans[camera]...)
			result.markOpen(camera, unarchived)
			result.addUnarchived(retention.RemoveExpired(unarchived, c.expiry))
		}
		findMissing := func(inventories []store.Inventory) (missing store.SpanSet) {
			for _, inventory := range inventories {
				missing = missing.Add(inventory[camera]...)
			}
			missing = missing.Remove(result.Readable[camera]...).Remove(archived.Spans[camera]...).Remove(c.received...)
			result.markOpen(camera, missing)
			return filter(camera, retention.RemoveExpired(missing, c.expiry), deleted, previous.ObservedAt)
		}
		missing, seenAt := findMissing(known), previous.ObservedAt
		if earlier, isKnown := previous.SeenAt[camera]; isKnown && len(slices.Clone(missing).Remove(previous.Missing[camera]...)) == 0 {
			missing, seenAt = filter(camera, missing, deleted, earlier), earlier
		}
		if len(missing) > 0 {
			result.SeenAt[camera] = seenAt
		}
		result.addMissing(camera, missing, findMissing(reported), previous, nodes)
	}
	return result
}

// listTargetDomains returns the failure domains of the nodes that can take a copy now, and of those that are expected back.
func listTargetDomains(nodes []*nodeState) (writable, expected []string) {
	for _, node := range nodes {
		if node.isPermanent() && node.sumFreeBytes() > 0 {
			writable = append(writable, node.info.FailureDomain)
		} else if node.isExpectedBack() {
			expected = append(expected, node.info.FailureDomain)
		}
	}
	return writable, expected
}

func (r *redundancy) markOpen(camera media.CameraID, spans store.SpanSet) {
	if len(spans) > 0 {
		r.openCameras[camera] = struct{}{}
	}
}

func listEstimates(nodes []*nodeState, camera media.CameraID) (estimates store.Estimates) {
	for _, node := range nodes {
		estimates = append(estimates, node.histories[camera].Estimates...)
	}
	return estimates
}

// listWitnessedNodes returns the next catalog's Nodes.
func listWitnessedNodes(previous catalog, nodes []*nodeState) (ids []mesh.NodeID) {
	for _, node := range nodes {
		if !node.isSilent() || slices.Contains(previous.Nodes, node.id()) {
			ids = append(ids, node.id())
		}
	}
	return ids
}

// addMissing divides the frames that no node can read into those that are lost and those that a disk may still hold.
func (r *redundancy) addMissing(camera media.CameraID, missing, reported store.SpanSet, previous catalog, nodes []*nodeState) {
	if len(missing)+len(reported) == 0 {
		return
	}
	unlocated, lost := reported.Add(missing...), slices.Clone(previous.Lost[camera])
	for _, node := range nodes {
		lost = lost.Add(node.catalog.Lost[camera]...)
	}
	if !slices.ContainsFunc(nodes, (*nodeState).isSilent) {
		lost = lost.Add(unlocated...)
	}
	for _, node := range nodes {
		lost = lost.Remove(node.unreadable[camera]...)
	}
	setSpans := func(inventory store.Inventory, spans store.SpanSet) {
		if len(spans) > 0 {
			inventory[camera] = spans
		}
	}
	setSpans(r.Missing, missing)
	setSpans(r.Lost, footage.IntersectSpans(missing, lost))
	setSpans(r.unlocated, unlocated.Remove(lost...))
}

func (r *redundancy) addUnarchived(spans store.SpanSet) {
	for _, span := range spans {
		if r.unarchivedBytes == 0 || span.Time.Start < r.oldestUnarchived {
			r.oldestUnarchived = span.Time.Start
		}
		r.unarchivedBytes += span.Bytes
	}
}

// addCopies counts the copies on the present nodes, and returns the frames that have too few.
func (r *redundancy) addCopies(c cameraCopies, self mesh.NodeID) (atRisk store.SpanSet) {
	var readable store.SpanSet
	for _, holder := range c.holders {
		if !holder.isPresent() {
			continue
		}
		readable = readable.Add(holder.current[c.camera]...)
		deficit := c.findDeficit(holder)
		if holder.id() == self {
			present := c
			present.expectedDomains = nil // A copy for such a domain has no target yet.
			if toCopy := c.removeExpectedCopies(present.findDeficit(holder)).Remove(c.received...); len(toCopy) > 0 {
				r.toCopy[c.camera] = toCopy
			}
		}
		if unspread := c.findUnspread(holder).Remove(deficit...); len(unspread) > 0 {
			r.markOpen(c.camera, unspread)
			if unspread = retention.RemoveExpired(unspread, c.expiry); holder.id() == self && len(unspread) > 0 {
				r.toSpread[c.camera] = unspread
			}
			r.singleDomainBytes += unspread.Bytes()
		}
		r.markOpen(c.camera, deficit)
		deficit = retention.RemoveExpired(deficit, c.expiry)
		r.underReplicatedBytes += deficit.Bytes()
		atRisk = atRisk.Add(deficit...)
	}
	r.uniqueBytes += readable.Bytes()
	if len(readable) > 0 {
		r.Readable[c.camera] = readable
	}
	return atRisk
}

func (r *redundancy) markNeededNodes(c cameraCopies, atRisk store.SpanSet) {
	blocked := c.findBlockedFrames(atRisk)
	r.isRepairBlocked = r.isRepairBlocked || len(blocked) > 0
	isAtRisk := func(span store.Span) bool { return len(atRisk.Overlapping(span.Sequences)) > 0 }
	for _, holder := range c.holders {
		if holder.isPermanent() {
			continue
		}
		if slices.ContainsFunc(slices.Concat(holder.current[c.camera], holder.unreadable[c.camera]), isAtRisk) || len(c.findUnsettled(holder)) > 0 {
			r.isNeeded[holder.id()] = true
			r.lacksTarget[holder.id()] = r.lacksTarget[holder.id()] || len(footage.IntersectSpans(blocked, holder.current[c.camera])) > 0
		}
	}
}
