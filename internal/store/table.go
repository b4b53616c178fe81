package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"example.com/fieldcam/internal/media"
)

const (
	tableMagic      = "FCT\x01"
	tableHeaderSize = 44
	tableEntrySize  = 77
	// maxSegmentOffset keeps offset arithmetic on parsed values from overflowing.
	maxSegmentOffset = 1 << 48
)

// A table lists extents. One starts each commit in a segment file, which makes the file
// self-describing, and one, sorted by sequence, is the table file of a closed segment. Integers are
// big-endian.
//
//	header:  0       4         12       20           28            32          36            40        44
//	         | magic | segment | offset | end offset | entry count | details   | body CRC-32 | CRC-32C |
//	entries: 0        4      60       68                        69             73        77
//	         | camera | span | offset | time source*2 + keyframe | detail bytes | CRC-32C |
//	details: for each entry in turn, its bounds if its times are estimated, then its fixes
//
// Entries have their own checksums so that one camera's entries can be read alone. The segment and
// offset fields keep a frame payload that imitates a table from being taken for one.
type table struct {
	segment segmentID
	// offset and endOffset delimit the part of the segment file that the table describes.
	offset, endOffset int64
	extents           []extent
}

func (t *table) encodedSize() int {
	size := tableHeaderSize + len(t.extents)*tableEntrySize
	for i := range t.extents {
		size += t.extents[i].detailSize()
	}
	return size
}

func (t *table) encode() []byte {
	data := make([]byte, tableHeaderSize, t.encodedSize())
	for i := range t.extents {
		data = appendTableEntry(data, &t.extents[i])
	}
	detailsStart := len(data)
	for i := range t.extents {
		if t.extents[i].timeSource == timeEstimated {
			data = appendTimes(data, t.extents[i].bounds)
		}
		data = append(data, t.extents[i].fixes...)
	}
	copy(data, tableMagic)
	binary.BigEndian.PutUint64(data[4:], uint64(t.segment))
	binary.BigEndian.PutUint64(data[12:], uint64(t.offset))
	binary.BigEndian.PutUint64(data[20:], uint64(t.endOffset))
	binary.BigEndian.PutUint32(data[28:], uint32(len(t.extents)))
	binary.BigEndian.PutUint32(data[32:], uint32(len(data)-detailsStart))
	binary.BigEndian.PutUint32(data[36:], crc32.ChecksumIEEE(data[tableHeaderSize:]))
	binary.BigEndian.PutUint32(data[40:], crc32.Checksum(data[:40], castagnoli))
	return data
}

func (e *extent) detailSize() int {
	if e.timeSource == timeEstimated {
		return boundsSize + len(e.fixes)
	}
	return len(e.fixes)
}

func appendTableEntry(data []byte, e *extent) []byte {
	start := len(data)
	data = binary.BigEndian.AppendUint32(data, uint32(e.camera))
	data = appendSpan(data, e.Span)
	data = binary.BigEndian.AppendUint64(data, uint64(e.offset))
	flags := byte(e.timeSource) << 1
	if e.isKeyframe {
		flags |= 1
	}
	data = binary.BigEndian.AppendUint32(append(data, flags), uint32(e.detailSize()))
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data[start:], castagnoli))
}

// readTable reads the table at offset in a file of fileSize bytes.
func readTable(file io.ReaderAt, fileSize int64, segment segmentID, offset int64) (table, error) {
	header, err := readExactly(file, offset, tableHeaderSize)
	if err != nil {
		return table{}, err
	}
	result := table{segment: segment, offset: offset, endOffset: int64(binary.BigEndian.Uint64(header[20:]))}
	if string(header[:4]) != tableMagic || !hasValidChecksum(header) || result.endOffset <= offset ||
		segmentID(binary.BigEndian.Uint64(header[4:])) != segment || int64(binary.BigEndian.Uint64(header[12:])) != offset {
		return table{}, fmt.Errorf("no table header at offset %d: %w", offset, ErrCorrupt)
	}
	entriesSize := int64(binary.BigEndian.Uint32(header[28:])) * tableEntrySize
	bodySize := entriesSize + int64(binary.BigEndian.Uint32(header[32:]))
	if offset+tableHeaderSize+bodySize > fileSize {
		return table{}, fmt.Errorf("table at offset %d passes the file size %d: %w", offset, fileSize, ErrCorrupt)
	}
	body, err := readExactly(file, offset+tableHeaderSize, int(bodySize))
	if err != nil {
		return table{}, err
	}
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(header[36:]) {
		return table{}, fmt.Errorf("table at offset %d: checksum mismatch: %w", offset, ErrCorrupt)
	}
	if result.extents, err = parseTableEntries(body[:entriesSize]); err != nil {
		return table{}, err
	}
	details := body[entriesSize:]
	for i := range result.extents {
		e := &result.extents[i]
		fixesStart, size := int64(e.detailSize()), int64(binary.BigEndian.Uint32(body[i*tableEntrySize+69:]))
		if size > int64(len(details)) || size < fixesStart || (size-fixesStart)%fixSize != 0 {
			return table{}, fmt.Errorf("table at offset %d: entry %d has %d detail bytes: %w", offset, i, size, ErrCorrupt)
		}
		if fixesStart > 0 {
			e.bounds = parseTimes(details)
		}
		if size > fixesStart {
			e.fixes = details[fixesStart:size:size]
		}
		details = details[size:]
	}
	return result, nil
}

// parseTableEntries decodes whole entries, without their details.
func parseTableEntries(data []byte) ([]extent, error) {
	extents := make([]extent, len(data)/tableEntrySize)
	for i := range extents {
		entry := data[i*tableEntrySize:][:tableEntrySize]
		e := extent{
			camera:     media.CameraID(binary.BigEndian.Uint32(entry)),
			Span:       parseSpan(entry[4:]),
			offset:     int64(binary.BigEndian.Uint64(entry[60:])),
			isKeyframe: entry[68]&1 != 0,
			timeSource: timeSource(entry[68] >> 1),
		}
		if !hasValidChecksum(entry) || e.Sequences.Len() == 0 || e.offset < 0 || e.offset > maxSegmentOffset ||
			e.timeSource > timeEstimated || e.Bytes <= 0 || e.Bytes > media.FrameHeaderSize+media.MaxPayloadSize {
			return nil, fmt.Errorf("table entry %d is invalid: %w", i, ErrCorrupt)
		}
		extents[i] = e
	}
	return extents, nil
}
