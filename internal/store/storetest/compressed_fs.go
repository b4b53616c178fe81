package storetest

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

const compressedBlockBytes = 64 << 10

// CompressedFS lets a benchmark record far more of NewFullRateFrame than the machine has room for. Its segment files
// are holes on FS, which must be vfs.Default, and their content is compressed in memory. They can only be appended to.
type CompressedFS struct {
	vfs.FS
	contents sync.Map // *compressedContent by path
}

type compressedContent struct {
	mutex   sync.RWMutex
	size    int64
	offsets []int64
	blocks  [][]byte
}

type compressedFile struct {
	vfs.File
	*compressedContent
	path string
}

// Create implements vfs.FS.
func (c *CompressedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".segment") {
		c.contents.Store(name, &compressedContent{})
	}
	file, err := c.FS.Create(name, category)
	return c.wrapFile(name, file), err
}

// Open implements vfs.FS.
func (c *CompressedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	return c.wrapFile(name, file), err
}

func (c *CompressedFS) wrapFile(name string, file vfs.File) vfs.File {
	if content, isSegment := c.contents.Load(name); isSegment {
		return compressedFile{file, content.(*compressedContent), name}
	}
	return file
}

func (f compressedFile) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	buffer := make([]byte, s2.MaxEncodedLen(compressedBlockBytes))
	for block := range slices.Chunk(data, compressedBlockBytes) {
		f.offsets, f.blocks = append(f.offsets, f.size), append(f.blocks, bytes.Clone(s2.Encode(buffer, block)))
		f.size += int64(len(block))
	}
	return len(data), os.Truncate(f.path, f.size)
}

func (compressedFile) SyncData() error { return nil }

func (f compressedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	var block []byte
	for count < len(buffer) {
		position := offset + int64(count)
		if position >= f.size {
			return count, io.EOF
		}
		next, _ := slices.BinarySearch(f.offsets, position+1)
		if block, err = s2.Decode(block, f.blocks[next-1]); err != nil {
			return count, err
		}
		count += copy(buffer[count:], block[position-f.offsets[next-1]:])
	}
	return count, nil
}
