package statedir

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"filippo.io/age"
)

// agePrefix starts every binary age file.
const agePrefix = "age-encryption.org/"

// SaveBackup writes state to a file that only its owner can read. With recipients, the file is in
// the age format, and its plaintext is an unencrypted backup.
func SaveBackup(path string, state State, recipients ...age.Recipient) error {
	// The rename would replace a device or a link, such as /dev/stdout, instead of writing to it.
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("write a backup to %q: it is not a regular file", path)
	}
	data, err := encodeFile(state)
	if err == nil && len(recipients) > 0 {
		data, err = readStream(age.EncryptReader(bytes.NewReader(data), recipients...))
	}
	if err != nil {
		return fmt.Errorf("write a backup to %q: %w", path, err)
	}
	return replaceFile(path, data)
}

// LoadBackup reads a file that SaveBackup wrote. It uses identities only if the file is encrypted.
func LoadBackup(path string, identities ...age.Identity) (State, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return State{}, err
	}
	if bytes.HasPrefix(data, []byte(agePrefix)) {
		if data, err = readStream(age.Decrypt(bytes.NewReader(data), identities...)); err != nil {
			return State{}, fmt.Errorf("decrypt %q: %w", path, err)
		}
	}
	state, err := decodeState(data)
	if err != nil {
		return State{}, fmt.Errorf("read %q: %w", path, err)
	}
	return state, nil
}

// readStream reads all of the result of a call that opens a reader.
func readStream(reader io.Reader, openErr error) ([]byte, error) {
	if openErr != nil {
		return nil, openErr
	}
	return io.ReadAll(reader)
}
