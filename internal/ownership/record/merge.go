package record

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// MergeSurviving returns the value of a record that changed after a restored state was saved. The later
// key, the later approved spool and any revocation win, and the epoch only rises. isConflict means that
// current has changed since the restore, if only by getting an owner.
func MergeSurviving(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	if !isConflict {
		return mergeRecords(current, surviving, func(_, earlier *Record) *Record { return earlier.Clone() })
	}
	return mergeRecords(current, surviving, resolveConflict)
}

// MergeAbandoned returns the value of a record that an abandoned restore has changed. The current key and approvals stay, and
// only a revocation and the epoch are merged. The revisions of that restore are dropped, because they may exceed later ones.
func MergeAbandoned(current, abandoned control.Entry) ([]byte, error) {
	if !current.Exists() {
		added, err := Decode(abandoned)
		if err != nil {
			return nil, err
		}
		added.KeyRevision, added.ApprovalRevision = min(added.KeyRevision, 1), min(added.ApprovalRevision, 1)
		abandoned.Value = NewSwapOp(added).Value
	}
	return mergeRecords(current, abandoned, func(present, other *Record) *Record {
		merged, hasSameKey := present.Clone(), other.PublicKey == present.PublicKey
		isRevoked, revokedAt := other.Revoked, other.RevokedAt
		// A revocation that a rotation has ended remains as a withheld range.
		if index := slices.IndexFunc(other.Withheld, func(withheld media.TimeRange) bool {
			return withheld.Start > present.RotatedAt && !slices.Contains(present.Withheld, withheld)
		}); index >= 0 && !hasSameKey {
			isRevoked, revokedAt = true, other.Withheld[index].Start
		}
		if isRevoked && !present.Revoked && (hasSameKey || other.KeyGeneration > present.KeyGeneration) {
			merged.Revoked, merged.RevokedAt, merged.KeyRevision = true, revokedAt, present.Revision
		}
		if hasSameKey && present.EnrolledSpool == 0 {
			merged.EnrolledSpool, merged.ProvisionalSpools = other.EnrolledSpool, other.ProvisionalSpools
		}
		return merged
	})
}

// AdoptLostEdits is the control.RollbackMergeFunc of records. The later rotation and approval win, and a revocation after the
// rollback revokes whichever key results. A rotation or revocation after the restore makes it an ordinary conflict.
func AdoptLostEdits(laterEntry, lostEntry control.Entry, rollbackRevision control.Revision) ([]byte, error) {
	later, laterErr := Decode(laterEntry)
	lost, err := Decode(lostEntry)
	if err := cmp.Or(laterErr, err); err != nil {
		return nil, err
	}
	lost.ApprovalRevision = control.ClampLostRevision(lost.ApprovalRevision, rollbackRevision)
	merged := later.Clone()
	switch {
	case lost.KeyRevision.HasLaterLineageThan(rollbackRevision):
		later.Revision = rollbackRevision // resolveConflict compares it with lost.KeyRevision.
		// A lost rotation has ended the snapshot's revocation, so its repetition after the rollback is a later one.
		if index := slices.IndexFunc(lost.Withheld, func(withheld media.TimeRange) bool {
			return withheld.Start == later.RevokedAt && withheld.End < lost.RotatedAt
		}); index >= 0 && later.Revoked && later.KeyRevision > rollbackRevision {
			later.RevokedAt = lost.Withheld[index].End
		}
		merged = resolveConflict(lost, later)
	case lost.RotatedAt > later.RotatedAt || lost.PublicKey == later.PublicKey && lost.ApprovalRevision > later.ApprovalRevision:
		merged = lost.Clone()
		if later.Revoked && !lost.Revoked && (later.RevokedAt > lost.RotatedAt || later.KeyRevision > rollbackRevision) {
			merged.Revoked, merged.RevokedAt = true, max(later.RevokedAt, lost.RotatedAt) // A repeated revocation has no time of its own.
		}
		merged.inheritFootageApproval(later)
	default:
		merged.inheritFootageApproval(lost)
		merged.inheritRevokedTime(lost)
	}
	merged.inheritSharedKeyEnd(later)
	merged.addFootageSubclusters(slices.Concat(later.ListFootageSubclusters(), lost.ListFootageSubclusters()))
	merged.HasUnknownFootage = later.HasUnknownFootage || lost.HasUnknownFootage
	if !merged.IsSameAs(later.Configuration) && merged.Epoch < later.GetEndEpoch() {
		merged.Renew()
		merged.Epoch = max(merged.Epoch, later.GetEndEpoch())
	}
	return NewSwapOp(merged).Value, nil
}

// inheritFootageApproval removes the withheld ranges that only other has approved, and adds those that neither has. The key of
// other must not be newer than that of r, or its approval would cover ranges that it never had.
func (r *Record) inheritFootageApproval(other *Record) {
	if other.ApprovedUntil > r.ApprovedUntil {
		r.ApprovedUntil = other.ApprovedUntil
		r.Withheld = slices.DeleteFunc(r.Withheld, func(withheld media.TimeRange) bool { return withheld.End <= other.ApprovedUntil })
	}
	for _, withheld := range other.Withheld {
		if withheld.End > r.ApprovedUntil && !slices.Contains(r.Withheld, withheld) {
			r.addWithheld(withheld)
		}
	}
}

