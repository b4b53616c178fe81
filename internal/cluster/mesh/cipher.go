package mesh

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/flynn/noise"
)

// aes128GCM is Noise's AESGCM with the first half of its key, which gives the cipher that TLS 1.3 chooses for the same video on its
// way to a viewer. It takes a fifth less time per byte than AES-256, and allocates nothing. See journal/mesh-cost.md.
type aes128GCM struct{}

func (aes128GCM) CipherName() string { return "AES128GCM" }

func (aes128GCM) Cipher(key [32]byte) noise.Cipher {
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err) // 16 bytes is a valid AES key size.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM requires.
	}
	return &recordCipher{aead: aead}
}

// recordCipher serves one goroutine at a time, as the noise.CipherState that owns it does.
type recordCipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func (c *recordCipher) encodeNonce(counter uint64) []byte {
	return binary.BigEndian.AppendUint64(c.nonce[:4], counter)
}

func (c *recordCipher) Encrypt(output []byte, counter uint64, additionalData, plaintext []byte) []byte {
	return c.aead.Seal(output, c.encodeNonce(counter), plaintext, additionalData)
}

func (c *recordCipher) Decrypt(output []byte, counter uint64, additionalData, ciphertext []byte) ([]byte, error) {
	return c.aead.Open(output, c.encodeNonce(counter), ciphertext, additionalData)
}
