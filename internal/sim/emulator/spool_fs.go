package emulator

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spoolFS is a device's disk. It is vfs.MemFS, except that files made by Create keep their bytes in
// recycled blocks: MemFS reallocates a file as it grows, which copies each spooled byte several
// times. Such files support sequential reads and appends, and must be closed before they are removed.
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
	return &blockFile{File: file, pool: s.pool, content: s.contents[path]}, nil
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

// blockFile is an open file. The embedded file is empty and supplies the metadata.
type blockFile struct {
	vfs.File
	pool       *blockPool
	content    *fileContent
	readOffset int
}

func (f *blockFile) Write(data []byte) (int, error) {
	content := f.content
	for remaining := data; len(remaining) > 0; {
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

func (i blockFileInfo) Size() int64 { return i.size }
