package statedir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"example.com/fieldcam/internal/cluster/rpc"
)

// Every file but a journal has this layout, with big-endian integers:
//
//	+--------------+-------------+---------------------+-------------+
//	| "FIELDCAM" 8 | version   2 | CRC-32C of body   4 | body (CBOR) |
//	+--------------+-------------+---------------------+-------------+
const (
	magic          = "FIELDCAM"
	formatVersion  = 1
	checksumOffset = len(magic) + 2
	headerSize     = checksumOffset + 4
)

// ErrDamaged reports a file that is truncated, altered or of another kind.
var ErrDamaged = errors.New("the file is damaged or is not fieldcam control state")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func encodeFile(value any) ([]byte, error) {
	body, err := cbor.Marshal(value)
	if err != nil {
		return nil, err
	}
	data := binary.BigEndian.AppendUint16([]byte(magic), formatVersion)
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(body, checksumTable))
	return append(data, body...), nil
}

func decodeFile(data []byte, target any) error {
	if len(data) < headerSize || !bytes.HasPrefix(data, []byte(magic)) {
		return ErrDamaged
	}
	if version := binary.BigEndian.Uint16(data[len(magic):]); version != formatVersion {
		return fmt.Errorf("format version %d is not the supported version %d", version, formatVersion)
	}
	if binary.BigEndian.Uint32(data[checksumOffset:]) != crc32.Checksum(data[headerSize:], checksumTable) {
		return ErrDamaged
	}
	return rpc.Decoding.Unmarshal(data[headerSize:], target)
}

func readValue[T any](path string) (T, error) {
	var value T
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := decodeFile(data, &value); err != nil {
		return value, fmt.Errorf("read %q: %w", path, err)
	}
	return value, nil
}

func writeValue(path string, value any) error {
	data, err := encodeFile(value)
	if err != nil {
		return fmt.Errorf("encode %q: %w", path, err)
	}
	return replaceFile(path, data)
}

// replaceFile replaces a file atomically and durably. Only its owner can read it.
func replaceFile(path string, data []byte) error {
	return replaceFileWith(path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

func replaceFileWith(path string, write func(io.Writer) error) error {
	// renameio.WriteFile would keep the permissions of an existing file.
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	if err := write(file); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return SyncParent(path)
}

// SyncParent makes the directory entry of path durable.
func SyncParent(path string) error { return syncDirectory(filepath.Dir(path)) }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
