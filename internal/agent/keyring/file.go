package keyring

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/chacha20poly1305"

	"example.com/fieldcam/internal/wire"
)

// A file is a random nonce and the ring's CBOR under XChaCha20-Poly1305, with a key that is derived from the configured one. So a spool
// directory alone cannot pose as the camera, and a newly installed key starts with an empty ring.
const (
	derivationLabel = "fieldcam keyring 1"
	maxFileSize     = 4 << 10
)

// fileNames are written in this order, so the first that is intact is the latest. Losing the ring would lock the vehicle out.
var fileNames = []string{"keyring", "keyring.copy"}

// ErrOtherKey says that the files were written for another configured key, or are both damaged.
var ErrOtherKey = errors.New("the rotated keys belong to another stream key, or are damaged")

func newCipher(configured wire.PrivateKey) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, configured[:], nil, derivationLabel, chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.NewX(key)
}

// Load returns the ring in directory, which is empty if there is none.
func Load(fileSystem vfs.FS, directory string, configured wire.PrivateKey) (Ring, error) {
	aead, err := newCipher(configured)
	if err != nil {
		return Ring{}, err
	}
	for _, name := range fileNames {
		ring, readError := readFile(fileSystem, fileSystem.PathJoin(directory, name), aead)
		if readError == nil {
			return ring, nil
		}
		if !errors.Is(readError, fs.ErrNotExist) && (err == nil || errors.Is(err, ErrOtherKey)) {
			err = fmt.Errorf("read %q in %q: %w", name, directory, readError)
		}
	}
	return Ring{}, err
}

func readFile(fileSystem vfs.FS, path string, aead cipher.AEAD) (ring Ring, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return ring, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize))
	if err != nil {
		return ring, err
	}
	if len(data) < aead.NonceSize() {
		return ring, ErrOtherKey
	}
	if data, err = aead.Open(nil, data[:aead.NonceSize()], data[aead.NonceSize():], nil); err != nil {
		return ring, ErrOtherKey
	}
	err = cbor.Unmarshal(data, &ring)
	return ring, err
}

// Save replaces the ring in directory. After a crash at any point, Load returns this ring or the previous one.
func Save(fileSystem vfs.FS, directory string, configured wire.PrivateKey, ring Ring) error {
	aead, err := newCipher(configured)
	if err != nil {
		return err
	}
	plaintext, err := cbor.Marshal(ring)
	if err != nil {
		return err
	}
	nonce := make([]byte, aead.NonceSize())
	rand.Read(nonce)
	data := aead.Seal(nonce, nonce, plaintext, nil)
	for _, name := range fileNames {
		if err := replaceFile(fileSystem, directory, name, data); err != nil {
			return fmt.Errorf("save %q in %q: %w", name, directory, err)
		}
	}
	return nil
}

func replaceFile(fileSystem vfs.FS, directory, name string, data []byte) error {
	path := fileSystem.PathJoin(directory, name)
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if osFile, hasMode := file.(interface{ Chmod(fs.FileMode) error }); hasMode {
		_ = osFile.Chmod(0o600) // FAT has no modes, and the content is encrypted.
	}
	_, err = file.Write(append([]byte(nil), data...)) // A vfs.File may modify the bytes.
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = fileSystem.Remove(path + ".new") // The next save replaces it.
		return err
	}
	if err := fileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	parent, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
