// Package keyring holds the private keys that an agent has made in rotations over the air, and stores them beside its spool.
//
// A Ring is a value with no I/O. Load and Save block on the disk. The package imports wire.
package keyring

import (
	"slices"

	"example.com/fieldcam/internal/wire"
)

// maxAcceptedKeys limits the earlier keys, which a cluster that is restored from a backup may expect.
const maxAcceptedKeys = 8

// Ring has every key that the cluster may expect of a camera, beside the configured one. The zero value has none.
type Ring struct {
	// Accepted has the keys with which the cluster has granted a session, the latest first.
	Accepted []wire.PrivateKey `cbor:"1,keyasint,omitempty"`
	// Pending, unless it is nil, was offered to the cluster, which may store it at any time. Only a session with it clears it.
	Pending *wire.PrivateKey `cbor:"2,keyasint,omitempty"`
}

// IsEmpty reports whether r has no key.
func (r Ring) IsEmpty() bool { return len(r.Accepted) == 0 && r.Pending == nil }

// ListKeys returns the keys to try, the most likely first.
func (r Ring) ListKeys(configured wire.PrivateKey) []wire.PrivateKey {
	keys := slices.Clone(r.Accepted)
	if !slices.Contains(keys, configured) {
		keys = append(keys, configured)
	}
	if r.Pending != nil {
		keys = slices.Insert(keys, 1, *r.Pending)
	}
	return keys
}

// AcceptKey returns the ring after the cluster has granted a session with key, and whether that differs from r.
func (r Ring) AcceptKey(configured, key wire.PrivateKey) (_ Ring, isChanged bool) {
	if key == r.ListKeys(configured)[0] {
		return r, false
	}
	if r.Pending != nil && *r.Pending == key {
		r.Pending = nil
	}
	others := slices.DeleteFunc(slices.Clone(r.Accepted), func(other wire.PrivateKey) bool { return other == key })
	r.Accepted = append([]wire.PrivateKey{key}, others[:min(len(others), maxAcceptedKeys-1)]...)
	return r, true
}
