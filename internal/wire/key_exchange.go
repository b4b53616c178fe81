package wire

import (
	"crypto/ecdh"
	"crypto/subtle"
	"io"

	"github.com/flynn/noise"
)

// keyExchange is noise.DH25519 for one handshake of a Responder. That function derives the public key again in each call, which
// doubles the cost of a handshake.
type keyExchange struct {
	static, ephemeral *ecdh.PrivateKey
}

func (*keyExchange) DHLen() int     { return noise.DH25519.DHLen() }
func (*keyExchange) DHName() string { return noise.DH25519.DHName() }

func (k *keyExchange) GenerateKeypair(random io.Reader) (_ noise.DHKey, err error) {
	var private PrivateKey
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	if k.ephemeral, err = ecdh.X25519().NewPrivateKey(private[:]); err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private[:], Public: k.ephemeral.PublicKey().Bytes()}, nil
}

// DH takes the bytes of the static or of the ephemeral key as private.
func (k *keyExchange) DH(private, public []byte) ([]byte, error) {
	remote, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	if k.ephemeral != nil && subtle.ConstantTimeCompare(private, k.ephemeral.Bytes()) == 1 {
		return k.ephemeral.ECDH(remote)
	}
	return k.static.ECDH(remote)
}
