package wire

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"

	"golang.org/x/crypto/curve25519"
)

// PublicKey is an X25519 public key. Its text form is base64.
type PublicKey [32]byte

// PrivateKey is an X25519 private key.
type PrivateKey [32]byte

// NewPrivateKey draws a random key.
func NewPrivateKey() PrivateKey {
	var key PrivateKey
	rand.Read(key[:])
	return key
}

// Public computes the public key of k.
func (k PrivateKey) Public() PublicKey {
	var public PublicKey
	curve25519.ScalarBaseMult((*[32]byte)(&public), (*[32]byte)(&k))
	return public
}

// String keeps the key out of logs and error messages.
func (PrivateKey) String() string { return "[private key]" }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("parse public key %q: expected %d bytes in base64", text, len(k))
	}
	*k = PublicKey(decoded)
	return nil
}
