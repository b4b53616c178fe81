package emulator

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// headSize is the part of a file that never is in blocks. A spool's reserve files have this size, and are overwritten.
const headSize = 4096

// spoolFS is a device's disk. It is vfs.MemFS, except that files made by Create keep their bytes beyond headSize in
// recycled blocks: MemFS reallocates a file as it grows, which copies each spooled byte several
// times. Files with blocks support sequential reads and appends, and must be closed before they are removed.
type spoolFS struct {
	vfs.FS
	pool     *blockPool
	contents map[string]*fileContent // By path.
}

type fileContent struct {
	blocks [][]byte
	size   int
}

func newSpoolFS(pool *blockPool) *spoolFS {
	return &spoolFS{vfs.NewMem(), pool, map[string]*fileContent{}}
}

func (s *spoolFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	s.contents[path] = &fileContent{}
	return &blockFile{File: file, pool: s.pool, content: s.contents[path], headRoom: headSize}, nil
}

func (s *spoolFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if content := s.contents[path]; content != nil && content.size > 0 {
		return nil, fmt.Errorf("open %q for overwriting: the emulated disk allows that for at most %d bytes", path, headSize)
	}
	return s.FS.OpenReadWrite(path, category, options...)
}

func (s *spoolFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, options...)
	if content := s.contents[path]; content != nil && err == nil {
		return &blockFile{File: file, content: content}, nil
	}
	return file, err
}

func (s *spoolFS) Stat(path string) (vfs.FileInfo, error) {
	file, err := s.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

func (s *spoolFS) Rename(oldPath, newPath string) error {
	if err := s.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	content := s.contents[oldPath]
	delete(s.contents, oldPath)
	s.contents[newPath] = content
	return nil
}

func (s *spoolFS) Remove(path string) error {
	if content := s.contents[path]; content != nil {
		s.pool.freeBlocks(content.blocks)
		*content = fileContent{}
	}
	delete(s.contents, path)
	return s.FS.Remove(path)
}

// blockFile is an open file. The embedded file has the head, and supplies the metadata.
type blockFile struct {
	vfs.File
	pool    *blockPool
	content *fileContent
	// headRoom is what Write has yet to add to the head. readOffset counts from the end of the head.
	headRoom, readOffset int
}

func (f *blockFile) Write(data []byte) (int, error) {
	content, head := f.content, data[:min(len(data), f.headRoom)]
	if len(head) > 0 {
		if count, err := f.File.Write(head); err != nil {
			return count, err
		}
		f.headRoom -= len(head)
	}
	for remaining := data[len(head):]; len(remaining) > 0; {
		if content.size%blockSize == 0 {
			block, err := f.pool.allocateBlock()
			if err != nil {
				return len(data) - len(remaining), err
			}
			content.blocks = append(content.blocks, block)
		}
		count := copy(content.blocks[content.size/blockSize][content.size%blockSize:], remaining)
		content.size, remaining = content.size+count, remaining[count:]
	}
	return len(data), nil
}

func (f *blockFile) Read(buffer []byte) (int, error) {
	if f.readOffset == 0 {
		if count, err := f.File.Read(buffer); !errors.Is(err, io.EOF) {
			return count, err
		}
	}
	remaining := f.content.size - f.readOffset
	if remaining <= 0 {
		return 0, io.EOF
	}
	count := copy(buffer[:min(len(buffer), remaining)], f.content.blocks[f.readOffset/blockSize][f.readOffset%blockSize:])
	f.readOffset += count
	return count, nil
}

func (f *blockFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return blockFileInfo{info, int64(f.content.size)}, err
}

type blockFileInfo struct {
	vfs.FileInfo
	size int64
}

func (i blockFileInfo) Size() int64 { return i.FileInfo.Size() + i.size }
