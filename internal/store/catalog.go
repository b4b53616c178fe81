package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
)

// catalogFile holds the argument of SaveCatalog and its CRC-32C.
const catalogFile = "catalog"

// SaveCatalog durably keeps the caller's description of all nodes' footage on the first writable disk.
func (s *Store) SaveCatalog(data []byte) error {
	for _, d := range s.disks {
		if d.isWritable() {
			contents := binary.BigEndian.AppendUint32(bytes.Clone(data), crc32.Checksum(data, castagnoli))
			return d.runUntilStalled(context.Background(), func(context.Context) error {
				d.catalogMutex.Lock()
				defer d.catalogMutex.Unlock()
				return d.directory.replaceFile(d.directory.joinPath(catalogFile), contents)
			})
		}
	}
	return nil
}

// LoadCatalogs returns the last argument of SaveCatalog from each disk on which it is intact.
func (s *Store) LoadCatalogs() (catalogs [][]byte) {
	for d := range s.listWorkingDisks() {
		var data []byte
		err := d.runUntilStalled(context.Background(), func(context.Context) (err error) {
			data, err = d.directory.readFile(d.directory.joinPath(catalogFile))
			return err
		})
		if err == nil && len(data) >= checksumSize && hasValidChecksum(data) {
			catalogs = append(catalogs, data[:len(data)-checksumSize])
		}
	}
	return catalogs
}