// inheritRevokedTime withholds the time from the revocation of other to the rotation of r, unless r withholds or has approved its start.
// If both have revoked one key, the earlier time applies.
func (r *Record) inheritRevokedTime(other *Record) {
	if other.Revoked && r.Revoked && other.PublicKey == r.PublicKey {
		r.RevokedAt = min(r.RevokedAt, other.RevokedAt)
	}
	containsRevocation := func(withheld media.TimeRange) bool {
		return withheld.Start <= other.RevokedAt && other.RevokedAt < withheld.End
	}
	if other.Revoked && r.ApprovedUntil <= other.RevokedAt && other.RevokedAt < r.RotatedAt && !slices.ContainsFunc(r.Withheld, containsRevocation) {
		r.addWithheld(media.TimeRange{Start: other.RevokedAt, End: r.RotatedAt})
	}
}

// mergeRecords takes the operators' edits from mergeEdits, and an epoch above those of both entries.
func mergeRecords(current, surviving control.Entry, mergeEdits func(present, earlier *Record) *Record) ([]byte, error) {
	if !surviving.Exists() {
		return current.Value, nil
	}
	advanced, err := AdvanceForRestore(surviving, 0)
	if err != nil || !current.Exists() {
		return advanced.Value, err
	}
	present, presentErr := Decode(current)
	earlier, err := Decode(advanced)
	if err := cmp.Or(presentErr, err); err != nil {
		return nil, err
	}
	merged := mergeEdits(present, earlier)
	// Two first keys belong to two cameras that rolled-back voters have given one ID. The one in use stays.
	if earlier.KeyGeneration == 1 && present.KeyGeneration == 1 && earlier.PublicKey != present.PublicKey &&
		earlier.EnrolledSpool != 0 && present.EnrolledSpool == 0 {
		merged = earlier.Clone()
	}
	merged.inheritSharedKeyEnd(present)
	merged.inheritSharedKeyEnd(earlier)
	merged.Configuration, merged.Previous, merged.Unsealed, merged.Revision = present.Configuration, present.Previous, present.Unsealed, present.Revision
	merged.Subclusters = present.Subclusters
	// A copy may lack the last epochs of its cluster. Half of the margin covers those, and the other half lets the
	// copies of one cluster return without each ending the epoch.
	if !reflect.DeepEqual(merged, present) || present.Epoch+restoreEpochMargin/2 < earlier.Epoch {
		merged.skipToEpoch(earlier.Epoch)
	}
	if merged.addFootageSubclusters(earlier.ListFootageSubclusters()); reflect.DeepEqual(merged, present) {
		return current.Value, nil
	}
	return NewSwapOp(merged).Value, nil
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
	if other.PublicKey != r.PublicKey && r.RotatedAt != 0 {
		end = min(end, r.RotatedAt)
	}
	switch {
	case end <= r.GetSharedKeyEnd():
	case end == math.MaxInt64:
		r.HasReplacedSpool = true
	default:
		r.SharedKeyRotatedAt = end
	}
}

// resolveConflict returns a record with the operators' edits of both.
func resolveConflict(present, earlier *Record) *Record {
	// A revocation by an earlier release has no KeyRevision.
	isKeyChangedSince := present.KeyRevision > earlier.Revision || present.Revoked && present.KeyRevision == 0
	if earlier.KeyGeneration > present.KeyGeneration && !isKeyChangedSince {
		return earlier.Clone()
	}
	merged := present.Clone()
	if earlier.PublicKey != present.PublicKey {
		for _, withheld := range earlier.Withheld {
			if !slices.Contains(merged.Withheld, withheld) {
				merged.addWithheld(withheld)
			}
		}
		startsAtRevocation := func(withheld media.TimeRange) bool { return withheld.Start == earlier.RevokedAt }
		if earlier.Revoked && !slices.ContainsFunc(merged.Withheld, startsAtRevocation) {
			end := present.RotatedAt
			if end <= earlier.RevokedAt { // The end of the revocation is unknown, so the range extends to the merge.
				end = max(media.NewTimestamp(time.Now()), earlier.RevokedAt)
			}
			merged.addWithheld(media.TimeRange{Start: earlier.RevokedAt, End: end})
		}
		return merged
	}
	if earlier.Revoked {
		merged.Revoked, merged.RevokedAt, merged.KeyRevision = true, earlier.RevokedAt, max(present.KeyRevision, earlier.KeyRevision)
		if present.Revoked {
			merged.RevokedAt = min(present.RevokedAt, earlier.RevokedAt)
		}
	}
	hasOtherSpool := earlier.EnrolledSpool != 0 && earlier.EnrolledSpool != present.EnrolledSpool
	if hasOtherSpool && present.Delegation != nil { // The enrolled spool is always that of the holder.
		merged.HasReplacedSpool = true
	} else if hasOtherSpool && present.ApprovalRevision <= earlier.ApprovalRevision {
		merged.EnrolledSpool, merged.ProvisionalSpools = earlier.EnrolledSpool, earlier.ProvisionalSpools
		merged.ApprovalRevision = earlier.ApprovalRevision
	}
	return merged
}
