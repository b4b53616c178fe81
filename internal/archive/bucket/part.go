package bucket

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"sync"
)

// PartSize is the size of an upload's parts, the minimum that S3 allows. An object has at most 10,000 parts.
const PartSize = 5 << 20

// part buffers one part, in only as many chunks as it has filled.
type part struct {
	pool *chunkPool
	// mutex guards chunks and size from the HTTP transport, which may read after its request has ended.
	mutex  sync.Mutex
	chunks [][]byte
	size   int64
}

// release empties p.
func (p *part) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pool.returnChunks(p.chunks)
	p.chunks, p.size = p.chunks[:0], 0
}

// fill replaces p with the next PartSize bytes unless content ends. io.ReadFull would not distinguish that end from an
// io.ErrUnexpectedEOF of content, and a truncated object would be stored.
func (p *part) fill(content io.Reader) error {
	p.release()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.size < PartSize {
		if p.size == int64(len(p.chunks))*ChunkSize {
			chunk, err := p.pool.takeChunk()
			if err != nil {
				return err
			}
			p.chunks = append(p.chunks, chunk)
		}
		count, err := content.Read(p.chunks[p.size/ChunkSize][p.size%ChunkSize:])
		if p.size += int64(count); err == io.EOF {
			break
		} else if err != nil {
			return fmt.Errorf("read the content of an upload: %w", err)
		}
	}
	return nil
}

// getBytes returns the content from offset, which is below p.size, to the end of its chunk.
func (p *part) getBytes(offset int64) []byte {
	data := p.chunks[offset/ChunkSize][offset%ChunkSize:]
	return data[:min(int64(len(data)), p.size-offset)]
}

func (p *part) newReader() io.Reader { return io.NewSectionReader(p, 0, p.size) }

func (p *part) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for count < len(buffer) {
		if offset+int64(count) >= p.size {
			return count, io.EOF
		}
		count += copy(buffer[count:], p.getBytes(offset+int64(count)))
	}
	return count, nil
}

func (p *part) computeMD5() string {
	hash := md5.New()
	for offset := int64(0); offset < p.size; offset += ChunkSize {
		hash.Write(p.getBytes(offset))
	}
	return base64.StdEncoding.EncodeToString(hash.Sum(nil))
}
