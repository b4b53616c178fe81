// Package record defines a camera's ownership record, its stored form and the edits that operators
// make to it.
//
// It does no I/O and starts no goroutine. A Record is immutable once it has been shared: edit a Clone.
package record

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Record holds everything that fencing needs to know about one camera. It changes only by
// compare-and-swap on Revision.
type Record struct {
	// Camera and Revision come from the entry's key and metadata, so the stored value omits them.
	Camera   media.CameraID   `json:"-" cbor:"camera"`
	Revision control.Revision `json:"-" cbor:"revision"`
	// Configuration is at the highest epoch that is known to have been promised. A process advances its own copy of the
	// record within the reservation, with no change of Revision.
	Configuration
	// IsEpochAhead is set on such a copy, whose Epoch is above the stored one.
	IsEpochAhead bool `json:"-" cbor:"ahead,omitempty"`
	// Previous lists the earlier configurations that are not known to have ended. An owner serves only when it knows that they have.
	Previous ConfigurationList `json:"previous,omitempty"`
	// Unsealed lists the earlier configurations for which owners do not wait, because too many of their members were unreachable.
	// Each may still be running.
	Unsealed []Configuration `json:"unsealed_epochs,omitempty"`
	Subclusters

	PublicKey     wire.PublicKey `json:"public_key"`
	KeyGeneration uint32         `json:"key_generation"`
	// Revoked refuses PublicKey. The revocation is pending while HasUnendedConfigurations reports true.
	Revoked   bool            `json:"revoked,omitempty"`
	RevokedAt media.Timestamp `json:"revoked_at,omitzero"`
	// RevokedAgainAt has the times at which the revocation was repeated, in order. Each also applies to a key that a restore has yet to merge.
	RevokedAgainAt []media.Timestamp `json:"revoked_again_at,omitempty"`
	// RotatedAt is the cluster time of the last RotateKey, or zero if it is unknown. It follows every earlier rotation and revocation.
	RotatedAt media.Timestamp `json:"rotated_at,omitzero"`
	// RenewedAt is the cluster time of the last RenewKey, or zero.
	RenewedAt media.Timestamp `json:"renewed_at,omitzero"`
	// Withheld lists the capture times between a revocation and the next key. Frames from these
	// times stay on the camera until a supervisor approves them.
	Withheld []media.TimeRange `json:"withheld,omitempty"`
	// Approved lists the ranges that a supervisor has approved, so that a merge does not withhold them again. Earlier releases stored
	// only ApprovedUntil, the end of the last one.
	Approved      []media.TimeRange `json:"approved,omitempty"`
	ApprovedUntil media.Timestamp   `json:"approved_until,omitzero"`

	// EnrolledSpool is the first spool that used the key, or the one that an operator approved.
	EnrolledSpool media.SpoolID `json:"enrolled_spool,omitempty"`
	// ProvisionalSpools lists the most recent other spools that used the key.
	ProvisionalSpools []media.SpoolID `json:"provisional_spools,omitempty"`
	// FormerSpool was enrolled with an earlier key. It is kept until a spool uses the current one.
	FormerSpool media.SpoolID `json:"former_spool,omitempty"`
	// HasReplacedSpool is set if a spool that an approval replaced, or a copy of a spool, also has the key.
	HasReplacedSpool bool `json:"has_replaced_spool,omitempty"`
	// SharedKeyRotatedAt is the RotatedAt that ended the last key that several spools used, or whose device was replaced.
	SharedKeyRotatedAt media.Timestamp `json:"shared_key_rotated_at,omitzero"`

	// Delegation is set once a gateway has claimed the camera with the secret whose digest is PublicKey.
	Delegation *Delegation `json:"delegation,omitempty"`

	// KeyRevision and ApprovalRevision are the revisions of the record before the last Revoke or
	// RotateKey, and the last ApproveSpool. They order those edits across a restore. RevokeAfterResume
	// raises KeyRevision to the last resume marker.
	KeyRevision      control.Revision `json:"key_revision,omitempty"`
	ApprovalRevision control.Revision `json:"approval_revision,omitempty"`
}

// New returns the record of a camera that has never connected.
func New(camera media.CameraID, publicKey wire.PublicKey) *Record {
	return &Record{Camera: camera, Subclusters: Subclusters{IsUnplaced: true}, PublicKey: publicKey, KeyGeneration: 1}
}

// Clone returns a deep copy of r.
func (r *Record) Clone() *Record {
	clone := *r
	clone.Previous = slices.Clone(r.Previous)
	clone.Unsealed = slices.Clone(r.Unsealed)
	clone.Withheld = slices.Clone(r.Withheld)
	clone.RevokedAgainAt = slices.Clone(r.RevokedAgainAt)
	clone.Approved = slices.Clone(r.Approved)
	clone.ProvisionalSpools = slices.Clone(r.ProvisionalSpools)
	return &clone
}

// AtEpoch returns a copy of r that is advanced to epoch, or r itself unless epoch is a later one of its reservation.
func (r *Record) AtEpoch(epoch media.Epoch) *Record {
	if epoch <= r.Epoch || !r.Reserves(epoch) {
		return r
	}
	advanced := *r
	advanced.Configuration, advanced.IsEpochAhead = r.Configuration.AtEpoch(epoch), true
	return &advanced
}

// ListRunningConfigurations returns the configurations that must end before one that follows r.Configuration serves.
func (r *Record) ListRunningConfigurations() []Configuration {
	running := slices.Clone(r.Previous)
	if r.IsAssigned() {
		running = append(running, r.Configuration)
	}
	return running
}

// HasUnendedConfigurations reports whether an earlier configuration may still be running.
func (r *Record) HasUnendedConfigurations() bool { return len(r.Previous)+len(r.Unsealed) > 0 }

// AdmitsOnlyEnrolledSpool reports whether another epoch may be serving the enrolled spool, for a node with or without a quorum.
func (r *Record) AdmitsOnlyEnrolledSpool(hasQuorum bool) bool {
	return (!hasQuorum || len(r.Unsealed) > 0) && r.EnrolledSpool != 0
}

// IsUnsealed reports whether a configuration in r.Unsealed reserves epoch.
func (r *Record) IsUnsealed(epoch media.Epoch) bool {
	return slices.ContainsFunc(r.Unsealed, func(unsealed Configuration) bool { return unsealed.Reserves(epoch) })
}
