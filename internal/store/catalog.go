package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
)

// catalogFile holds the argument of SaveCatalog and its CRC-32C.
const catalogFile = "catalog"

// SaveCatalog durably keeps the caller's description of all nodes' footage on the first writable disk.
func (s *Store) SaveCatalog(data []byte) error {
	for _, d := range s.disks {
		if d.isWritable() {
			contents := binary.BigEndian.AppendUint32(bytes.Clone(data), crc32.Checksum(data, castagnoli))
			return d.directory.replaceFile(d.directory.joinPath(catalogFile), contents)
		}
	}
	return nil
}

// LoadCatalogs returns the last argument of SaveCatalog from each disk on which it is intact.
func (s *Store) LoadCatalogs() (catalogs [][]byte) {
	for d := range s.listWorkingDisks() {
		file, err := d.directory.fs.Open(d.directory.joinPath(catalogFile))
		if err != nil {
			continue
		}
		if data, err := io.ReadAll(file); err == nil && len(data) >= checksumSize && hasValidChecksum(data) {
			catalogs = append(catalogs, data[:len(data)-checksumSize])
		}
		_ = file.Close()
	}
	return catalogs
}
