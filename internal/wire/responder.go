package wire

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/flynn/noise"
)

// Responder is the cluster's side of handshakes. It is safe for concurrent use if its reader is.
type Responder struct {
	keyPair noise.DHKey
	key     *ecdh.PrivateKey
	random  io.Reader
}

// NewResponder returns a Responder for the cluster's key. random is crypto/rand.Reader outside
// simulations.
func NewResponder(clusterKey PrivateKey, random io.Reader) *Responder {
	key, err := ecdh.X25519().NewPrivateKey(clusterKey[:])
	if err != nil {
		panic(err) // Any 32 bytes are a key.
	}
	return &Responder{newKeyPair(clusterKey), key, random}
}

// Handshake is an authenticated Hello and, after Answer, its Welcome.
type Handshake struct {
	Hello Hello
	Token Token
	// PublicKey is the key with which the agent authenticated.
	PublicKey PublicKey

	header         Header
	state          *noise.HandshakeState
	helloBody      []byte
	welcomeMessage []byte
}

// ParseHelloToken returns the token of a Hello datagram without any public-key operation.
func ParseHelloToken(datagram []byte) (Token, error) {
	if _, err := parseHeaderOfType(datagram, TypeHello); err != nil {
		return 0, err
	}
	return Token(binary.BigEndian.Uint64(datagram[HeaderSize:])), nil
}

// VerifyHelloMAC reports, without any public-key operation, whether the sender of a Hello datagram
// knew key. It lets a node give Hellos with unknown keys a rate limit of their own.
func VerifyHelloMAC(datagram []byte, key PublicKey) bool {
	const macOffset = HelloSize - helloMACSize
	return len(datagram) == HelloSize && hmac.Equal(datagram[macOffset:], computeHelloMAC(key, datagram[HeaderSize:macOffset]))
}

// ReadHello decrypts a Hello datagram. The caller checks the token and the public key.
func (r *Responder) ReadHello(datagram []byte) (*Handshake, error) {
	header, err := parseHeaderOfType(datagram, TypeHello)
	if err != nil {
		return nil, err
	}
	body := bytes.Clone(datagram[HeaderSize:])
	token := Token(binary.BigEndian.Uint64(body))
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: newCipherSuite(&keyExchange{static: r.key}), Pattern: noise.HandshakeIK, Random: r.random,
		Prologue: buildPrologue(header, token), StaticKeypair: r.keyPair,
	})
	if err != nil {
		return nil, err
	}
	payload, _, _, err := state.ReadMessage(nil, body[tokenSize:len(body)-helloMACSize])
	if err != nil {
		return nil, ErrAuthentication
	}
	hello, err := decodeCBOR[Hello](payload)
	if err != nil {
		return nil, err
	}
	return &Handshake{Hello: hello, Token: token, PublicKey: PublicKey(state.PeerStatic()), header: header, state: state, helloBody: body}, nil
}

// Matches reports whether datagram is a copy, from any path, of the Hello that h was read from.
func (h *Handshake) Matches(datagram []byte) bool {
	return len(datagram) == HelloSize && bytes.Equal(datagram[HeaderSize:], h.helloBody)
}

// Answer completes the handshake, once. The session is nil if welcome is a refusal.
func (h *Handshake) Answer(welcome Welcome) (*Session, error) {
	message, toOwner, toAgent, err := h.state.WriteMessage(nil, welcome.encode())
	if err != nil {
		return nil, fmt.Errorf("write Welcome for camera %d: %w", h.header.Camera, err)
	}
	if size := HeaderSize + len(message); size > HelloSize {
		return nil, fmt.Errorf("write Welcome for camera %d: size %d exceeds the Hello's %d", h.header.Camera, size, HelloSize)
	}
	h.welcomeMessage = message
	if welcome.Refusal != 0 {
		return nil, nil
	}
	return newSession(h.header, toAgent, toOwner), nil
}

// AppendWelcome appends the Welcome datagram for path. Answer must have succeeded.
func (h *Handshake) AppendWelcome(buffer []byte, path PathID) []byte {
	header := Header{Type: TypeWelcome, Path: path, Session: h.header.Session, Camera: h.header.Camera}
	return append(header.append(buffer), h.welcomeMessage...)
}
