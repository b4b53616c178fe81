package export

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

// The signatures and fixed sizes of the records in PKWARE's APPNOTE.TXT, section 4.3.
const (
	localSignature      = "PK\x03\x04"
	descriptorSignature = "PK\x07\x08"
	centralSignature    = "PK\x01\x02"
	end64Signature      = "PK\x06\x06"
	locatorSignature    = "PK\x06\x07"
	endSignature        = "PK\x05\x06"

	localHeaderSize   = 30
	centralHeaderSize = 46
	end64Size         = 56
	locatorSize       = 20
	endRecordSize     = 22

	descriptorFlag   = 1 << 3
	zip64FieldID     = 0x0001
	unicodePathID    = 0x7075
	unicodePathStart = 5
)

// attributeFieldIDs are the extra fields that hold only times and owners.
var attributeFieldIDs = []uint16{0x000a, 0x5455, 0x5855, 0x7855, 0x7875}

var littleEndian = binary.LittleEndian

// checkZIPLayout fails unless input consists of exactly files, and each has one name and extent for every reader.
// Package zip reads only the central directory, but streaming extractors read only the local headers.
func checkZIPLayout(input *io.SectionReader, files []*zip.File) error {
	cursor := zipCursor{input: input}
	for _, file := range files {
		if err := cursor.skipEntry(file); err != nil {
			return fmt.Errorf("entry %q: %w", file.Name, err)
		}
	}
	directoryOffset := cursor.offset
	for _, file := range files {
		if !cursor.skipRecord(centralSignature, centralHeaderSize+len(file.Name)+len(file.Extra)) {
			return fmt.Errorf("the data at offset %d is in no listed entry", cursor.offset)
		}
	}
	if end := cursor.offset; !cursor.skipEndRecords(uint64(len(files)), uint64(directoryOffset)) || cursor.offset != input.Size() {
		return fmt.Errorf("the data at offset %d is not the end record of the central directory", end)
	}
	return nil
}

// skipEndRecords reports whether the end records lead every reader to the directory that ends at the cursor. Some
// readers locate it by its offset and others by its size, and some prefer a ZIP64 record even if none is needed.
func (c *zipCursor) skipEndRecords(fileCount, directoryOffset uint64) bool {
	directoryEnd := uint64(c.offset)
	directorySize, hasZIP64 := directoryEnd-directoryOffset, c.skipRecord(end64Signature, 0)
	if hasZIP64 {
		record := c.readBytes(end64Size)
		for i, expected := range []uint64{0, fileCount, fileCount, directorySize, directoryOffset} {
			if littleEndian.Uint64(record[16+8*i:]) != expected {
				return false
			}
		}
		if littleEndian.Uint64(record[4:]) != end64Size-12 {
			return false
		}
	} else {
		c.offset -= locatorSize
	}
	locator, record := c.readBytes(locatorSize), c.readBytes(endRecordSize)
	isStated := func(field []byte, expected uint64) bool {
		return bytes.Equal(field, littleEndian.AppendUint64(nil, expected)[:len(field)]) && expected>>(8*len(field)) == 0 ||
			hasZIP64 && len(bytes.Trim(field, "\xff")) == 0
	}
	return (string(locator[:4]) == locatorSignature) == hasZIP64 && (!hasZIP64 || littleEndian.Uint64(locator[8:]) == directoryEnd) &&
		string(record[:4]) == endSignature && isStated(record[4:8], 0) && isStated(record[8:10], fileCount) && isStated(record[10:12], fileCount) &&
		isStated(record[12:16], directorySize) && isStated(record[16:20], directoryOffset) && littleEndian.Uint16(record[20:]) == 0
}

type zipCursor struct {
	input  io.ReaderAt
	offset int64
}

// peekBytes pads its result with zeros, which match no signature, after a read error.
func (c *zipCursor) peekBytes(size int) []byte {
	data := make([]byte, size)
	readSize, _ := c.input.ReadAt(data, c.offset)
	clear(data[readSize:])
	return data
}

func (c *zipCursor) readBytes(size int) []byte {
	data := c.peekBytes(size)
	c.offset += int64(size)
	return data
}

