package record

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// MaxProvisionalSpools is the greatest length of Record.ProvisionalSpools.
const MaxProvisionalSpools = 8

var (
	// ErrRevoked reports the use of a revoked key.
	ErrRevoked = errors.New("stream key is revoked")
	// ErrUnknownSpool reports a spool that has not used the camera's key.
	ErrUnknownSpool = errors.New("spool has not used this camera's key")
)

// Edit changes a private copy of a record and reports whether it changed anything. An Edit is
// idempotent, because it is applied again whenever the outcome of a commit is unknown. Every Edit
// that changes what an assigned record admits also replaces its Configuration, which the coordinator then ends.
type Edit func(*Record) (isChanged bool, err error)

// Revoke returns the Edit that revokes the current key at cluster time now.
func Revoke(now media.Timestamp) Edit { return RevokeAfterResume(now, 0) }

// RevokeAfterResume is Revoke with an order that survives a rollback. resumeRevision is the result of control.FindLastResume.
func RevokeAfterResume(now media.Timestamp, resumeRevision control.Revision) Edit {
	return func(r *Record) (bool, error) {
		if r.HasCurrentRevocation(resumeRevision) {
			return false, nil
		}
		r.KeyRevision = max(r.Revision, resumeRevision)
		if !r.Revoked {
			r.clearMembers()
		}
		r.addRevocation(now)
		return true, nil
	}
}

// HasCurrentRevocation reports whether the key was revoked after the last restore and after resumeRevision. Otherwise a disk
// that has not returned since a restore or rollback may have a later key, which a repeated revocation must override.
func (r *Record) HasCurrentRevocation(resumeRevision control.Revision) bool {
	return r.Revoked && r.KeyRevision >= resumeRevision && !r.Revision.HasLaterLineageThan(r.KeyRevision)
}

// RotateKey returns the Edit that replaces the key at cluster time now.
func RotateKey(now media.Timestamp, publicKey wire.PublicKey) Edit {
	return func(r *Record) (bool, error) {
		if r.PublicKey == publicKey {
			if r.Revoked {
				return false, fmt.Errorf("rotate key of camera %d: %w", r.Camera, ErrRevoked)
			}
			return false, nil
		}
		now := max(now, 1+slices.Max(append(r.listRevocationTimes(), r.RotatedAt)))
		if r.Revoked {
			r.addWithheld(media.TimeRange{Start: r.RevokedAt, End: now})
		}
		r.PublicKey, r.Revoked, r.RevokedAt, r.RevokedAgainAt, r.RotatedAt = publicKey, false, 0, nil, now
		r.KeyGeneration++
		r.KeyRevision = r.Revision
		r.SharedKeyRotatedAt = min(r.GetSharedKeyEnd(), now)
		r.FormerSpool = cmp.Or(r.EnrolledSpool, r.FormerSpool)
		r.EnrolledSpool, r.ProvisionalSpools, r.HasReplacedSpool, r.Delegation = 0, nil, false, nil
		r.clearMembers()
		return true, nil
	}
}

// ApproveSpool returns the Edit that enrolls a provisional spool instead of the enrolled one.
func ApproveSpool(spool media.SpoolID) Edit {
	return func(r *Record) (bool, error) {
		if spool != 0 && r.EnrolledSpool == spool {
			return false, nil
		}
		index := slices.Index(r.ProvisionalSpools, spool)
		if index < 0 {
			return false, fmt.Errorf("approve spool %d of camera %d: %w", spool, r.Camera, ErrUnknownSpool)
		}
		r.EnrolledSpool, r.ProvisionalSpools = spool, slices.Delete(r.ProvisionalSpools, index, index+1)
		r.ApprovalRevision, r.HasReplacedSpool = r.Revision, true
		r.Renew()
		return true, nil
	}
}

// ApproveWithheld is the Edit that lets the camera upload all withheld footage.
func ApproveWithheld(r *Record) (bool, error) {
	if len(r.Withheld) == 0 {
		return false, nil
	}
	r.Approved, r.Withheld = append(r.Approved, r.Withheld...), nil
	r.Renew()
	return true, nil
}

// KnowsSpool reports whether spool is enrolled or provisional.
func (r *Record) KnowsSpool(spool media.SpoolID) bool {
	return r.EnrolledSpool == spool || slices.Contains(r.ProvisionalSpools, spool)
}

// GetSharedKeyEnd returns the time before which several devices may have captured with a valid key.
func (r *Record) GetSharedKeyEnd() media.Timestamp {
	if len(r.ProvisionalSpools) > 0 || r.HasReplacedSpool {
		return math.MaxInt64
	}
	return r.SharedKeyRotatedAt
}

// AddSpool enrolls spool if it is the first to use the key, and lists it as provisional otherwise.
func (r *Record) AddSpool(spool media.SpoolID) {
	switch {
	case r.KnowsSpool(spool):
	case r.EnrolledSpool == 0:
		if r.FormerSpool != 0 && r.FormerSpool != spool { // This device's backlog says nothing about the former one's frames.
			r.SharedKeyRotatedAt = r.RotatedAt
		}
		r.EnrolledSpool, r.FormerSpool = spool, 0
	default:
		r.ProvisionalSpools = append(r.ProvisionalSpools, spool)
		r.ProvisionalSpools = r.ProvisionalSpools[max(0, len(r.ProvisionalSpools)-MaxProvisionalSpools):]
	}
}

func (r *Record) listRevocationTimes() []media.Timestamp {
	if !r.Revoked {
		return nil
	}
	return append(slices.Clone(r.RevokedAgainAt), r.RevokedAt)
}

func (r *Record) addRevocation(at media.Timestamp) {
	times := slices.Compact(slices.Sorted(slices.Values(append(r.listRevocationTimes(), at))))
	r.Revoked, r.RevokedAt, r.RevokedAgainAt = true, times[0], append([]media.Timestamp(nil), times[1:]...)
}

// clearMembers starts an epoch that no process serves.
func (r *Record) clearMembers() { r.Configuration = Configuration{Epoch: r.GetEndEpoch()} }

// Renew replaces the configuration by one with the same roles and the next reservation.
func (r *Record) Renew() { r.Epoch, r.EpochIndex = r.GetEndEpoch(), 0 }

// addWithheld appends a range. Past the limit of a Welcome it merges the two oldest, which withholds
// more and never less.
func (r *Record) addWithheld(withheld media.TimeRange) {
	r.Withheld = append(r.Withheld, withheld)
	if len(r.Withheld) > wire.MaxRanges {
		first, second := r.Withheld[0], r.Withheld[1]
		r.Withheld[1] = media.TimeRange{Start: min(first.Start, second.Start), End: max(first.End, second.End)}
		r.Withheld = r.Withheld[1:]
	}
}
