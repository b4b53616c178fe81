package wire

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
)

// streamIDLength is 160 bits in base32.
const streamIDLength = 32

// PushSecret authenticates an encoder or a phone to a gateway.
type PushSecret string

// NoSecretDigest is the digest of no secret. A rotation to it ends a camera's pushes and still admits the gateways' backlogs.
var NoSecretDigest PublicKey

// NewPushSecret draws 130 random bits.
func NewPushSecret() PushSecret { return PushSecret(rand.Text()) }

// DeriveStreamID returns what an SRT caller sends in place of s. SRT does not encrypt it, so it must not reveal s.
func (s PushSecret) DeriveStreamID() string {
	digest := sha256.Sum256([]byte("fieldcam push secret " + s))
	return base32.StdEncoding.EncodeToString(digest[:])[:streamIDLength]
}

// ComputeDigest returns the only form of s that the cluster stores. It is the public key of the camera's ownership record, so
// revocation, rotation and restores treat a secret as they treat a stream key. Nobody has its private key.
func (s PushSecret) ComputeDigest() PublicKey { return ComputeStreamIDDigest(s.DeriveStreamID()) }

// ComputeStreamIDDigest returns the ComputeDigest of the secret whose DeriveStreamID is streamID.
func ComputeStreamIDDigest(streamID string) PublicKey {
	return sha256.Sum256([]byte("fieldcam stream ID " + streamID))
}
