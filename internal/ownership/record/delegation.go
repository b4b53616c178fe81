package record

import (
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// uploaderTurn is how long an uploader keeps its admission while another gateway asks for it.
const uploaderTurn = 10 * time.Second

var (
	// ErrOtherSecret reports a claim for a secret that a rotation has replaced.
	ErrOtherSecret = errors.New("the camera has another secret")
	// ErrOtherHolder reports a renewal for a camera that another gateway has claimed since.
	ErrOtherHolder = errors.New("another gateway has the camera")
	// ErrOtherUploader reports that the turn of another gateway's backlog has not ended.
	ErrOtherUploader = errors.New("another gateway is uploading its backlog of the camera")
	// ErrUnendedEpoch reports that an earlier epoch may still accept the frames of the former holder.
	ErrUnendedEpoch = errors.New("an earlier epoch of the camera has unreachable members; restore or remove those nodes")
)

// Delegation names the gateways that may send a camera's frames. The record's PublicKey is then the digest of a secret,
// which no agent can use. It is immutable.
type Delegation struct {
	// Holder sends the live video. Uploader is a former holder, and sends only its backlog.
	Holder   Delegate `json:"holder,omitzero"`
	Uploader Delegate `json:"uploader,omitzero"`
	// MovedAt is the first epoch after Holder replaced another gateway, or zero.
	MovedAt media.Epoch `json:"moved_at,omitempty"`
	// UploaderSince is the cluster time at which Uploader was admitted.
	UploaderSince media.Timestamp `json:"uploader_since,omitzero"`
}

// GatewayID is drawn at a gateway's registration, so a later gateway of the same name has another.
type GatewayID uint64

// Delegate is a gateway with its key for one camera and secret.
type Delegate struct {
	Gateway     GatewayID      `json:"gateway"`
	GatewayName string         `json:"gateway_name"`
	PublicKey   wire.PublicKey `json:"public_key"`
}

// Claim is a gateway's request for a camera.
type Claim struct {
	Delegate
	// SecretDigest must equal the record's PublicKey.
	SecretDigest wire.PublicKey
	Spool        media.SpoolID
	// IsRenewal and IsBacklogOnly both leave another gateway the holder. The first then fails, and the second becomes the uploader.
	IsRenewal, IsBacklogOnly bool
}

// GetDelegation returns the zero value unless a gateway has claimed the camera.
func (r *Record) GetDelegation() Delegation {
	if r.Delegation == nil {
		return Delegation{}
	}
	return *r.Delegation
}

// GetSessionKey returns the key whose session may send live frames. While another epoch may serve a former holder, no gateway's does,
// so that at most one epoch gets frames.
func (r *Record) GetSessionKey() wire.PublicKey {
	if holder := r.GetDelegation().Holder; holder.Gateway != 0 && !r.mayServeFormerHolder() {
		return holder.PublicKey
	}
	return r.PublicKey
}

// GetUploaderKey returns the key whose session may send a backlog. There is none while another epoch may serve the holder.
func (r *Record) GetUploaderKey() (key wire.PublicKey, exists bool) {
	uploader := r.GetDelegation().Uploader
	return uploader.PublicKey, uploader.Gateway != 0 && len(r.Unsealed) == 0
}

// AdmitsSendersOf reports whether every key that earlier admits has the same role in r.
func (r *Record) AdmitsSendersOf(earlier *Record) bool {
	before, after := earlier.GetDelegation(), r.GetDelegation()
	return r.KeyGeneration == earlier.KeyGeneration && (before.Holder.Gateway == 0 || before.Holder == after.Holder) &&
		(before.Uploader.Gateway == 0 || before.Uploader == after.Uploader)
}

// mayServeFormerHolder reports whether an epoch from before the latest move between gateways may still be running.
func (r *Record) mayServeFormerHolder() bool {
	return slices.ContainsFunc(r.Unsealed, func(unsealed Configuration) bool { return unsealed.Epoch < r.GetDelegation().MovedAt })
}

// NewEdit returns the Edit that grants claim at cluster time now.
func (claim Claim) NewEdit(now media.Timestamp) Edit {
	return func(r *Record) (bool, error) {
		next := r.GetDelegation()
		hasOtherHolder := next.Holder.Gateway != 0 && next.Holder.Gateway != claim.Gateway
		switch {
		case r.Revoked:
			return false, ErrRevoked
		case r.PublicKey != claim.SecretDigest:
			return false, ErrOtherSecret
		case next.Holder == claim.Delegate && r.EnrolledSpool == claim.Spool, next.Uploader == claim.Delegate && hasOtherHolder && claim.IsBacklogOnly:
			return false, nil
		case hasOtherHolder && claim.IsRenewal && !claim.IsBacklogOnly:
			return false, ErrOtherHolder
		case hasOtherHolder && len(r.Unsealed) > 0:
			return false, ErrUnendedEpoch
		case !hasOtherHolder || !claim.IsBacklogOnly:
			if hasOtherHolder {
				next.MovedAt = r.GetEndEpoch()
			}
			if next.Holder = claim.Delegate; next.Uploader.Gateway == claim.Gateway {
				next.Uploader, next.UploaderSince = Delegate{}, 0
			}
			// Another spool may have frames of any earlier time.
			r.HasReplacedSpool = r.HasReplacedSpool || r.EnrolledSpool != 0 && r.EnrolledSpool != claim.Spool
			r.EnrolledSpool, r.ProvisionalSpools = 0, nil
			r.AddSpool(claim.Spool)
		case next.Uploader.Gateway != 0 && next.Uploader.Gateway != claim.Gateway && now.Sub(next.UploaderSince).Abs() < uploaderTurn:
			return false, ErrOtherUploader
		default:
			next.Uploader, next.UploaderSince, r.HasReplacedSpool = claim.Delegate, now, true
		}
		r.Delegation = &next
		r.Renew()
		return true, nil
	}
}

// WithdrawGateway returns the Edit that refuses the keys of gateway.
func WithdrawGateway(gateway GatewayID) Edit {
	return func(r *Record) (bool, error) {
		next := r.GetDelegation()
		switch gateway {
		case next.Holder.Gateway:
			r.Delegation = nil // The uploader claims the camera again, as its holder.
			r.clearMembers()
		case next.Uploader.Gateway:
			r.Delegation = &Delegation{Holder: next.Holder, MovedAt: next.MovedAt}
			r.Renew()
		default:
			return false, nil
		}
		return true, nil
	}
}
