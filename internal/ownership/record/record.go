// Package record defines a camera's ownership record, its stored form and the edits that operators
// make to it.
//
// It does no I/O and starts no goroutine. A Record is immutable once it has been shared: edit a Clone.
package record

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Pair names the two processes that serve one epoch of a camera.
type Pair struct {
	Epoch media.Epoch `json:"epoch"`
	// Owner and Replica are zero while the camera is unassigned.
	Owner   mesh.Member `json:"owner,omitzero"`
	Replica mesh.Member `json:"replica,omitzero"`
}

// IsAssigned reports whether the pair has members.
func (p Pair) IsAssigned() bool { return p.Owner != mesh.Member{} }

// HasMember reports whether member is the owner or the replica.
func (p Pair) HasMember(member mesh.Member) bool { return p.Owner == member || p.Replica == member }

// HasNode reports whether the owner or the replica is a process of node.
func (p Pair) HasNode(node mesh.NodeID) bool { return p.Owner.Node == node || p.Replica.Node == node }

// GetPartner returns the member of the pair that is not member.
func (p Pair) GetPartner(member mesh.Member) mesh.Member {
	if p.Owner == member {
		return p.Replica
	}
	return p.Owner
}

// Record holds everything that fencing needs to know about one camera. It changes only by
// compare-and-swap on Revision.
type Record struct {
	// Camera and Revision come from the entry's key and metadata, so the stored value omits them.
	Camera   media.CameraID   `json:"-" cbor:"camera"`
	Revision control.Revision `json:"-" cbor:"revision"`
	Pair
	// Previous is the pair from which a working camera was moved without a seal. Owner is one of its members,
	// and stops it by applying this record. The end of Pair must seal it too, unless that is known. Owner removes it later.
	Previous Pair `json:"previous,omitzero"`
	// Unsealed lists earlier epochs that were replaced while both members were unreachable. Each may
	// still be running.
	Unsealed []Pair `json:"unsealed_epochs,omitempty"`
	Subclusters

	PublicKey     wire.PublicKey `json:"public_key"`
	KeyGeneration uint32         `json:"key_generation"`
	// Revoked refuses PublicKey. The revocation is pending while Unsealed is not empty.
	Revoked   bool            `json:"revoked,omitempty"`
	RevokedAt media.Timestamp `json:"revoked_at,omitzero"`
	// RotatedAt is the cluster time of the last RotateKey, or zero if it is unknown.
	RotatedAt media.Timestamp `json:"rotated_at,omitzero"`
	// Withheld lists the capture times between a revocation and the next key. Frames from these
	// times stay on the camera until a supervisor approves them.
	Withheld []media.TimeRange `json:"withheld,omitempty"`
	// ApprovedUntil is the end of the latest approved range. It carries the approval through the merge after a rollback.
	ApprovedUntil media.Timestamp `json:"approved_until,omitzero"`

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
	clone.Unsealed = slices.Clone(r.Unsealed)
	clone.Withheld = slices.Clone(r.Withheld)
	clone.ProvisionalSpools = slices.Clone(r.ProvisionalSpools)
	return &clone
}

// ListRunningPairs returns the pairs that a change of r.Pair must seal, or else add to Unsealed.
func (r *Record) ListRunningPairs() []Pair {
	return slices.DeleteFunc([]Pair{r.Previous, r.Pair}, func(pair Pair) bool { return !pair.IsAssigned() })
}

// AdmitsOnlyEnrolledSpool reports whether another epoch may be serving the enrolled spool, for a node with or without a quorum.
func (r *Record) AdmitsOnlyEnrolledSpool(hasQuorum bool) bool {
	return (!hasQuorum || len(r.Unsealed) > 0) && r.EnrolledSpool != 0
}

// IsUnsealed reports whether epoch is in r.Unsealed.
func (r *Record) IsUnsealed(epoch media.Epoch) bool {
	return slices.ContainsFunc(r.Unsealed, func(pair Pair) bool { return pair.Epoch == epoch })
}
