package wire

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"

	"golang.org/x/crypto/nacl/box"

	"example.com/fieldcam/internal/media"
)

const (
	// WrappedKeySize is the size of a run's key after encryption to the cluster's public key.
	WrappedKeySize = 32 + box.AnonymousOverhead
	// SpoolOverhead is the number of bytes that SpoolCipher.Encrypt adds to a payload.
	SpoolOverhead = spoolIndexSize + tagSize

	spoolIndexSize = 8
)

// WrappedKey is a run's spool key, readable only with the cluster's private key.
type WrappedKey [WrappedKeySize]byte

// SpoolCipher encrypts the payloads of one agent run with AES-256-GCM under a key that exists in the
// clear only in memory. The nonce is the camera and the frame's spool index. The payload of a frame
// with media.FlagEncrypted is the run's WrappedKey followed by the result of Encrypt:
//
//	| wrapped key | spool index | ciphertext | tag |
type SpoolCipher struct {
	aead       cipher.AEAD
	wrappedKey WrappedKey
	nonce      [12]byte
}

// NewSpoolCipher draws a key for one run of camera. random is crypto/rand.Reader outside simulations.
func NewSpoolCipher(camera media.CameraID, cluster PublicKey, random io.Reader) (*SpoolCipher, error) {
	var key [32]byte
	if _, err := io.ReadFull(random, key[:]); err != nil {
		return nil, fmt.Errorf("draw spool key: %w", err)
	}
	wrappedKey, err := box.SealAnonymous(nil, key[:], (*[32]byte)(&cluster), random)
	if err != nil {
		return nil, fmt.Errorf("wrap spool key: %w", err)
	}
	return newSpoolCipher(camera, key, WrappedKey(wrappedKey)), nil
}

func newSpoolCipher(camera media.CameraID, key [32]byte, wrappedKey WrappedKey) *SpoolCipher {
	spoolCipher := &SpoolCipher{aead: newAEAD(key), wrappedKey: wrappedKey}
	binary.BigEndian.PutUint32(spoolCipher.nonce[spoolIndexSize:], uint32(camera))
	return spoolCipher
}

// WrappedKey returns the form of the key that may be written to disk.
func (c *SpoolCipher) WrappedKey() WrappedKey { return c.wrappedKey }

// Encrypt appends the encrypted form of payload. Within a run, an index names one payload.
func (c *SpoolCipher) Encrypt(buffer []byte, index uint64, payload []byte) []byte {
	binary.BigEndian.PutUint64(c.nonce[:], index)
	return c.aead.Seal(append(buffer, c.nonce[:spoolIndexSize]...), c.nonce[:], payload, nil)
}

// Decrypt appends the payload that Encrypt turned into encrypted.
func (c *SpoolCipher) Decrypt(buffer, encrypted []byte) ([]byte, error) {
	if len(encrypted) < SpoolOverhead {
		return nil, fmt.Errorf("decrypt spooled payload: size %d is below the minimum of %d", len(encrypted), SpoolOverhead)
	}
	copy(c.nonce[:], encrypted[:spoolIndexSize])
	payload, err := c.aead.Open(buffer, c.nonce[:], encrypted[spoolIndexSize:], nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt spooled payload with index %d: %w", binary.BigEndian.Uint64(encrypted), err)
	}
	return payload, nil
}

// BacklogDecrypter decrypts, on the owner, the frames that one camera spooled in earlier runs.
type BacklogDecrypter struct {
	Camera     media.CameraID
	ClusterKey PrivateKey
	// latest saves the public-key operations while consecutive frames belong to one run.
	latest *SpoolCipher
}

// Decrypt returns the clear payload of a frame with media.FlagEncrypted.
func (d *BacklogDecrypter) Decrypt(payload []byte) ([]byte, error) {
	if len(payload) < WrappedKeySize {
		return nil, fmt.Errorf("decrypt backlog of camera %d: payload size %d is below the wrapped key's %d", d.Camera, len(payload), WrappedKeySize)
	}
	if wrappedKey := WrappedKey(payload); d.latest == nil || d.latest.wrappedKey != wrappedKey {
		public := d.ClusterKey.Public()
		key, ok := box.OpenAnonymous(nil, payload[:WrappedKeySize], (*[32]byte)(&public), (*[32]byte)(&d.ClusterKey))
		if !ok {
			return nil, fmt.Errorf("decrypt backlog of camera %d: the spool key is not encrypted to this cluster", d.Camera)
		}
		d.latest = newSpoolCipher(d.Camera, [32]byte(key), wrappedKey)
	}
	return d.latest.Decrypt(nil, payload[WrappedKeySize:])
}
