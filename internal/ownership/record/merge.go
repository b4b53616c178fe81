package record

import (
	"cmp"
	"math"
	"reflect"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// Merge is the control.MergeFunc of records. The later key and approved spool apply, with the revocations and approvals of both
// histories, and the epoch only rises. Of a quarantined history only the revocations count.
var Merge = schema.NewMergeFunc(func(m *control.Merge[Record]) {
	present, other := m.Current, m.Other
	if other == nil || present == nil && m.IsQuarantined && !other.Revoked {
		return
	}
	other.skipEpochs(0)
	if other.Unsealed = nil; present == nil {
		m.Current = other
		return
	}
	merged, retired := present.Clone(), other
	if !m.IsQuarantined {
		if other.PublicKey != present.PublicKey && other.hasLaterKeyThan(present) {
			merged, retired = other.Clone(), present
		}
		merged.inheritApprovals(retired, m.IsEarlier)
		merged.inheritSharedKeyEnd(retired)
	}
	merged.inheritRevocations(retired)
	merged.Configuration, merged.Previous, merged.Unsealed, merged.Subclusters = present.Configuration, present.Previous, present.Unsealed, present.Subclusters
	// A copy may lack the last epochs of its cluster. Half of the margin covers those, and the other half lets the
	// copies of one cluster return without each ending the epoch. A quarantined cluster has stored no frame.
	if !reflect.DeepEqual(merged, present) || present.Epoch+restoreEpochMargin/2 < other.Epoch && !m.IsQuarantined {
		merged.skipToEpoch(other.Epoch)
	}
	merged.addFootageSubclusters(other.ListFootageSubclusters())
	m.Current = merged
})

// hasLaterKeyThan prefers the key in use if neither was rotated. Rolled-back voters have then given one ID to two cameras.
func (r *Record) hasLaterKeyThan(other *Record) bool {
	return cmp.Or(cmp.Compare(r.RotatedAt, other.RotatedAt), cmp.Compare(r.RenewedAt, other.RenewedAt), cmp.Compare(r.KeyGeneration, other.KeyGeneration),
		cmp.Compare(min(r.EnrolledSpool, 1), min(other.EnrolledSpool, 1))) > 0
}

func containsRange(ranges []media.TimeRange, inner media.TimeRange) bool {
	return slices.ContainsFunc(ranges, func(outer media.TimeRange) bool { return outer.Start <= inner.Start && inner.End <= outer.End })
}

func (r *Record) isApproved(times media.TimeRange) bool {
	return times.End <= r.ApprovedUntil || containsRange(r.Approved, times)
}

// inheritApprovals adds the withheld and approved ranges of other and, for the same key, its later approval of a spool.
func (r *Record) inheritApprovals(other *Record, isOtherEarlier bool) {
	r.ApprovedUntil = max(r.ApprovedUntil, other.ApprovedUntil)
	for _, approved := range other.Approved {
		if !r.isApproved(approved) {
			r.Approved = append(r.Approved, approved)
		}
	}
	for _, withheld := range other.Withheld {
		if !r.isApproved(withheld) && !containsRange(r.Withheld, withheld) {
			r.addWithheld(withheld)
		}
	}
	r.Withheld = slices.DeleteFunc(r.Withheld, r.isApproved)
	switch order := cmp.Compare(other.ApprovalRevision, r.ApprovalRevision); {
	case other.PublicKey != r.PublicKey || other.EnrolledSpool == 0 || other.EnrolledSpool == r.EnrolledSpool:
	case r.Delegation != nil: // The enrolled spool is always that of the holder.
		r.HasReplacedSpool = true
	case order > 0 || r.EnrolledSpool == 0 || order == 0 && isOtherEarlier: // The first spool to use a key is enrolled.
		r.HasReplacedSpool = r.HasReplacedSpool || r.EnrolledSpool != 0
		r.EnrolledSpool, r.ProvisionalSpools, r.ApprovalRevision = other.EnrolledSpool, other.ProvisionalSpools, other.ApprovalRevision
	}
}

// inheritRevocations applies each revocation of other that r has not ended. One that preceded the key of r withholds the footage
// up to that key, and any other revokes it.
func (r *Record) inheritRevocations(other *Record) {
	times := other.listRevocationTimes()
	for _, ended := range slices.Concat(other.Withheld, other.Approved) {
		times = append(times, ended.Start)
	}
	// A key that RenewKey has derived from the revoked one is the same device's.
	if other.Revoked && (other.PublicKey == r.PublicKey || r.RotatedAt == other.RotatedAt && r.RenewedAt != other.RenewedAt) {
		r.addRevocation(other.RevokedAt)
	}
	for _, at := range times {
		switch instant := (media.TimeRange{Start: at, End: at + 1}); {
		case at == 0 || r.isApproved(instant) || containsRange(r.Withheld, instant):
		case at < r.RotatedAt:
			r.addWithheld(media.TimeRange{Start: at, End: r.RotatedAt})
		default:
			r.addRevocation(at)
		}
	}
}

// skipToEpoch ends the epoch outside a coordinator. Nobody has sealed it, so the coordinators must.
func (r *Record) skipToEpoch(minEpoch media.Epoch) {
	r.Previous, r.Unsealed = nil, append(r.Unsealed, r.ListRunningConfigurations()...)
	r.clearMembers()
	r.Epoch = max(r.Epoch, minEpoch)
}

// inheritSharedKeyEnd makes r account for the spools of other, which the merge may have dropped.
func (r *Record) inheritSharedKeyEnd(other *Record) {
	end := other.GetSharedKeyEnd()
	if replacedAt := max(r.RotatedAt, r.RenewedAt); other.PublicKey != r.PublicKey && replacedAt != 0 {
		end = min(end, replacedAt)
	}
	switch {
	case end <= r.GetSharedKeyEnd():
	case end == math.MaxInt64:
		r.HasReplacedSpool = true
	default:
		r.SharedKeyRotatedAt = end
	}
}
