package wire

import (
	"crypto/rand"
	"testing"

	"github.com/flynn/noise"
	"github.com/stretchr/testify/require"
)

// lowOrderDH gives the zero that X25519 yields for a low-order public key, as the owner of a nil private key.
type lowOrderDH struct{ noise.DHFunc }

func (d lowOrderDH) DH(private, public []byte) ([]byte, error) {
	if private == nil {
		return make([]byte, len(public)), nil
	}
	return d.DHFunc.DH(private, public)
}

// A record whose PublicKey is NoSecretDigest must admit nobody, although everybody can compute that key's shared secrets.
func TestHelloWithTheKeyOfNoSecretIsNotAuthentic(t *testing.T) {
	clusterKey := NewPrivateKey()
	initiator, err := NewInitiator(NewStreamKey(1, clusterKey.Public(), nil), 1, 0, Hello{}, rand.Reader)
	require.NoError(t, err)
	initiator.config.CipherSuite = noise.NewCipherSuite(lowOrderDH{noise.DH25519}, noise.CipherAESGCM, noise.HashSHA256)
	readHello := func() error {
		require.NoError(t, initiator.writeMessage())
		_, err := NewResponder(clusterKey, rand.Reader).ReadHello(initiator.AppendHello(nil, 0))
		return err
	}
	require.NoError(t, readHello())
	initiator.config.StaticKeypair = noise.DHKey{Public: NoSecretDigest[:]}
	require.ErrorIs(t, readHello(), ErrAuthentication)
	require.True(t, VerifyHelloMAC(initiator.AppendHello(nil, 0), NoSecretDigest))
}

func TestStreamIDHasTheDigestOfItsSecretOnlyAsAStreamID(t *testing.T) {
	secret := NewPushSecret()
	require.Equal(t, secret.ComputeDigest(), ComputeStreamIDDigest(secret.DeriveStreamID()))
	require.NotEqual(t, secret.ComputeDigest(), PushSecret(secret.DeriveStreamID()).ComputeDigest())
}

func FuzzParseEnrolmentToken(f *testing.F) {
	f.Add(EnrolmentToken{Name: "east", Secret: "secret", Addresses: []string{"https://node"}, Authority: []byte{1}}.Encode())
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseEnrolmentToken(text); err == nil {
			parsed, err := ParseEnrolmentToken(" " + token.Encode() + "\n")
			require.NoError(t, err)
			require.Equal(t, token.Secret, parsed.Secret)
		}
	})
}
