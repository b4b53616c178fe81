package wire

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/flynn/noise"
)

const (
	// HelloSize is the padded size of a Hello datagram. No answer to it is larger.
	HelloSize = 512

	tokenSize    = 8
	helloMACSize = 16
	// helloPayloadSize leaves room for Noise IK's ephemeral key, encrypted static key and tag.
	helloPayloadSize = HelloSize - HeaderSize - tokenSize - 32 - (32 + tagSize) - tagSize - helloMACSize
	// maxWelcomePayloadSize leaves room for the ephemeral key and the tag.
	maxWelcomePayloadSize = HelloSize - HeaderSize - 32 - tagSize
)

var cipherSuite = newCipherSuite(noise.DH25519)

func newCipherSuite(exchange noise.DHFunc) noise.CipherSuite {
	return noise.NewCipherSuite(exchange, noise.CipherAESGCM, noise.HashSHA256)
}

// Token proves that a Hello is fresh. The agent copies it from a Reset, or sends zero to get one.
type Token uint64

// buildPrologue binds the clear fields of a Hello to the handshake. It leaves out the path, so that
// one Hello can be sent on every path.
func buildPrologue(header Header, token Token) []byte {
	prologue := Header{Type: TypeHello, Session: header.Session, Camera: header.Camera}.append([]byte("fieldcam"))
	return binary.BigEndian.AppendUint64(prologue, uint64(token))
}

// computeHelloMAC is keyed by the camera's public key, which the handshake never sends in the clear.
func computeHelloMAC(key PublicKey, body []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(body)
	return mac.Sum(nil)[:helloMACSize]
}

func newKeyPair(private PrivateKey) noise.DHKey {
	public := private.Public()
	return noise.DHKey{Private: private[:], Public: public[:]}
}

func newSession(header Header, encrypter, decrypter *noise.CipherState) *Session {
	return &Session{id: header.Session, camera: header.Camera, encrypter: newAEAD(encrypter.UnsafeKey()), decrypter: newAEAD(decrypter.UnsafeKey())}
}

// Initiator is the agent's side of one Noise IK handshake.
//
//	Hello:   | header | token | Noise message 1, with Hello in CBOR, padded | MAC |
//	Welcome: | header | Noise message 2, with Welcome in CBOR |
type Initiator struct {
	header    Header
	token     Token
	config    noise.Config
	ephemeral PrivateKey
	payload   []byte
	body      []byte
	// state is nil after a Welcome was read into it, since a failed read can leave it modified.
	state *noise.HandshakeState
}

// NewInitiator starts a handshake. id must differ from that of the agent's current session. random
// is crypto/rand.Reader outside simulations. Retries resend the same Hello until the token changes.
func NewInitiator(key StreamKey, id SessionID, token Token, hello Hello, random io.Reader) (*Initiator, error) {
	header := Header{Type: TypeHello, Session: id, Camera: key.Camera}
	initiator := &Initiator{header: header, token: token, payload: make([]byte, helloPayloadSize), config: noise.Config{
		CipherSuite: cipherSuite, Pattern: noise.HandshakeIK, Initiator: true,
		Prologue: buildPrologue(header, token), StaticKeypair: newKeyPair(key.Private), PeerStatic: key.Cluster[:],
	}}
	copy(initiator.payload, encodeCBOR(hello))
	if _, err := io.ReadFull(random, initiator.ephemeral[:]); err != nil {
		return nil, fmt.Errorf("draw ephemeral key: %w", err)
	}
	if err := initiator.writeMessage(); err != nil {
		return nil, fmt.Errorf("write Hello for camera %d: %w", key.Camera, err)
	}
	return initiator, nil
}

// writeMessage computes Noise message 1 and the state after it. Every call gives the same result.
func (i *Initiator) writeMessage() (err error) {
	i.config.Random = bytes.NewReader(i.ephemeral[:])
	if i.state, err = noise.NewHandshakeState(i.config); err != nil {
		return err
	}
	body, _, _, err := i.state.WriteMessage(binary.BigEndian.AppendUint64(nil, uint64(i.token)), i.payload)
	if err != nil {
		return err
	}
	i.body = slices.Concat(body, computeHelloMAC(PublicKey(i.config.StaticKeypair.Public), body))
	return nil
}

// ID returns the ID of the session that the handshake creates.
func (i *Initiator) ID() SessionID { return i.header.Session }

// Token returns the token that the Hello carries.
func (i *Initiator) Token() Token { return i.token }

// AppendHello appends the Hello datagram for path.
func (i *Initiator) AppendHello(buffer []byte, path PathID) []byte {
	header := i.header
	header.Path = path
	return append(header.append(buffer), i.body...)
}

// ReadWelcome completes the handshake. The session is nil if the Welcome is a refusal. After an
// error the Initiator still accepts the authentic Welcome; after success it must be discarded. The
// owner switches to the new session when it receives the session's first data packet.
func (i *Initiator) ReadWelcome(datagram []byte) (Welcome, *Session, error) {
	header, err := parseHeaderOfType(datagram, TypeWelcome)
	if err != nil {
		return Welcome{}, nil, err
	}
	if header.Session != i.header.Session || header.Camera != i.header.Camera {
		return Welcome{}, nil, ErrAuthentication
	}
	if i.state == nil {
		if err := i.writeMessage(); err != nil {
			return Welcome{}, nil, err
		}
	}
	payload, toOwner, toAgent, err := i.state.ReadMessage(nil, datagram[HeaderSize:])
	i.state = nil
	if err != nil {
		return Welcome{}, nil, ErrAuthentication
	}
	welcome, err := decodeCBOR[Welcome](payload)
	if err != nil || welcome.Refusal != 0 {
		return welcome, nil, err
	}
	return welcome, newSession(header, toOwner, toAgent), nil
}
