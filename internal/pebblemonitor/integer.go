package pebblemonitor

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// ReadInteger returns the big-endian integer in the first 8 bytes of a value, or 0 for an absent key.
func ReadInteger(db pebble.Reader, key []byte) (uint64, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer closer.Close()
	return binary.BigEndian.Uint64(value), nil
}
