package recording

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// redundancy is the result of comparing the inventories of all nodes. Its cost is proportional to the
// number of spans, which does not grow while a camera records without interruption.
type redundancy struct {
	// uniqueBytes counts every readable frame once.
	uniqueBytes, underReplicatedBytes, unavailableBytes int64
	// unavailable holds the frames that some node once had and no present node has.
	unavailable store.Inventory
	// toCopy holds the frames that this node must send to another, unless they have expired.
	toCopy store.Inventory
	// isNeeded is set for the nodes that hold a frame without two copies on other nodes. It is computed
	// for draining and absent nodes only.
	isNeeded map[mesh.NodeID]bool
}

// compareInventories finds the frames with fewer than two copies. nodes are sorted by ID, and
// unavailable is that of the previous comparison.
func compareInventories(nodes []*nodeState, self mesh.NodeID, unavailable store.Inventory, policy store.Policy) redundancy {
	holdersByCamera := map[media.CameraID][]*nodeState{}
	for camera := range unavailable {
		holdersByCamera[camera] = nil
	}
	for _, node := range nodes {
		for camera := range node.current {
			holdersByCamera[camera] = append(holdersByCamera[camera], node)
		}
		for camera := range node.previous {
			if node.current[camera] == nil {
				holdersByCamera[camera] = append(holdersByCamera[camera], node)
			}
		}
	}
	result := redundancy{unavailable: store.Inventory{}, toCopy: store.Inventory{}, isNeeded: map[mesh.NodeID]bool{}}
	for camera, holders := range holdersByCamera {
		expiry := policy(camera)
		for _, holder := range holders {
			expiry.Estimates = append(expiry.Estimates, holder.estimates[camera]...)
		}
		result.addCamera(cameraCopies{camera, holders, expiry}, self, unavailable[camera])
	}
	return result
}

// cameraCopies is the input of the comparison for one camera.
type cameraCopies struct {
	camera  media.CameraID
	holders []*nodeState
	expiry  store.Expiry
}

func (r *redundancy) addCamera(c cameraCopies, self mesh.NodeID, previouslyUnavailable store.SpanSet) {
	var readable, atRisk store.SpanSet
	known := slices.Clone(previouslyUnavailable)
	for _, holder := range c.holders {
		known = known.Add(holder.previous[c.camera]...)
		if !holder.isPresent {
			continue
		}
		readable = readable.Add(holder.current[c.camera]...)
		deficit := c.findDeficit(holder)
		if holder.id() == self {
			if toCopy := c.removeExpectedCopies(slices.Clone(deficit)); len(toCopy) > 0 {
				r.toCopy[c.camera] = toCopy
			}
		}
		deficit = removeExpired(deficit, c.expiry)
		r.underReplicatedBytes += deficit.Bytes()
		atRisk = atRisk.Add(deficit...)
	}
	r.uniqueBytes += readable.Bytes()
	if unavailable := removeExpired(known.Remove(readable...), c.expiry); len(unavailable) > 0 {
		r.unavailable[c.camera] = unavailable
		r.unavailableBytes += unavailable.Bytes()
		atRisk = atRisk.Add(unavailable...)
	}
	isAtRisk := func(span store.Span) bool { return len(atRisk.Overlapping(span.Sequences)) > 0 }
	for _, holder := range c.holders {
		if !holder.isPermanent() && (slices.ContainsFunc(holder.current[c.camera], isAtRisk) || len(c.findUnsettled(holder)) > 0) {
			r.isNeeded[holder.id()] = true
		}
	}
}

// findUnsettled returns the frames that holder has gained since its previous inventory. Their second
// copy may have been written after the other node's inventory was taken.
func (c cameraCopies) findUnsettled(holder *nodeState) store.SpanSet {
	return slices.Clone(holder.current[c.camera]).Remove(holder.previous[c.camera]...)
}

func (c cameraCopies) findSettled(holder *nodeState) store.SpanSet {
	return slices.Clone(holder.current[c.camera]).Remove(c.findUnsettled(holder)...)
}

// findDeficit returns the settled frames that holder is responsible for copying: those of which it has
// the only permanent copy and, if there is none, those of which it is the draining holder with the
// lowest ID. Each frame has one responsible node, so repair needs no coordination.
func (c cameraCopies) findDeficit(holder *nodeState) store.SpanSet {
	deficit := c.findSettled(holder)
	for _, other := range c.holders {
		switch {
		case other == holder || !other.isPresent:
		case holder.isPermanent() && other.isPermanent():
			deficit = deficit.Remove(other.current[c.camera]...)
		case !holder.isPermanent() && (other.isPermanent() || other.id() < holder.id()):
			deficit = deficit.Remove(c.findSettled(other)...)
		}
	}
	return deficit
}

// removeExpectedCopies removes from deficit the frames of nodes that are absent and still expected
// back, including whatever followed their last span of each series after their last inventory.
func (c cameraCopies) removeExpectedCopies(deficit store.SpanSet) store.SpanSet {
	for _, holder := range c.holders {
		for series := range media.Series(media.SeriesCount) {
			if spans := holder.current[c.camera].Overlapping(series.Sequences()); holder.isExpectedBack && len(spans) > 0 {
				continuation := spans[len(spans)-1]
				continuation.Sequences.End = series.Sequences().End
				deficit = deficit.Remove(spans...).Remove(continuation)
			}
		}
	}
	return deficit
}
