package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

// rekeyPacketNumber leaves half of the packet number space for completing a new handshake.
const rekeyPacketNumber = 1 << 31

// Packet is the plaintext of a data datagram.
type Packet struct {
	Path    PathID
	Number  PacketNumber
	Payload []byte
}

// Session protects the data packets of one handshake with AES-256-GCM. Each direction has its own
// key. The header is the nonce, which also authenticates it.
type Session struct {
	id          SessionID
	camera      media.CameraID
	encrypter   cipher.AEAD
	decrypter   cipher.AEAD
	nextNumbers [MaxPaths]uint64
	windows     [MaxPaths]replayWindow
}

func newAEAD(key [32]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // 32 bytes is a valid AES key size.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM requires.
	}
	return aead
}

// ID returns the session ID that the agent chose.
func (s *Session) ID() SessionID { return s.id }

// PrefetchDecrypter starts to load the key that Decrypt uses.
func (s *Session) PrefetchDecrypter() { prefetch.Pointee(s.decrypter) }

// NeedsRekey reports whether the agent must start a new handshake before packet numbers run out.
func (s *Session) NeedsRekey() bool {
	for path := range MaxPaths {
		if max(s.nextNumbers[path], s.windows[path].next) >= rekeyPacketNumber {
			return true
		}
	}
	return false
}

// Encrypt appends the datagram for packet. Numbers must rise on each path, since they are nonces.
// packet.Payload must not overlap buffer's spare capacity.
func (s *Session) Encrypt(buffer []byte, packet Packet) ([]byte, error) {
	if packet.Path >= MaxPaths || len(packet.Payload) > MaxPlaintextSize {
		return buffer, fmt.Errorf("encrypt packet: path %d or payload size %d is out of range", packet.Path, len(packet.Payload))
	}
	if uint64(packet.Number) < s.nextNumbers[packet.Path] {
		return buffer, fmt.Errorf("encrypt packet: number %d on path %d does not rise", packet.Number, packet.Path)
	}
	s.nextNumbers[packet.Path] = uint64(packet.Number) + 1
	buffer = Header{TypeData, packet.Path, s.id, s.camera, packet.Number}.append(buffer)
	return s.encrypter.Seal(buffer, buffer[len(buffer)-HeaderSize:], packet.Payload, nil), nil
}

// Decrypt authenticates datagram, checks it against the replay window and decrypts its payload into
// buffer[:0], which must not overlap datagram.
func (s *Session) Decrypt(buffer, datagram []byte) (Packet, error) {
	header, err := parseHeaderOfType(datagram, TypeData)
	if err != nil {
		return Packet{}, err
	}
	if header.Session != s.id {
		return Packet{}, ErrAuthentication
	}
	payload, err := s.decrypter.Open(buffer[:0], datagram[:HeaderSize], datagram[HeaderSize:], nil)
	if err != nil {
		return Packet{}, ErrAuthentication
	}
	if !s.windows[header.Path].accept(header.Number) {
		return Packet{}, ErrReplayed
	}
	return Packet{header.Path, header.Number, payload}, nil
}

// IsNewest reports whether packet has the highest number that Decrypt has accepted on its path. Only
// such a packet may change the path's reply address.
func (s *Session) IsNewest(packet Packet) bool {
	return s.windows[packet.Path].next == uint64(packet.Number)+1
}