func (c *zipCursor) skipRecord(signature string, size int) (isPresent bool) {
	if isPresent = string(c.peekBytes(len(signature))) == signature; isPresent {
		c.offset += int64(size)
	}
	return isPresent
}

func (c *zipCursor) skipEntry(file *zip.File) error {
	header := c.readBytes(localHeaderSize)
	name := c.readBytes(int(littleEndian.Uint16(header[26:])))
	sizes64, localErr := parseExtraFields(c.readBytes(int(littleEndian.Uint16(header[28:]))), file.Name)
	_, centralErr := parseExtraFields(file.Extra, file.Name)
	dataOffset, err := file.DataOffset()
	switch {
	case err != nil || dataOffset != c.offset || string(header[:4]) != localSignature:
		return errors.New("it does not follow the previous entry")
	case localErr != nil || centralErr != nil:
		return errors.Join(localErr, centralErr)
	case !file.Mode().IsRegular():
		return fmt.Errorf("mode %v is not that of a regular file", file.Mode())
	case string(name) != file.Name || littleEndian.Uint16(header[6:]) != file.Flags || littleEndian.Uint16(header[8:]) != file.Method ||
		!hasSameSizes(file, header[18:26], sizes64):
		return errors.New("its local header differs from the central directory")
	}
	if c.offset += int64(file.CompressedSize64); file.Flags&descriptorFlag != 0 {
		c.skipRecord(descriptorSignature, len(descriptorSignature))
		// A checksum follows, and two sizes of 4 bytes each, or 8 with ZIP64.
		descriptor := c.readBytes(12)
		compressedSize, size := uint64(littleEndian.Uint32(descriptor[4:])), uint64(littleEndian.Uint32(descriptor[8:]))
		if !c.skipRecord(localSignature, 0) && !c.skipRecord(centralSignature, 0) {
			compressedSize, size = littleEndian.Uint64(descriptor[4:]), littleEndian.Uint64(c.readBytes(8))
		}
		if littleEndian.Uint32(descriptor) != file.CRC32 || compressedSize != file.CompressedSize64 || size != file.UncompressedSize64 {
			return errors.New("its data descriptor differs from the central directory")
		}
	}
	return nil
}

// hasSameSizes compares file with the sizes in its local header and in that header's ZIP64 field.
func hasSameSizes(file *zip.File, sizes, sizes64 []byte) bool {
	compressedSize, size := uint64(littleEndian.Uint32(sizes)), uint64(littleEndian.Uint32(sizes[4:]))
	if min(compressedSize, size) == math.MaxUint32 && len(sizes64) >= 16 {
		size, compressedSize = littleEndian.Uint64(sizes64), littleEndian.Uint64(sizes64[8:])
	}
	mayBeZero := file.Flags&descriptorFlag != 0
	return (compressedSize == file.CompressedSize64 || mayBeZero && compressedSize == 0) && (size == file.UncompressedSize64 || mayBeZero && size == 0)
}

// parseExtraFields returns the ZIP64 field, and refuses any field that could give an entry another name or content.
func parseExtraFields(extra []byte, name string) (sizes64 []byte, err error) {
	for len(extra) >= 4 {
		id, end := littleEndian.Uint16(extra), min(4+int(littleEndian.Uint16(extra[2:])), len(extra))
		switch value := extra[4:end]; {
		case id == zip64FieldID && sizes64 == nil:
			sizes64 = value
		case id == unicodePathID && string(value[min(unicodePathStart, len(value)):]) == name, slices.Contains(attributeFieldIDs, id):
		default:
			return nil, fmt.Errorf("extra field %#04x may change its name or content", id)
		}
		extra = extra[end:]
	}
	return sizes64, nil
}

// exactInflater fails if data follows the deflate stream, since a streaming extractor takes that for the next entry.
type exactInflater struct {
	io.ReadCloser
	input *bufio.Reader
}

func newExactInflater(compressed io.Reader) io.ReadCloser {
	input := bufio.NewReader(compressed) // Package flate does not read ahead in an io.ByteReader.
	return exactInflater{flate.NewReader(input), input}
}

func (r exactInflater) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		if rest, _ := r.input.Peek(1); len(rest) > 0 {
			return size, errors.New("the archive was altered: data follows the entry's deflate stream")
		}
	}
	return size, err
}
