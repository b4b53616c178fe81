package statedir

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/fieldcam/internal/cluster/control"
)

// CopyCodec reads and writes the copy of the control state in a data directory. The file is encrypted
// with AES-GCM under a secret of the cluster, so a disk of recordings gives up no password hash.
type CopyCodec struct {
	aead cipher.AEAD
	// fileName differs between clusters, so that a misplaced disk keeps its copy.
	fileName string
}

// NewCopyCodec derives the key and the file's name from secret.
func NewCopyCodec(secret []byte) (CopyCodec, error) {
	const keySize, nameSize = 32, 4
	material, err := hkdf.Key(sha256.New, secret, nil, "fieldcam control copy", keySize+nameSize)
	if err != nil {
		return CopyCodec{}, err
	}
	block, err := aes.NewCipher(material[:keySize])
	if err != nil {
		return CopyCodec{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return CopyCodec{aead: aead, fileName: fmt.Sprintf("control-copy-%x", material[keySize:])}, err
}

// ForQuarantine returns the codec of a second file, in which a quarantined cluster keeps its copy.
func (c CopyCodec) ForQuarantine() CopyCodec {
	c.fileName = "quarantined-" + c.fileName
	return c
}

// CopyWriter keeps the copy in one data directory current. It is safe for concurrent use.
type CopyWriter struct{ journal journalWriter }

// NewWriter returns the writer for dataDirectory. Its first write replaces the copy.
func (c CopyCodec) NewWriter(dataDirectory string) *CopyWriter {
	return &CopyWriter{journalWriter{path: filepath.Join(dataDirectory, c.fileName), aead: c.aead}}
}

// Save writes the result of load, which returns the changes since its last call, or else all entries and true. It must
// return all entries if needsAll is set. An error of load leaves the file unchanged.
func (w *CopyWriter) Save(load func(needsAll bool) (control.Update, bool, error)) error {
	if err := os.MkdirAll(filepath.Dir(w.journal.path), 0o700); err != nil {
		return err
	}
	return w.journal.save(func(needsAll bool) (journalRecord, bool, error) {
		loaded, isComplete, err := load(needsAll)
		return journalRecord{State: State{Snapshot: loaded}}, isComplete, err
	})
}

// Read returns the copy in dataDirectory.
func (c CopyCodec) Read(dataDirectory string) (snapshot control.Update, err error) {
	content, err := os.ReadFile(filepath.Join(dataDirectory, c.fileName))
	if err != nil {
		return snapshot, err
	}
	if records, isJournal := bytes.CutPrefix(content, []byte(journalHeader)); isJournal {
		record, err := decodeJournal(records, c.aead)
		return record.State.Snapshot, err
	}
	// Earlier releases wrote one encrypted snapshot.
	data, err := c.aead.Open(nil, nil, content, nil)
	if err != nil {
		return snapshot, ErrDamaged
	}
	err = decodeFile(data, &snapshot)
	return snapshot, err
}

// Remove deletes the copy in dataDirectory, if any.
func (c CopyCodec) Remove(dataDirectory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dataDirectory, c.fileName)), syncDirectory(dataDirectory))
}
