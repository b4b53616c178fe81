package core

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/agent/keyring"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// rotationTimeout is how long after PrepareKey the end of a session is taken for the rotation.
	rotationTimeout = 30 * time.Second
	// keySilenceTimeout is how long Hellos keep one key while another is pending. A node without a quorum refuses no key.
	keySilenceTimeout = 3 * time.Second
)

// keyChoice decides with which private key the Core handshakes.
type keyChoice struct {
	ring     keyring.Ring
	selected wire.PrivateKey
	// refused has the keys that were refused since the last session or the last reported refusal.
	refused              []wire.PrivateKey
	expectsRotationUntil media.Instant
}

// SetKeyring replaces the keys from rotations over the air, which must be those of the configured key.
func (c *Core) SetKeyring(ring keyring.Ring) {
	c.keys = keyChoice{ring: ring, selected: ring.ListKeys(c.key.Private)[0]}
}

// GetKeyring returns what to store after PrepareKey and Observer.OnKeyringChange, and the configured key to which it belongs.
func (c *Core) GetKeyring() (ring keyring.Ring, configured wire.PrivateKey) {
	return c.keys.ring, c.key.Private
}

// PrepareKey returns the key to offer to the cluster once the ring is stored. The cluster may yet store the key of an earlier call
// whose rotation has not ended, so that is returned again.
func (c *Core) PrepareKey(now media.Instant) wire.PreparedKey {
	isReused := c.keys.ring.Pending != nil
	if !isReused {
		c.keys.ring.Pending = new(wire.NewPrivateKey())
	}
	c.keys.expectsRotationUntil = now.Add(rotationTimeout)
	return wire.PreparedKey{PublicKey: c.keys.ring.Pending.Public(), IsReused: isReused}
}

// selectLikelyKey starts a new series of attempts.
func (c *Core) selectLikelyKey(now media.Instant) {
	k := &c.keys
	if k.selected, k.refused = k.ring.ListKeys(c.key.Private)[0], nil; k.ring.Pending != nil && now < k.expectsRotationUntil {
		k.selected = *k.ring.Pending
	}
}

// selectNextKey follows the refusal of key, and reports whether another is left to try.
func (c *Core) selectNextKey(now media.Instant, key wire.PrivateKey) bool {
	k := &c.keys
	k.refused = append(k.refused, key)
	for _, candidate := range k.ring.ListKeys(c.key.Private) {
		if !slices.Contains(k.refused, candidate) {
			k.selected = candidate
			return true
		}
	}
	c.selectLikelyKey(now)
	return false
}

// alternateSilentKey replaces Hellos that get no answer by one with the other key of a rotation that has not ended.
func (c *Core) alternateSilentKey(now media.Instant) {
	h, k := &c.handshake, &c.keys
	if k.ring.Pending == nil || h.hellos == nil || now.Sub(h.hellos[len(h.hellos)-1].firstSentAt) < keySilenceTimeout {
		return
	}
	if k.refused = nil; k.selected == *k.ring.Pending {
		k.selected = k.ring.ListKeys(c.key.Private)[0]
	} else {
		k.selected = *k.ring.Pending
	}
	if hello, err := c.newHello(now, h.token); err == nil {
		h.hellos = []pendingHello{hello}
	}
}

// acceptKey follows a Welcome that grants a session.
func (c *Core) acceptKey(key wire.PrivateKey) {
	k, isChanged := &c.keys, false
	k.ring, isChanged = k.ring.AcceptKey(c.key.Private, key)
	k.selected, k.refused = key, nil
	if report := c.config.Observer.OnKeyringChange; isChanged && report != nil {
		report()
	}
}
