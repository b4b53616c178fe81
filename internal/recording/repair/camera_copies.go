package repair

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// cameraCopies is the input of the comparison for one camera.
type cameraCopies struct {
	camera  media.CameraID
	holders []*nodeState
	expiry  store.Expiry
	// replaced are the frames that need no copy because they are archived, or have two in another subcluster. received have at least one there.
	replaced, received store.SpanSet
	// writableDomains are the failure domains that can take a copy, and expectedDomains those of the nodes that are expected back.
	writableDomains, expectedDomains []string
	hasSeveralDomains                bool
}

// removeUnverified returns archived without the frames whose object a holder that is out of service could not verify.
func (c cameraCopies) removeUnverified(archived store.SpanSet) store.SpanSet {
	for _, holder := range c.holders {
		if unverified := holder.verification.Unverified[c.camera]; len(unverified) > 0 {
			archived = slices.Clone(archived).Remove(unverified...)
		}
	}
	return archived
}

// findBlockedFrames returns the frames of atRisk to which repair cannot give two copies.
func (c cameraCopies) findBlockedFrames(atRisk store.SpanSet) store.SpanSet {
	if len(c.writableDomains) >= 2 {
		return nil
	}
	blocked := slices.Clone(atRisk)
	for _, other := range c.holders {
		if len(c.writableDomains) == 1 && other.isPermanent() && other.sumFreeBytes() == 0 {
			blocked = blocked.Remove(other.current[c.camera]...)
		}
	}
	return blocked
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
// lowest ID. A frame that a drain would leave in one failure domain also lacks a copy. Each frame has one
// responsible node, so repair needs no coordination.
func (c cameraCopies) findDeficit(holder *nodeState) store.SpanSet {
	deficit := c.findSettled(holder).Remove(c.replaced...).Remove(holder.expired[c.camera]...)
	for _, other := range c.holders {
		switch {
		case other == holder || !other.isPresent():
		case holder.isPermanent() && other.isPermanent() && holder.info.FailureDomain == other.info.FailureDomain && holder.id() < other.id():
			deficit = deficit.Remove(c.removeDrained(other.current[c.camera], holder.info.FailureDomain)...)
		case holder.isPermanent() && other.isPermanent():
			deficit = deficit.Remove(other.current[c.camera]...)
		case !holder.isPermanent() && (other.isPermanent() || other.id() < holder.id()):
			deficit = deficit.Remove(c.findSettled(other)...)
		}
	}
	return deficit
}

// findUnspread returns the settled frames that are on several nodes of holder's domain, of which it has the lowest ID, and in no other.
func (c cameraCopies) findUnspread(holder *nodeState) (unspread store.SpanSet) {
	isNeighbor := func(other *nodeState) bool {
		return other != holder && other.isPermanent() && other.info.GetDomain() == holder.info.GetDomain()
	}
	if !c.hasSeveralDomains || !holder.isPermanent() || !slices.ContainsFunc(c.holders, isNeighbor) {
		return nil
	}
	for _, other := range c.holders {
		if isNeighbor(other) {
			unspread = unspread.Add(footage.IntersectSpans(c.findSettled(holder), other.current[c.camera])...)
		}
	}
	for _, other := range c.holders {
		if isNeighbor(other) && other.id() < holder.id() || (other.isPermanent() || other.isExpectedBack()) && other.info.GetDomain() != holder.info.GetDomain() {
			unspread = unspread.Remove(other.current[c.camera]...)
		}
	}
	return unspread.Remove(c.replaced...).Remove(holder.expired[c.camera]...)
}

// removeDrained returns spans without the frames that a draining node has outside domain, if another domain can take them.
func (c cameraCopies) removeDrained(spans store.SpanSet, domain string) store.SpanSet {
	for _, holder := range c.holders {
		if !holder.info.IsServing() && holder.info.FailureDomain != domain &&
			slices.ContainsFunc(slices.Concat(c.writableDomains, c.expectedDomains), func(other string) bool { return other != domain }) {
			spans = slices.Clone(spans).Remove(holder.current[c.camera]...)
		}
	}
	return spans
}

// removeExpectedCopies removes from deficit the frames of nodes that are absent and still expected
// back, including whatever followed their last span of each series after their last inventory.
func (c cameraCopies) removeExpectedCopies(deficit store.SpanSet) store.SpanSet {
	for _, holder := range c.holders {
		for series := range media.Series(media.SeriesCount) {
			if spans := holder.current[c.camera].Overlapping(series.Sequences()); holder.isExpectedBack() && len(spans) > 0 {
				continuation := spans[len(spans)-1]
				continuation.Sequences.End = series.Sequences().End
				deficit = deficit.Remove(spans...).Remove(continuation)
			}
		}
	}
	return deficit
}
