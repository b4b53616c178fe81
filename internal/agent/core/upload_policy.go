package core

import (
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	uploadReviewInterval = time.Second
	// diskDistrustDuration is how long after its latest fault a disk counts as failing.
	diskDistrustDuration = 10 * time.Minute
	// An upload for a half-full spool goes on until the backlog is below resumeBacklogRatio of the space that is left.
	resumeBacklogRatio = 0.8
	// Overdue footage is looked for at 1/ageCheckDivisor of UploadWithin, and at least every maxAgeCheckInterval.
	ageCheckDivisor     = 60
	maxAgeCheckInterval = time.Minute
)

// uploadState turns the owner's directive and the spool's state into the sender's rules.
type uploadState struct {
	directiveChecksum uint32
	nextReviewAt      media.Instant
	// override is the reason, other than wire.OverrideAge, for which no footage is deferred, or zero.
	override        wire.OverrideReason
	diskTrustedAt   media.Instant
	isSpoolHalfFull bool

	// overdue is the latest search for footage that is older than UploadWithin, or nil.
	overdue          *spool.Search
	isOverdueMarked  bool
	hasOverdueFrames bool
	nextAgeCheckAt   media.Instant
}

func (c *Core) getUploadPolicy() wire.UploadPolicy {
	return wire.UploadPolicy(c.spool.Metadata().UploadPolicy)
}

// applyDirective also sends a status, which confirms it.
func (c *Core) applyDirective(now media.Instant, directive *wire.UploadDirective) {
	if metadata := c.spool.Metadata(); directive.Policy != c.getUploadPolicy() {
		metadata.UploadPolicy, c.upload.nextAgeCheckAt = spool.UploadPolicy(directive.Policy), now
		c.spool.SetMetadata(metadata)
	}
	c.upload.directiveChecksum = directive.Checksum
	c.requests.directed = directive.Requests[:min(len(directive.Requests), wire.MaxRequests)]
	c.listRequests()
	c.reviewUploads(now)
	c.requestStatus(now)
}

// advanceUploads runs before the sender is polled. It adds nothing to Core.Deadline, since frames and statuses cause polls.
func (c *Core) advanceUploads(now media.Instant) {
	if now >= c.upload.nextReviewAt || c.upload.override < wire.OverrideDiskFailing && c.spool.IsStalled() {
		c.reviewUploads(now)
	}
	c.advanceRequests(now)
	if u := &c.upload; u.overdue != nil && !u.isOverdueMarked && !c.requests.isSearching && !c.spool.AdvanceSearch(u.overdue) {
		var due []media.SequenceRange
		for _, sequences := range c.spool.AppendSequences(nil, u.overdue) { // They include future frames if the source has stopped.
			due = append(due, c.spool.Sendable().Intersect(sequences)...)
		}
		u.isOverdueMarked, u.hasOverdueFrames = true, len(due) > 0
		c.sender.MarkFramesDue(now, due)
	}
}

func (c *Core) reviewUploads(now media.Instant) {
	u, policy := &c.upload, c.getUploadPolicy()
	u.nextReviewAt = now.Add(uploadReviewInterval)
	previous := u.override
	if u.override = c.findOverride(now); u.override == wire.OverrideDiskFailing && previous != u.override {
		// Backfill in order would wait for the disk before it reached the frames that only memory holds.
		c.requests.unsynced = c.spool.ListUnsyncedSequences()
	}
	c.sender.SetUploadRules(now, bond.UploadRules{
		IsOnDemand: policy.IsOnDemand, ExhaustedPaths: c.updateModemBudgets(now), IsSuspended: u.override != 0,
	})
	c.requests.needsUpdate = true

	switch {
	case c.sender.GetDeferralReason() == 0 || policy.UploadWithin <= 0 || c.session == nil:
		u.overdue, u.hasOverdueFrames = nil, false
	case u.overdue == nil || u.isOverdueMarked && now >= u.nextAgeCheckAt:
		u.nextAgeCheckAt = now.Add(min(policy.UploadWithin/ageCheckDivisor, maxAgeCheckInterval))
		u.overdue, u.isOverdueMarked = c.spool.NewSearch(media.TimeRange{End: c.clock.getClusterTime(now).Add(-policy.UploadWithin)}), false
	}
}

// findOverride returns why no footage may be deferred, or zero.
func (c *Core) findOverride(now media.Instant) wire.OverrideReason {
	u, backlog := &c.upload, c.spool.Status()
	sharedBytes, freeBytes := c.spool.SumSharedUsage()
	c.sender.SetSpoolUsage(now, sharedBytes, freeBytes)
	ratio := 1.0
	if u.isSpoolHalfFull {
		ratio = resumeBacklogRatio
	}
	u.isSpoolHalfFull = backlog.Full || float64(sharedBytes) >= ratio*float64(freeBytes) ||
		float64(backlog.PendingBytes) >= ratio*float64(backlog.LimitBytes-backlog.DiskBytes)
	if !backlog.Full && (backlog.DiskError != nil || c.spool.IsStalled()) {
		u.diskTrustedAt = now.Add(diskDistrustDuration)
	}
	switch {
	case c.config.IsUploadOnly:
		return wire.OverrideUploadOnly
	case now < u.diskTrustedAt:
		return wire.OverrideDiskFailing
	case u.isSpoolHalfFull:
		return wire.OverrideSpoolHalfFull
	default:
		return 0
	}
}

func (c *Core) buildUploadStatus(uplink bond.UplinkStats) *wire.UploadStatus {
	status := &wire.UploadStatus{
		DirectiveChecksum: c.upload.directiveChecksum,
		Deferral:          c.sender.GetDeferralReason(),
		IsIdle:            c.sender.IsIdle(),
		Requests:          c.listRequestProgress(),
		RequestKbps:       uint32(uplink.RequestRate / 1000),
		Budgets:           c.listModemBudgets(),
	}
	if status.Deferral != 0 {
		if status.Override = c.upload.override; status.Override == 0 && c.upload.hasOverdueFrames {
			status.Override = wire.OverrideAge
		}
	}
	return status
}
