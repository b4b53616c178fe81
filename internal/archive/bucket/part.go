package bucket

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sys/unix"
)

// PartSize is the size of an upload's parts, the minimum that S3 allows. An object has at most 10,000 parts.
const PartSize = 5 << 20

// part buffers one part outside the Go heap, where the collector would let twice its size in garbage accumulate.
type part struct {
	// mutex guards data from the HTTP transport, which may read after its request has ended.
	mutex sync.Mutex
	data  []byte
}

// allocatePart returns a part that the caller must release.
func allocatePart() (*part, error) {
	data, err := unix.Mmap(-1, 0, PartSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes for an upload: %w", PartSize, err)
	}
	return &part{data: data}, nil
}

func (p *part) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = unix.Munmap(p.data[:PartSize]) // It fails only for an invalid range.
	p.data = nil
}

// fill reads PartSize bytes unless content ends. io.ReadFull would not distinguish that end from an
// io.ErrUnexpectedEOF of content, and a truncated object would be stored.
func (p *part) fill(content io.Reader) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.data = p.data[:0]; len(p.data) < PartSize; {
		count, err := content.Read(p.data[len(p.data):PartSize])
		if p.data = p.data[:len(p.data)+count]; err == io.EOF {
			break
		} else if err != nil {
			return fmt.Errorf("read the content of an upload: %w", err)
		}
	}
	return nil
}

func (p *part) getSize() int64 { return int64(len(p.data)) }

func (p *part) newReader() io.Reader { return io.NewSectionReader(p, 0, p.getSize()) }

func (p *part) ReadAt(buffer []byte, offset int64) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return bytes.NewReader(p.data).ReadAt(buffer, offset)
}

func (p *part) computeMD5() string {
	sum := md5.Sum(p.data)
	return base64.StdEncoding.EncodeToString(sum[:])
}
