package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"filippo.io/age"
	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/store"
)

// documentVersion is the first byte of a manifest's or a policy's plaintext. CBOR follows.
const documentVersion = 1

var decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

// cipher writes and reads age files with a passphrase, which also authenticates their writer. The passphrase has
// 256 random bits, so it needs no stretching.
type cipher struct {
	recipient *age.ScryptRecipient
	identity  *age.ScryptIdentity
}

func newCipher(passphrase string) (c cipher) {
	// Both fail only for an empty passphrase.
	c.recipient, _ = age.NewScryptRecipient(passphrase)
	c.identity, _ = age.NewScryptIdentity(passphrase)
	c.recipient.SetWorkFactor(1)
	c.identity.SetMaxWorkFactor(1)
	return c
}

func (c cipher) encodeDocument(value any) ([]byte, error) {
	plaintext := bytes.NewBuffer([]byte{documentVersion})
	if err := cbor.MarshalToBuffer(value, plaintext); err != nil {
		return nil, err
	}
	encrypted, err := age.EncryptReader(plaintext, c.recipient)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(encrypted)
}

// parseDocument returns store.ErrCorrupt if data was damaged after it was written.
func (c cipher) parseDocument(data []byte, value any) error {
	decrypted, err := age.Decrypt(bytes.NewReader(data), c.identity)
	if err == nil {
		data, err = io.ReadAll(decrypted)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	body, isSupported := bytes.CutPrefix(data, []byte{documentVersion})
	if !isSupported {
		return fmt.Errorf("format version %v is not the supported version %d", data[:min(len(data), 1)], documentVersion)
	}
	if err := decoder.Unmarshal(body, value); err != nil {
		return errors.New(err.Error()) // The data is authentic, so the error must not wrap store.ErrCorrupt.
	}
	return nil
}
