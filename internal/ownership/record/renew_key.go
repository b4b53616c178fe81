package record

import (
	"errors"
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// ErrHolderChanged reports that the key or the enrolled spool is no longer the one that made a new key.
var ErrHolderChanged = errors.New("the camera's key or device was replaced meanwhile")

// RenewKey returns the Edit that replaces currentKey, at cluster time now, by a key that the enrolled spool has made. That spool stays
// enrolled, and all others lose their key. Unlike RotateKey it is the device's act: it ends no revocation, and leaves RotatedAt, so that
// a revocation which a restore merges later still applies. It also leaves KeyGeneration, so that the members keep the
// frames that live video continues from.
func RenewKey(now media.Timestamp, currentKey wire.PublicKey, spool media.SpoolID, newKey wire.PublicKey) Edit {
	return func(r *Record) (bool, error) {
		switch {
		case r.Revoked:
			return false, fmt.Errorf("renew key of camera %d: %w", r.Camera, ErrRevoked)
		case r.PublicKey == newKey:
			return false, nil
		case r.PublicKey != currentKey || r.EnrolledSpool != spool || spool == 0 || r.Delegation != nil:
			return false, fmt.Errorf("renew key of camera %d: %w", r.Camera, ErrHolderChanged)
		}
		r.PublicKey, r.RenewedAt = newKey, max(now, r.RenewedAt+1)
		r.SharedKeyRotatedAt = min(r.GetSharedKeyEnd(), r.RenewedAt)
		r.ProvisionalSpools, r.HasReplacedSpool = nil, false
		r.Renew()
		return true, nil
	}
}
